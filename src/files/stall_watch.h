// The part of an agent that notices a real program waiting for a file system, itself or through the agent,
// and tells the daemon for which path. It is advice, for `vp jobs`, and rests on the names that the kernel
// gives in /proc/PID/wchan.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <vector>

#include "files/file_server.h"

namespace vproc::files {

struct ProgramStalled {  // Sent about once a second, for as long as it lasts.
  std::string path;
};

class StallWatch {
 public:
  StallWatch(agent::Agent& agent, const FileServer& files, std::function<std::vector<pid_t>()> list_threads);

 private:
  void look_later();
  void look();
  void report(pid_t thread);

  agent::Agent& agent_;
  const FileServer& files_;
  std::function<std::vector<pid_t>()> list_threads_;
  boost::asio::steady_timer timer_;
  std::size_t next_ = 0;  // Each look is at a few threads, from this one on.
  pid_t suspect_ = 0;     // It was waiting at the last look.
  bool is_reporting_ = false;
};

}  // namespace vproc::files

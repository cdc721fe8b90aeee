// The agent's part of a job's /proc: docs/internals/proc.md. It has no thread until somebody first looks
// there.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "agent/agent.h"
#include "procview/directory.h"
#include "procview/mailbox.h"

namespace vproc::procview {

// It must last as long as its process, since nothing ends its thread.
class JobProc {
 public:
  JobProc(agent::Agent& agent, Directory& directory);

 private:
  void await_first_request(os::Fd device);
  void start_server();
  bool try_to_start_server();
  void pass_on_asks();
  void portray_programs(const Portray& question, const std::optional<std::string>& link);

  agent::Agent& agent_;
  Directory& directory_;
  Mail mail_;
  boost::asio::posix::stream_descriptor device_, doorbell_;
  boost::asio::steady_timer retry_timer_;
};

}  // namespace vproc::procview

// The real programs of one agent, under both their kinds of ID. Any thread may use it.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "procview/messages.h"

namespace vproc::procview {

class Directory {
 public:
  // `program` needs no threads. A program is listed from its leader's addition to its leader's removal.
  void add_thread(const Program& program, std::int32_t real_pid, ThreadIds thread);
  void remove_thread(std::int32_t real);
  void confine(std::int32_t real_pid);

  std::optional<Program> with_thread(std::int32_t real) const;
  std::vector<Program> with_pids(std::vector<std::uint32_t> pids) const;

  // As native::Proxies::translate_link. For the agent's loop.
  std::function<void(const std::string& text, std::function<void(std::string)> done)> translate_link;
  Duration jobs_boot_time{};  // JobClock::zero. It is set before any other thread runs.
  bool has_been_asked_of_others =
      false;  // Some program here has looked at another process. For the agent's loop.
  // Called on the agent's loop, before that thread can open another process's pipe or terminal through /proc.
  std::function<void(std::int32_t real)> on_link_to_stream = [](std::int32_t) {};

 private:
  mutable std::mutex mutex_;
  std::map<std::int32_t, Program> programs_;      // By real PID.
  std::map<std::int32_t, std::int32_t> leaders_;  // By real thread.
};

}  // namespace vproc::procview

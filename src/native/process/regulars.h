// The threads whose light calls may be screened by a thread that has borrowed their listener: see
// trace/listener.h. Several threads may use this, and it may outlast the agent's Services.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "native/bridge/messages.h"

namespace vproc::native {

struct Services;

class Regulars {
 public:
  explicit Regulars(const Services& services) : services_(services) {}

  void admit(pid_t tid, bridge::Key process) {
    const std::scoped_lock lock(mutex_);
    processes_[tid] = process;
  }
  void dismiss(pid_t tid) {
    const std::scoped_lock lock(mutex_);
    processes_.erase(tid);
  }
  void dismiss_all() {
    const std::scoped_lock lock(mutex_);
    processes_.clear();
  }
  // False for any other thread. `test` is given the Services and the thread's process, and must not block.
  template <class Test>
  bool passes(pid_t tid, const Test& test) {
    const std::scoped_lock lock(mutex_);
    const auto regular = processes_.find(tid);
    return regular != processes_.end() && test(services_, regular->second);
  }

 private:
  std::mutex mutex_;
  const Services& services_;  // They dismiss all before they go.
  std::map<pid_t, bridge::Key> processes_;
};

}  // namespace vproc::native

// A signal to a group, session or job that finds a thread forking is the child's too, unless the thread takes
// it first. It cannot if it blocks that signal, as posix_spawn blocks them all.
#pragma once

#include <vector>

#include "native/trace/tracee.h"
#include "vproc/signal.h"

namespace vproc::native {

bool is_fork(long call);

class ForkSignals {
 public:
  // `has_parked`: the thread is known not to have entered a fork yet.
  void add(const SignalInfo& info, bool has_parked);
  // Forgets them all if the thread turns out to be doing something else.
  void on_stop(const Tracee& tracee, Stop::Kind kind);
  std::vector<SignalInfo> for_child(const Tracee& parent, bool is_vfork) const;
  void clear() { signals_.clear(); }
  bool empty() const { return signals_.empty(); }

 private:
  struct Entry {
    SignalInfo info;
    bool came_before_call = false;
  };
  std::vector<Entry> signals_;
};

}  // namespace vproc::native

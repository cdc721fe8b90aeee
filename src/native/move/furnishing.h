// A copy that takes its memory ahead is started before the original's last state is known. So it begins bare,
// and is given later, by injected calls, what any other gets before its execve (trace/child.cc).
#pragma once

#include "native/trace/injector.h"
#include "native/trace/spawn.h"

namespace vproc::native {

class Furnishing {
 public:
  // Strips `request`: its only descriptor will be a socket to us, and its filter will trap nothing of the
  // program's.
  explicit Furnishing(SpawnRequest& request);

  // Gives the copy the descriptors, directory and filter of `request`. Throws Refusal.
  Task furnish(Tracee& copy, Injector& injector, SpawnRequest request);
  // The last step, since a limit may forbid the others.
  static void add_limits(CallTable& table, pid_t copy, const std::vector<ResourceLimit>& limits);

  std::optional<RealFd> listener;  // Of the filter, if it has one.

 private:
  Task give_descriptors(Tracee& copy, Injector& injector, const SpawnRequest& request);
  Task add_filter(Tracee& copy, Injector& injector, Traps traps);

  RealFd socket_;
};

}  // namespace vproc::native

// mount and its kin. The daemon is told of what the job has mounted, since no other node has it.
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/process/process.h"
#include "native/trace/mounts.h"

namespace vproc::native::calls {

// A process with a mount namespace of its own cannot leave anyway, and nobody else sees its mounts.
Task change_mounts(Syscall& call) {
  call.process.services().unseen_looks.forbid();
  if (!has_jobs_mounts(call.process, call.tracee.tid())) co_return;
  const std::vector<Mount> before = mounts_of(call.tracee.tid());
  co_await call.run();
  if (call.result() < 0) co_return;
  std::set<std::uint64_t>& own = call.process.services().own_mounts;
  const std::set<std::uint64_t> were_own = std::exchange(own, {});
  std::string example;
  for (const Mount& mount : mounts_of(call.tracee.tid())) {
    if (!were_own.contains(mount.id) && std::ranges::count(before, mount.id, &Mount::id) != 0) continue;
    own.insert(mount.id);
    example = mount.path;
  }
  call.process.services().daemon.tell(bridge::Mounted{example});
}

}  // namespace vproc::native::calls

// Calls on names in a job's /dev/shm, which may be on another machine: see ties/shared_memory.cc.
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

enum class Making : std::uint8_t { nothing, if_missing, only_new };

// What the call does at the end of its last path.
Making making_of(const Syscall& call, std::uint64_t open_flags) {
  if ((open_flags & O_CREAT) != 0) return (open_flags & O_EXCL) != 0 ? Making::only_new : Making::if_missing;
  switch (call.number()) {
    case SYS_mkdir:
    case SYS_mkdirat:
    case SYS_mknod:
    case SYS_mknodat:
    case SYS_symlink:
    case SYS_symlinkat:
    case SYS_link:
    case SYS_linkat: return Making::only_new;
    case SYS_renameat2:
      return (call.int_arg(4) & RENAME_NOREPLACE) != 0 ? Making::only_new : Making::if_missing;
    case SYS_rename:
    case SYS_renameat: return Making::if_missing;
    default: return Making::nothing;
  }
}

}  // namespace

// Sockets have their own way to their listeners, and a container may have a /dev/shm of its own.
Task seek_shared_memory(Syscall& call, std::uint64_t open_flags, std::string& claimed) {
  const auto& places = call.process.services().places;
  if (!places || call.number() == SYS_bind || call.number() == SYS_connect) co_return;
  const std::size_t last = call.reached[1].path.empty() ? 0 : 1;
  for (std::size_t i = 0; i <= last && !call.is_answered(); ++i) {
    const files::Reached& reached = call.reached.at(i);
    const std::string name = places->name_in_shared_memory(reached.path);
    const Making making = i == last && reached.path == name ? making_of(call, open_flags) : Making::nothing;
    if (name.empty() || (reached.type != 0 && making != Making::only_new)) continue;
    if (call.process.traits.is_in_pid_namespace || !has_jobs_mounts(call.process, call.tracee.tid()))
      co_return;
    const Sought sought{.aim = making == Making::only_new ? Sought::Aim::new_name : Sought::Aim::name,
                        .thing = Thing::at(name),
                        .cannot_move = i != 0,  // Or it would go to and fro between its two paths.
                        .only_asks = making == Making::nothing};
    std::optional<Error> error;
    co_await seek(call, sought, error);
    // A program that is told of a name will look at it next.
    if (error) call.process.services().unseen_looks.forbid();
    if (error == Error::refused) call.fail(EEXIST);
    if (error == Error::interrupted) co_await await_departure(call);
    if (!error && !sought.only_asks) claimed = name;
  }
}

}  // namespace vproc::native::calls

// Calls on a regular file that is one of the client's streams. A program cannot go there, as it would to
// another node. So the client makes the call, or else the program makes it on an opening of its own
// machine's.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "files/same_file.h"
#include "native/calls/on_worker.h"

namespace vproc::native::calls {
namespace {

std::optional<Alteration> times_at(const Syscall& call, Address at) {
  if (at == 0) return alteration::Times{.nanoseconds = {UTIME_NOW, UTIME_NOW}};
  const auto times = call.tracee.load<std::array<timespec, 2>>(at);
  if (!times) return std::nullopt;
  const auto& [access, change] = *times;
  return alteration::Times{{access.tv_sec, change.tv_sec}, {access.tv_nsec, change.tv_nsec}};
}

std::optional<Alteration> alteration_in(const Syscall& call, int first) {
  const auto value = static_cast<std::uint32_t>(call.arg(first));
  switch (call.number()) {
    case SYS_chmod:
    case SYS_fchmod:
    case SYS_fchmodat: return alteration::Mode{value};
    case SYS_chown:
    case SYS_fchown:
    case SYS_fchownat: return alteration::Owner{value, static_cast<std::uint32_t>(call.arg(first + 1))};
    case SYS_utimensat: return times_at(call, call.arg(2));
    case SYS_fallocate:
      return alteration::Blocks{call.int_arg(1), static_cast<off_t>(call.arg(2)),
                                static_cast<off_t>(call.arg(3))};
    case SYS_fcntl: return alteration::Appending{(value & O_APPEND) != 0};
    default: return std::nullopt;
  }
}

// Leaves `opened` empty unless the file's path leads to that very file here, and the job's user may open it.
Task open_here(Syscall& call, Stream file, RealFd& opened) {
  std::optional<OpenFileStatus> found;
  if (!call.process.traits.has_own_filter) co_await describe(call, file, found);
  if (!found) co_return;
  const auto open = [wanted = *found, shared = call.process.services().shared_paths()] {
    const std::optional<files::SameFile> same = files::find_same_file(shared.get(), wanted);
    return same ? RealFd::reopen(same->place->fd(), wanted.flags & O_ACCMODE) : RealFd();
  };
  co_await on_worker(call, found->path, open, opened);
}

// The program's real descriptor that has the same file open in the same way as `model`, or -1.
int descriptor_like(const Syscall& call, const RealFd& model) {
  const pid_t tid = call.tracee.tid();
  const auto file = procfs::inode_behind(procfs::self, model.get());
  for (const int fd : procfs::numbers_in(tid, "fd")) {
    if (procfs::inode_behind(tid, fd) != file) continue;
    const auto flags =
        static_cast<int>(procfs::field(procfs::read(tid, fmt::format("fdinfo/{}", fd)), "flags:", 8));
    if (((flags ^ fcntl(model.get(), F_GETFL)) & (O_ACCMODE | O_PATH)) == 0) return fd;
  }
  return -1;
}

}  // namespace

// The client may be root's although the job is not.
std::optional<Maker> rights_at_client(const Syscall& call) {
  return geteuid() == 0 ? maker_of(call) : Maker{geteuid(), getegid()};
}

Task alter_at_client(Syscall& call, Stream file, int first) {
  FileCall what{.kind = FileCall::Kind::truncate, .size = call.arg(first), .maker = rights_at_client(call)};
  if (call.number() != SYS_truncate) {
    const std::optional<Alteration> alteration = alteration_in(call, first);
    if (!alteration) co_return;
    what = {.kind = FileCall::Kind::alter, .data = encode(*alteration), .maker = what.maker};
  }
  IoResult result;
  co_await on_file(call, file, what, result);
  call.answer(result.error == EINTR ? restart_always : -result.error);
}

Task map_clients_file(Syscall& call, Stream file) {
  RealFd opened;
  co_await open_here(call, file, opened);
  if (opened) co_await run_on_opening(call, std::move(opened), 4);
}

// The lock is the process's, so any opening can take it. The program keeps that, since to close it would end
// the lock.
Task lock_record_of_clients_file(Syscall& call, Stream file) {
  RealFd opened;
  if (call.int_arg(1) != F_OFD_SETLK && call.int_arg(1) != F_OFD_SETLKW)
    co_await open_here(call, file, opened);
  if (!opened) co_return;
  int fd = descriptor_like(call, opened);
  if (fd >= 0) {
    call.rewritten.set_arg(0, fd);
    co_return co_await call.run();
  }
  co_await skip(call);
  co_await give_descriptor(call, std::move(opened), fd);
  if (fd < 0) co_return call.fail(ENOLCK);
  call.restart();
}

}  // namespace vproc::native::calls

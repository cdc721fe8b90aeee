// On a farm, a call that sends news waits until open files have been flushed, and one that brings news waits
// until they have been refreshed: docs/shared-paths.md.
#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native::calls {
namespace {

bool is_lock(const Syscall& call) {
  return call.number() == SYS_flock || (call.number() == SYS_fcntl && is_record_lock(call));
}

bool takes_descriptors(long call) { return call == SYS_recvmsg || call == SYS_recvmmsg; }

std::shared_ptr<Proxy> proxy_in(const Syscall& call) {
  return call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
}

bool is_fifo_to_neighbour(const Syscall& call, int fd) {
  return call.process.traits.uses_fifo && call.process.services().is_fifo_to_neighbour(call.tracee.tid(), fd);
}

// It may give up a lock, or end a FIFO's input. /proc cannot tell of the lock, since closing any descriptor
// of a file gives up the process's record locks.
bool is_closing_news(const Syscall& call, int fd) {
  if (is_fifo_to_neighbour(call, fd)) return true;
  const auto file = procfs::inode_behind(call.tracee.tid(), fd);
  return file && call.process.services().locked_shared_files.contains(*file);
}

// A process that stops itself tells its parent.
bool is_signal_news(const Syscall& call, int signal) {
  return std::cmp_not_equal(call.int_arg(0), call.self.pid().number) || signal == SIGSTOP ||
         signal == SIGTSTP;
}

// An exit and a move are seen to by the process, and the bytes of a real pipe by whoever takes them out of
// it.
bool sends_news(const Syscall& call) {
  switch (call.number()) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwritev2: {
      const auto proxy = proxy_in(call);
      if (proxy == nullptr) return is_fifo_to_neighbour(call, call.int_arg(0));
      return carries_news(*proxy) && !call.thread.io;
    }
    case SYS_kill:
    case SYS_rt_sigqueueinfo: return is_signal_news(call, call.int_arg(1));
    case SYS_tgkill:
    case SYS_rt_tgsigqueueinfo: return is_signal_news(call, call.int_arg(2));
    case SYS_close: return is_closing_news(call, call.int_arg(0));
    case SYS_dup2:
    case SYS_dup3: return is_closing_news(call, call.int_arg(1));
    case SYS_close_range:
    case SYS_exit_group:
    case SYS_execve:
    case SYS_execveat: return call.process.traits.filters.closes || call.process.traits.uses_fifo;
    case SYS_tkill:
    case SYS_pidfd_send_signal: return true;
    default: return is_lock(call);
  }
}

bool has_brought_news(const Syscall& call) {
  if (is_lock(call)) return call.result() == 0;
  const auto proxy = call.number() == SYS_read || call.number() == SYS_readv ? proxy_in(call) : nullptr;
  const bool is_from_file = proxy != nullptr && RemoteStreams::type_of(proxy->stream()) == S_IFREG;
  return brings_news(call.number(), call.result()) && !is_from_file;
}

Task sweep_files(Syscall& call, Sweep sweep) {
  const std::weak_ptr<void> token = call.process.services().circles.sweep_for(call.process, sweep);
  while (!token.expired()) co_await call.changed();
}

// The file server grants a lock with no word from the daemon, and a close gives it up with no trap.
Task follow_lock(Syscall& call) {
  if (!call.is_answered()) co_await call.run();
  Services& services = call.process.services();
  services.shared_paths()->begin_epoch();
  const auto verdict = services.shared_paths()->verdict_behind(call.tracee.tid(), call.int_arg(0));
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (call.result() != 0 || !file || file->type != S_IFREG) co_return;
  if (verdict && verdict->coherence == mounts::Coherence::local) {
    if (services.unseen_looks.are_mounts_exact() && !services.unlisted_locks.may_hide(*file, " POSIX "))
      services.plain_locks->add_device(file->device);
    co_return;
  }
  services.locked_shared_files.insert(*file);
  const Traits& traits = call.process.traits;
  if (traits.filters.closes || traits.has_own_filter) co_return;
  co_await inject_closes_filter(call);
}

// A child may have taken a lock for its parent, as `flock 9` does.
bool may_be_handed_lock(const Process& process) {
  const Traits& traits = process.traits;
  return !traits.filters.closes && !traits.has_own_filter && !process.services().locked_shared_files.empty();
}

Task follow_wait(Syscall& call) {
  bool may_hold = false;
  look_at_descriptors(call.process, [&](pid_t /*tid*/, int fd) { may_hold |= is_closing_news(call, fd); });
  if (may_hold) co_await inject_closes_filter(call);
}

// Only a call that is trapped can be run and then followed up.
Task read_fifo(Syscall& call) {
  call.thread.wants_trap = call.was_asked();
  if (call.was_asked()) co_return call.restart();
  co_await call.run();
  call.process.services().shared_paths()->begin_epoch();
}

}  // namespace

Task with_sweeps(Syscall& call, Task (*handler)(Syscall&)) {
  const Services& services = call.process.services();
  if (takes_descriptors(call.number())) {
    call.thread.may_be_opening = true;
    call.process.open_files.note_opening(/*is_for_writing=*/true);
  }
  if (services.circles.is_due(call.process, Sweep::flush) && sends_news(call))
    co_await sweep_files(call, Sweep::flush);
  const bool reads = call.number() == SYS_read || call.number() == SYS_readv;
  if (reads && is_fifo_to_neighbour(call, call.int_arg(0))) handler = read_fifo;
  const bool waits = call.number() == SYS_wait4 || call.number() == SYS_waitid;
  if (waits && call.was_asked() && may_be_handed_lock(call.process)) co_return call.restart_trapped();
  co_await handler(call);
  if (is_lock(call)) co_await follow_lock(call);
  if (waits && !call.was_asked() && may_be_handed_lock(call.process) && call.is_answered() &&
      has_brought_news(call))
    co_await follow_wait(call);
  if (call.is_answered() && services.circles.is_due(call.process, Sweep::refresh) && has_brought_news(call))
    co_await sweep_files(call, Sweep::refresh);
}

}  // namespace vproc::native::calls

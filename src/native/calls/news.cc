// On a farm, a call that sends news waits until open files have been flushed, and one that brings news waits
// until they have been refreshed: docs/shared-paths.md.
#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native::calls {
namespace {

// Whether the result may show what another process has done.
bool brings_news(long call, long result) {
  constexpr std::array reading{SYS_read,     SYS_readv,  SYS_preadv2, SYS_recvfrom, SYS_recvmsg,
                               SYS_recvmmsg, SYS_splice, SYS_waitid,  SYS_flock};
  constexpr std::array waiting{SYS_wait4,           SYS_poll,           SYS_ppoll,       SYS_select,
                               SYS_pselect6,        SYS_epoll_wait,     SYS_epoll_pwait, SYS_epoll_pwait2,
                               SYS_rt_sigtimedwait, SYS_restart_syscall};
  if (result < 0)
    return result == -EPIPE || result == -ESRCH || result == -ECONNRESET || result == -ECONNREFUSED;
  if (call == SYS_getppid) return result == init_pid.number;
  return std::ranges::count(reading, call) != 0 || (result > 0 && std::ranges::count(waiting, call) != 0);
}

using Role = NewsRule::Role;

bool takes_descriptors(long call) { return call == SYS_recvmsg || call == SYS_recvmmsg; }

std::shared_ptr<Proxy> proxy_at(const Syscall& call, int fd) {
  return call.process.services().proxies.behind(call.tracee.tid(), fd);
}

bool is_fifo_to_neighbour(const Syscall& call, int fd) {
  return call.process.traits.uses_fifo && call.process.services().is_fifo_to_neighbour(call.tracee.tid(), fd);
}

bool has_been_locked(const Syscall& call, int fd) {
  const auto file = procfs::inode_behind(call.tracee.tid(), fd);
  return file && call.process.services().locked_shared_files.contains(*file);
}

// A far file's lock lasts until its last descriptor is closed. Another thread might be closing the copy.
bool keeps_copy(const Syscall& call, int fd, const Proxy& proxy) {
  if (call.process.threads().size() > 1) return false;
  const pid_t tid = call.tracee.tid();
  return std::ranges::any_of(procfs::numbers_in(tid, "fd"), [&](int other) {
    return other != fd && procfs::inode_behind(tid, other) == proxy.inode();
  });
}

// It may give up a lock, or end a FIFO's input. /proc cannot tell of the lock, since closing any descriptor
// of a file gives up the process's record locks. A far file may have been locked from any node.
bool is_closing_news(const Syscall& call, int fd) {
  const auto proxy = proxy_at(call, fd);
  return (proxy != nullptr && proxy->carrier() == Carrier::far_file && !keeps_copy(call, fd, *proxy)) ||
         is_fifo_to_neighbour(call, fd) || has_been_locked(call, fd);
}

// A process that stops itself tells its parent.
bool is_signal_news(const Syscall& call, int signal) {
  return std::cmp_not_equal(call.int_arg(0), call.self.pid().number) || signal == SIGSTOP ||
         signal == SIGTSTP;
}

// A far file is news only to this machine's own openings of the same file.
bool is_due_through(const Syscall& call, int fd, Direction direction, Sweep sweep) {
  Services& services = call.process.services();
  const auto proxy = proxy_at(call, fd);
  if (proxy == nullptr && direction == Direction::out && appends_to_far_log(call)) return true;
  const Carrier carrier = proxy != nullptr                 ? proxy->carrier()
                          : is_fifo_to_neighbour(call, fd) ? Carrier::channel
                                                           : Carrier::own;
  switch (carrier) {
    case Carrier::channel: return (direction == Direction::out) == (sweep == Sweep::flush);
    case Carrier::far_file:
      return (sweep == Sweep::flush || direction == Direction::out) &&
             services.circles.is_due_for_file(call.process, sweep, services.proxies.inode_of_file(*proxy));
    case Carrier::own:
    case Carrier::outlet: return false;
  }
  return true;
}

bool is_due_through_descriptors(const Syscall& call, const NewsRule& rule, Sweep sweep) {
  return (rule.gives_to && is_due_through(call, call.int_arg(*rule.gives_to), Direction::out, sweep)) ||
         (rule.takes_from && is_due_through(call, call.int_arg(*rule.takes_from), Direction::in, sweep));
}

bool sends_news(const Syscall& call, const NewsRule& rule) {
  switch (rule.role) {
    case Role::none:
    case Role::learns: return false;
    case Role::uses: return !call.thread.io && is_due_through_descriptors(call, rule, Sweep::flush);
    case Role::signals: return is_signal_news(call, call.int_arg(rule.argument));
    case Role::closes: return is_closing_news(call, call.int_arg(rule.argument));
    case Role::closes_any:
      return call.process.traits.filters.closes || call.process.traits.uses_fifo ||
             call.number() == SYS_close_range;
    default: return true;
  }
}

bool has_brought_news(const Syscall& call, const NewsRule& rule) {
  if (rule.role == Role::unlisted || rule.role == Role::any) return true;
  if (rule.role == Role::locks) return call.result() == 0;
  if (call.result() >= 0 && is_due_through_descriptors(call, rule, Sweep::refresh)) return true;
  const auto source = rule.takes_from ? proxy_at(call, call.int_arg(*rule.takes_from)) : nullptr;
  const bool is_from_file = source != nullptr && source->carrier() == Carrier::far_file;
  return brings_news(call.number(), call.result()) && !is_from_file;
}

Task sweep_files(Syscall& call, Sweep sweep) {
  const std::weak_ptr<void> token = call.process.services().circles.sweep_for(call.process, sweep);
  while (!token.expired()) co_await call.changed();
}

// A flush also takes the process off the lists of the files that it has unmapped.
Task leave_mappers(Syscall& call) {
  const std::weak_ptr<void> token = call.process.open_files.flush_and_wake();
  while (!token.expired()) co_await call.changed();
}

bool makes_process(const Syscall& call) {
  if (call.number() == SYS_clone) return (call.arg(0) & CLONE_THREAD) == 0;
  if (call.number() == SYS_clone3)
    return (call.tracee.load<std::uint64_t>(call.arg(0)).value_or(0) & CLONE_THREAD) == 0;
  return call.number() == SYS_fork || call.number() == SYS_vfork;
}

// The file server grants a lock with no word from the daemon, and a close gives it up with no trap.
Task follow_lock(Syscall& call) {
  if (!call.is_answered()) co_await call.run();
  Services& services = call.process.services();
  services.shared_paths()->begin_epoch();
  const auto verdict = services.shared_paths()->verdict_behind(call.tracee.tid(), call.int_arg(0));
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (call.result() != 0 || !file) co_return;
  // A proxy is a pipe of this machine's, though its lock is the file server's.
  const bool is_far = services.proxies.find(*file) != nullptr;
  if (!is_far && file->type != S_IFREG && file->type != S_IFDIR) co_return;
  if (!is_far && verdict && verdict->coherence == mounts::Coherence::local) {
    if (file->type == S_IFREG && services.unseen_looks.are_mounts_exact() &&
        !services.unlisted_locks.may_hide(*file, " POSIX "))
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
  look_at_descriptors(call.process, [&](pid_t /*tid*/, int fd) {
    may_hold |= is_fifo_to_neighbour(call, fd) || has_been_locked(call, fd);
  });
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
  const NewsRule rule = news_rule(call.number(), call.int_arg(1));
  if (takes_descriptors(call.number())) {
    call.thread.may_be_opening = true;
    call.process.open_files.note_opening(/*is_for_writing=*/true);
  }
  const bool flushes = services.circles.is_due(call.process, Sweep::flush) && sends_news(call, rule);
  if (std::string& made = call.process.open_files.private_path; !made.empty() && sends_news(call, rule))
    made.clear();
  if (flushes) co_await sweep_files(call, Sweep::flush);
  if (!call.process.shared_ranges.listed.empty() && !flushes && makes_process(call))
    co_await leave_mappers(call);
  const bool reads = call.number() == SYS_read || call.number() == SYS_readv;
  if (reads && is_fifo_to_neighbour(call, call.int_arg(0))) handler = read_fifo;
  const bool waits = call.number() == SYS_wait4 || call.number() == SYS_waitid;
  if (waits && call.was_asked() && may_be_handed_lock(call.process)) co_return call.restart_trapped();
  co_await handler(call);
  if (rule.role == Role::locks) co_await follow_lock(call);
  if (!call.process.locked_streams.empty()) co_await release_streams(call);
  if (waits && !call.was_asked() && may_be_handed_lock(call.process) && call.is_answered() &&
      has_brought_news(call, rule))
    co_await follow_wait(call);
  if (call.is_answered() && services.circles.is_due(call.process, Sweep::refresh) &&
      has_brought_news(call, rule))
    co_await sweep_files(call, Sweep::refresh);
}

}  // namespace vproc::native::calls

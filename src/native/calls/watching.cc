// A filter cannot tell a proxy from a real descriptor, but it sees their numbers. So reads and writes are
// trapped only under the numbers that are *watched*. A filter cannot be taken away, so descendants keep those
// too. The numbers of a log whose appends would wait in the cache are watched likewise: see logs.cc.
//
// Invariant: a program is not told that a number has a proxy until it has added a filter that watches it, or
// stops at each call.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t most_watched = 24;  // Each added filter is run for every read and write.
constexpr std::uint32_t most_stepped = 24, most_stepped_in_all = 4000;

Watched lacking(const Traits& traits, Watched wanted) {
  const Watched& has = traits.watched;
  if (has.is_all || traits.has_own_filter) return {};
  std::erase_if(wanted.reads, [&](int fd) { return has.reads.contains(fd); });
  std::erase_if(wanted.writes, [&](int fd) { return has.writes.contains(fd); });
  return !wanted.empty() && has.reads.size() + has.writes.size() >= most_watched ? every_descriptor()
                                                                                 : wanted;
}

// What a copy of `fd` would need under the number `copy`.
Watched needs_of_copy(const Syscall& call, int fd, int copy) {
  Watched wanted;
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), fd);
  if (call.process.services().appends_to_cache(call.tracee.tid(), fd)) wanted.writes.insert(copy);
  if (proxy == nullptr) return wanted;
  add_needs(wanted, copy, *proxy);
  if (call.process.pumps.is_untrapped(proxy->pump)) wanted.writes.clear();
  return wanted;
}

Watched needs_of_all(const Syscall& call, bool with_pumps) {
  Watched wanted;
  for (const int fd : procfs::numbers_in(call.tracee.tid(), "fd")) {
    const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), fd);
    if (call.process.services().appends_to_cache(call.tracee.tid(), fd)) wanted.writes.insert(fd);
    if (proxy == nullptr) continue;
    add_needs(wanted, fd, *proxy);
    if (!with_pumps && call.process.pumps.is_untrapped(proxy->pump)) wanted.writes.erase(fd);
  }
  return wanted;
}

// A shell's `echo >&2` has a proxy under a new number only for a few calls. It is stepped through those, so
// that its later children do not inherit a filter for that number.
bool step_instead(const Syscall& call, const Watched& wanted) {
  Process& process = call.process;
  const bool is_alone = process.threads().size() == 1 && !process.lineage.shares_state;
  if (!is_alone || process.traits.traps == TrapLevel::processes ||
      process.stepped.all_calls > most_stepped_in_all)
    return false;
  Watched more = lacking(process.traits, wanted);
  process.stepped.numbers.merge(more.reads);
  process.stepped.numbers.merge(more.writes);
  return !more.is_all;
}

bool ends_stepping(const Process& process, const Registers& call) {
  constexpr std::array lasting{SYS_clone, SYS_clone3, SYS_fork, SYS_vfork, SYS_execve, SYS_execveat};
  return !process.stepped.numbers.empty() &&
         (process.stepped.calls > most_stepped || std::ranges::count(lasting, call.call()) != 0);
}

}  // namespace

Watched every_descriptor() { return {.is_all = true}; }

Task watch(Syscall& call, Watched wanted, bool& has_failed) {
  Traits& traits = call.process.traits;
  Traps traps{.watched = lacking(traits, std::move(wanted)),
              .watches_status = traits.watches_status,
              .is_added = true};
  if (traps.watched.empty()) co_return;
  const bool gains_streams = traits.traps == TrapLevel::processes && !traps.watched.is_all;
  if (gains_streams) traps.level = TrapLevel::streams;
  bool is_added = false;
  co_await inject_long_filter(call, traps, is_added);
  has_failed |= !is_added;
  if (!is_added) co_return;
  if (gains_streams) traits.traps = TrapLevel::streams;
  if (traps.watched.is_all) call.process.services().regulars->dismiss_all();
  traits.watched.is_all |= traps.watched.is_all;
  traits.watched.reads.merge(traps.watched.reads);
  traits.watched.writes.merge(traps.watched.writes);
}

Task watch_first(Syscall& call, Watched wanted) {
  if (lacking(call.process.traits, wanted).empty()) co_return;
  co_await skip(call);
  bool has_failed = false;
  co_await watch(call, wanted, has_failed);
  call.answer(has_failed ? -ENOMEM : restart_always);
}

Task watch_if_proxy(Syscall& call, int fd, bool& has_failed) {
  call.process.services().owed_pipes.note_copy(call.process, call.tracee.tid(), fd);
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), fd);
  if (proxy == nullptr) co_return;
  if ((procfs::flags_of(call.tracee.tid(), fd) & (O_NONBLOCK | shares_mode)) == O_NONBLOCK)
    co_await retire_if_pump(call, fd);
  const Watched wanted = needs_of_copy(call, fd, fd);
  if (!step_instead(call, wanted)) co_await watch(call, wanted, has_failed);
}

Task watch_result(Syscall& call) {
  bool has_failed = false;
  if (call.is_answered() && call.result() >= 0)
    co_await watch_if_proxy(call, static_cast<int>(call.result()), has_failed);
  if (!has_failed) co_return;
  auto close_it = RemoteCall::to(SYS_close, call.result());
  co_await call.inject(close_it);
  call.fail(ENOMEM);
}

bool note_step(Process& process, pid_t tid, const Registers& call) {
  if (process.services().pumps.must_step(process)) ++process.pumps.steps;
  if (process.services().owed_pipes.must_step(process)) ++process.owed.steps;
  SteppedNumbers& stepped = process.stepped;
  std::erase_if(stepped.numbers, [&](int fd) {
    return process.traits.watched.is_all || (process.services().proxies.behind(tid, fd) == nullptr &&
                                             !process.services().appends_to_cache(tid, fd));
  });
  stepped.calls = stepped.numbers.empty() ? 0 : stepped.calls + 1;
  if (!stepped.numbers.empty()) ++stepped.all_calls;
  constexpr std::array others{SYS_fstat,    SYS_newfstatat, SYS_statx,    SYS_pread64,
                              SYS_preadv,   SYS_preadv2,    SYS_pwrite64, SYS_pwritev,
                              SYS_pwritev2, SYS_dup,        SYS_dup2,     SYS_dup3};
  const bool is_for_filter =
      std::ranges::count(stream_questions, call.call()) != 0 ||
      std::ranges::count(others, call.call()) != 0 ||
      (call.call() == SYS_fcntl && (call.int_arg(1) == F_DUPFD || call.int_arg(1) == F_DUPFD_CLOEXEC));
  return (is_for_filter && stepped.numbers.contains(call.int_arg(0))) ||
         writes_to_shut_pump(process, tid, call);
}

bool must_watch_held_proxies(const Process& process, const Thread& thread, const Registers& call) {
  return (thread.may_hold_unwatched_proxy || process.pumps.must_be_given_up() ||
          ends_stepping(process, call)) &&
         may_add_filter_before(process, call);
}

// Another thread may copy one meanwhile, so we look until nothing is new.
Task watch_held_proxies(Syscall& call) {
  co_await skip(call);
  const bool gives_up_pumps = call.process.pumps.must_be_given_up();
  bool has_failed = false;
  while (!has_failed) {
    const Watched wanted = lacking(call.process.traits, needs_of_all(call, gives_up_pumps));
    if (wanted.empty()) break;
    co_await watch(call, wanted, has_failed);
  }
  if (has_failed) call.self.add_notice({"a program could not be made ready for a stream that it holds"});
  call.thread.may_hold_unwatched_proxy = false;
  call.process.pumps.are_watched |= gives_up_pumps;
  call.process.stepped.numbers.clear();
  call.restart();
}

Task duplicate(Syscall& call) {
  call.process.services().owed_pipes.note_copy(call.process, call.tracee.tid(), call.int_arg(0));
  const bool has_number = call.number() == SYS_dup2 || call.number() == SYS_dup3;
  const Watched wanted = needs_of_copy(call, call.int_arg(0), has_number ? call.int_arg(1) : 0);
  if (wanted.empty() || (has_number && call.int_arg(1) < 0)) co_return;
  if (has_number && step_instead(call, wanted)) co_return;
  if (has_number) co_return co_await watch_first(call, wanted);
  co_await call.run();
  co_await watch_result(call);
}

Task open_and_watch(Syscall& call, Task open, int path_index) {
  co_await open;
  if ((call.process.services().proxies.empty() && call.process.owed.needs_steps) || call.is_running())
    co_return;
  if (!call.is_answered() && !call.was_interrupted() &&
      may_lead_through_link(call, path_index - 1, path_index))
    co_await call.run();
  co_await watch_result(call);
}

}  // namespace vproc::native::calls

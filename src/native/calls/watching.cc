// A filter cannot tell a proxy from a real descriptor, but it sees their numbers. So reads and writes are
// trapped only under the numbers that are *watched*. A filter cannot be taken away, so descendants keep those
// too.
//
// Invariant: a program is not told that a number has a proxy until it has added a filter that watches it.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t most_watched = 24;  // Each added filter is run for every read and write.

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
  if (proxy == nullptr) return wanted;
  add_needs(wanted, copy, *proxy);
  if (call.process.pumps.is_untrapped(proxy->pump)) wanted.writes.clear();
  return wanted;
}

Watched needs_of_all(const Syscall& call) {
  Watched wanted;
  for (const int fd : procfs::numbers_in(call.tracee.tid(), "fd")) {
    if (const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), fd))
      add_needs(wanted, fd, *proxy);
  }
  return wanted;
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
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), fd);
  if (proxy == nullptr) co_return;
  if ((procfs::flags_of(call.tracee.tid(), fd) & (O_NONBLOCK | shares_mode)) == O_NONBLOCK)
    co_await retire_if_pump(call, fd);
  const Watched wanted = needs_of_copy(call, fd, fd);
  co_await watch(call, wanted, has_failed);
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

bool must_watch_held_proxies(const Process& process, const Thread& thread, const Registers& call) {
  const bool is_tired = process.pumps.steps > HeldPumps::most_steps && !process.pumps.are_watched;
  return (thread.may_hold_unwatched_proxy || is_tired) && may_add_filter_before(process, call);
}

// Another thread may copy one meanwhile, so we look until nothing is new.
Task watch_held_proxies(Syscall& call) {
  co_await skip(call);
  bool has_failed = false;
  while (!has_failed) {
    const Watched wanted = lacking(call.process.traits, needs_of_all(call));
    if (wanted.empty()) break;
    co_await watch(call, wanted, has_failed);
  }
  if (has_failed) call.self.add_notice({"a program could not be made ready for a stream that it holds"});
  call.thread.may_hold_unwatched_proxy = false;
  call.process.pumps.are_watched = true;
  call.restart();
}

Task duplicate(Syscall& call) {
  const bool has_number = call.number() == SYS_dup2 || call.number() == SYS_dup3;
  const Watched wanted = needs_of_copy(call, call.int_arg(0), has_number ? call.int_arg(1) : 0);
  if (wanted.empty() || (has_number && call.int_arg(1) < 0)) co_return;
  if (has_number) co_return co_await watch_first(call, wanted);
  co_await call.run();
  co_await watch_result(call);
}

Task open_and_watch(Syscall& call, Task open, int path_index) {
  co_await open;
  if (call.process.services().proxies.empty() || call.is_running()) co_return;
  if (!call.is_answered() && !call.was_interrupted() &&
      may_lead_through_link(call, path_index - 1, path_index))
    co_await call.run();
  co_await watch_result(call);
}

}  // namespace vproc::native::calls

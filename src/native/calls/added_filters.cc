// The filters that a running program is made to add, and what holds up its writes to a pipe with no trap.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native::calls {
namespace {

constexpr Duration doubt_interval = 20ms;
constexpr std::size_t most_owed_numbers = 64;  // The length of filters is limited.

// There must be room for a sock_fprog below `filter`.
Task inject_filter(Syscall& call, Address filter, unsigned short length, bool& is_added) {
  const Address program = filter - sizeof(sock_fprog);
  call.tracee.store(program, sock_fprog{length, std::bit_cast<sock_filter*>(filter)});
  auto add = RemoteCall::to(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                            SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, program);
  co_await call.inject(add);
  is_added = add.result == 0;
}

}  // namespace

Task make_return(Syscall& call) {
  call.doze();
  if (call.is_running()) call.tracee.interrupt();
  while (call.is_running()) co_await call.changed();
}

// The program's own filter might kill it for what this takes, and a child under way would not get the new
// one.
bool may_add_filter_before(const Process& process, const Registers& call) {
  return !process.traits.has_own_filter && process.clones_under_way == 0 && call.call() != SYS_rt_sigreturn &&
         call.call() != SYS_restart_syscall;
}

Task add_filter(Syscall& call, Address filter, unsigned short length) {
  const Address program = filter - sizeof(sock_fprog);
  call.tracee.store(program, sock_fprog{length, std::bit_cast<sock_filter*>(filter)});
  call.rewritten.set_call(SYS_seccomp);
  call.rewritten.set_arg(0, SECCOMP_SET_MODE_FILTER);
  call.rewritten.set_arg(1, SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW);
  call.rewritten.set_arg(2, program);
  co_await call.run();
}

Task inject_closes_filter(Syscall& call) {
  co_await make_return(call);
  bool is_added = false;
  co_await inject_filter(call, call.stash(closes_filter), closes_filter.size(), is_added);
  if (!is_added) co_return;
  call.process.traits.filters.closes = true;
  ++call.process.traits.filters.count;
}

bool writes_to_pipe_in_doubt(const Process& process, pid_t tid, const Registers& call) {
  constexpr std::array to_first{SYS_write, SYS_writev, SYS_pwritev2, SYS_vmsplice, SYS_sendfile};
  const int index = std::ranges::count(to_first, call.call()) != 0 ? 0
                    : call.call() == SYS_tee                       ? 1
                    : call.call() == SYS_splice                    ? 2
                                                                   : -1;
  return index >= 0 && process.services().pipes_in_doubt.has(tid, call.int_arg(index));
}

// The write is then made again, by when our end is closed if it is to be.
Task await_end_of_doubt(Syscall& call) {
  if (call.was_asked()) {
    call.thread.wants_trap = true;
    co_return call.restart();
  }
  while (writes_to_pipe_in_doubt(call.process, call.tracee.tid(), call.entry) && !call.was_interrupted()) {
    call.doze();
    call.process.wake_within(doubt_interval);
    co_await call.changed();
  }
  call.restart();
}

bool may_trap_owed_pipes(const Process& process, const Registers& call) {
  return process.owed.wants_filter() && !process.lineage.shares_state && may_add_filter_before(process, call);
}

// Opens are trapped for the sake of /dev/fd.
Task trap_owed_pipes(Syscall& call) {
  OwedReader& reader = call.process.owed;
  const auto untrapped = [&] {
    Watched numbers;
    const bool has_seen = look_at_descriptors(call.process, [&](pid_t tid, int fd) {
      const auto file = reader.trapped.contains(fd) ? std::nullopt : procfs::inode_behind(tid, fd);
      if (file && call.process.services().owed_pipes.has(*file)) numbers.reads.insert(fd);
    });
    if (reader.traps_all) return Watched{};
    const bool fits = reader.trapped.size() + numbers.reads.size() <= most_owed_numbers;
    return has_seen && fits ? numbers : every_descriptor();
  };
  reader.steps = 0;
  co_await skip(call);
  Traps traps{
      .level = TrapLevel::streams, .watched = untrapped(), .opens_for_reading = true, .is_added = true};
  bool is_added = false;
  if (!traps.watched.empty()) co_await inject_long_filter(call, traps, is_added);
  if (is_added) {
    reader.trapped.merge(traps.watched.reads);
    reader.traps_all |= traps.watched.is_all;
  }
  reader.needs_steps = !untrapped().empty();  // Another thread may have made a copy.
  call.restart();
}

// The program's filter might forbid the calls that add one of ours.
Task add_own_filter(Syscall& call) {
  if (!call.process.traits.has_own_filter && returns_outputs_first(call)) co_return;
  if (call.thread.word_to_clear) co_return co_await set_word_to_clear(call);
  if (call.process.may_hold_proxy()) co_await watch_first(call, every_descriptor());
  if (call.is_answered()) co_return;
  call.process.traits.has_own_filter = true;
  forget_own_id(call);
}

}  // namespace vproc::native::calls

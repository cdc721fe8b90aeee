// Reads and writes that the filter lets go by must never meet a proxy or a signalfd. Before a call that could
// bring that about, the program adds a second filter, which traps them all.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr Duration doubt_interval = 20ms;

// For a call that has its answer. Another can be made only once this one has returned.
Task make_return(Syscall& call) {
  call.doze();
  if (call.is_running()) call.tracee.interrupt();
  while (call.is_running()) co_await call.changed();
}

Task inject_filter(Syscall& call, Address filter, unsigned short length, bool& is_added) {
  const Address program = filter - sizeof(sock_fprog);
  call.tracee.store(program, sock_fprog{length, std::bit_cast<sock_filter*>(filter)});
  auto add = RemoteCall::to(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                            SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, program);
  co_await call.inject(add);
  is_added = add.result == 0;
}

}  // namespace

Task add_filter(Syscall& call, Address filter, unsigned short length) {
  const Address program = filter - sizeof(sock_fprog);
  call.tracee.store(program, sock_fprog{length, std::bit_cast<sock_filter*>(filter)});
  call.rewritten.set_call(SYS_seccomp);
  call.rewritten.set_arg(0, SECCOMP_SET_MODE_FILTER);
  call.rewritten.set_arg(1, SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW);
  call.rewritten.set_arg(2, program);
  co_await call.run();
}

Task trap_all_transfers(Syscall& call) {
  co_await add_filter(call, call.stash(second_filter), second_filter.size());
  if (call.result() != 0) co_return call.fail(EPERM);
  call.process.traits.untrapped = Untrapped::no_longer;
  call.restart();
}

Task inject_second_filter(Syscall& call) {
  bool is_added = false;
  co_await inject_filter(call, call.stash(second_filter), second_filter.size(), is_added);
  if (!is_added) co_return;
  Traits& traits = call.process.traits;
  if (std::exchange(traits.untrapped, Untrapped::no_longer) == Untrapped::no_longer)
    ++traits.added_filters;  // Another thread was quicker.
}

Task inject_closes_filter(Syscall& call) {
  co_await make_return(call);
  bool is_added = false;
  co_await inject_filter(call, call.stash(closes_filter), closes_filter.size(), is_added);
  Traits& traits = call.process.traits;
  if (is_added && std::exchange(traits.has_closes_filter, true)) ++traits.added_filters;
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

Task guard_direct(Syscall& call) {
  if (call.process.traits.untrapped != Untrapped::direct) co_return;
  const bool is_dup = call.number() == SYS_dup2 || call.number() == SYS_dup3;
  const bool closes = is_dup || call.number() == SYS_close || call.number() == SYS_close_range;
  if (closes && call.int_arg(is_dup ? 1 : 0) > STDOUT_FILENO)
    co_return;  // It was closes_filter that trapped it.
  const bool stays_open = call.number() == SYS_dup2 || (call.number() == SYS_dup3 && call.int_arg(2) == 0);
  if (stays_open && call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0)) == nullptr)
    co_return;
  co_await trap_all_transfers(call);
}

// The program's filter might forbid what a shortcut does, or our second filter.
Task add_own_filter(Syscall& call) {
  call.process.traits.has_own_filter = true;
  forget_own_id(call);
  remove_shortcuts(call);
  co_await guard_direct(call);
}

}  // namespace vproc::native::calls

// Reads and writes that the filter lets go by must never meet a proxy or a signalfd. Before a call that could
// bring that about, the program adds a second filter, which traps them all.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {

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

Task guard_direct(Syscall& call) {
  if (call.process.traits.untrapped != Untrapped::direct) co_return;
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

// The kernel shows a process's descriptors, directory and memory through its first thread, and no longer does
// once that has ended. So the first thread never exits before the others. It does what the kernel would do
// for its joiner and its robust mutexes, and then sleeps for good, with every signal blocked.
#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/robust_list.h"

namespace vproc::native::calls {
namespace {

Task store_and_wake(Syscall& call, Address word, std::uint32_t value) {
  call.tracee.store(word, value);
  auto wake = RemoteCall::to(SYS_futex, word, FUTEX_WAKE, 1);
  co_await call.inject(wake);
}

Task retire(Syscall& call) {
  co_await make_return(call);
  const std::vector<Address> mutexes = RobustList(call.tracee, call.thread.id).owned();
  auto forget_list = RemoteCall::to(SYS_set_robust_list, 0, sizeof(robust_list_head));
  co_await call.inject(forget_list);
  for (const Address word : mutexes) co_await store_and_wake(call, word, FUTEX_WAITERS | FUTEX_OWNER_DIED);

  const Address answer = call.stash(Address{});
  auto ask = RemoteCall::to(SYS_prctl, PR_GET_TID_ADDRESS, answer);
  co_await call.inject(ask);
  call.process.accounts.has_first_thread_left = true;
  const Address word = call.thread.word_to_clear.value_or(call.tracee.load<Address>(answer).value_or(0));
  if (word != 0) co_await store_and_wake(call, word, 0);

  Registers asleep = call.entry;
  asleep.rip -= Registers::call_size;
  asleep.set_call(Registers::no_call);
  asleep.set_result(SYS_pause);
  call.tracee.set_registers(asleep);
  call.tracee.set_blocked(~SignalMask{0});
  call.keep_registers();
}

}  // namespace

// A program's own filter might kill it for what this takes.
Task exit_thread(Syscall& call) {
  Process& process = call.process;
  const auto later = std::span(process.threads()).subspan(1);
  const auto others_have_left = [&] {
    return std::ranges::all_of(later,
                               [&](const auto& one) { return one.get() == &call.thread || one->is_exiting; });
  };
  const bool is_first = &call.thread == process.threads().front().get();
  const bool stays = is_first && !others_have_left() && !process.traits.has_own_filter;
  const bool is_last = !is_first && process.accounts.has_first_thread_left && others_have_left();
  if (!stays && !is_last) {
    call.thread.is_exiting = true;
    co_return;
  }
  if (call.was_asked()) co_return call.restart_trapped();
  if (stays) co_await retire(call);
  if (stays && !others_have_left()) co_return;
  auto end = RemoteCall::to(SYS_exit_group, call.arg(0));
  co_await make_return(call);
  co_await call.inject(end);
}

}  // namespace vproc::native::calls

// The kill family, and the few calls that tell the signal gate or the core something they need.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

struct KernelSigaction {
  Address handler, flags;
};

bool is_signal_or_probe(int signal) { return signal == 0 || is_signal(signal); }

// The details that sigqueue is to send. Only a thread that signals itself may claim to be kill or the kernel,
// as on Linux. Whatever it claims, the signal shows its true sender.
OrErrno<Queued> details_in(const Syscall& call, Address info, int target) {
  const auto queued = call.tracee.load<siginfo_t>(info);
  if (!queued) return tl::unexpected(EFAULT);
  const bool is_forged = queued->si_code >= 0 || queued->si_code == SI_TKILL;
  if (is_forged && std::cmp_not_equal(target, call.thread.id)) return tl::unexpected(EPERM);
  const auto code = static_cast<std::int8_t>(std::clamp(queued->si_code, INT8_MIN, INT8_MAX));
  return Queued{std::bit_cast<std::uint64_t>(queued->si_value), {code}};
}

// A crash handler queues its fault again, with all the fields that go with that. Only the kernel knows them.
Task queue_in_kernel(Syscall& call, int signal, Address info) {
  call.rewrite(
      RemoteCall::to(SYS_rt_tgsigqueueinfo, call.process.real_pid(), call.tracee.tid(), signal, info));
  co_await call.run();
}

bool is_fault(const Queued& details, int signal) {
  constexpr std::array faults{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS};
  return details.form.code > 0 && std::ranges::count(faults, signal) != 0;
}

bool is_machines_pid(const Syscall& call, std::int64_t pid) {
  return pid > init_pid.number && !is_cluster_pid(pid) && call.process.find_thread(pid) == nullptr &&
         procfs::status(static_cast<pid_t>(pid)).state != 'X';
}

// A descriptor of /proc/PID does as a pidfd. For any other the number is 0.
Pid process_of_folder(const Syscall& call, int fd) {
  const std::string name = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  const auto number = static_cast<std::uint32_t>(procfs::field(name, "/proc/"));
  return {is_cluster_pid(number) && name == fmt::format("/proc/{}", number) ? number : 0};
}

// The daemon hands back a signal that waits for a silent client when its sender is to be moved.
Task ask_to_kill(Syscall& call, Scope target, int signal, const Queued& details, bool& was_made) {
  Vproc::CallResult reply;
  co_await call.ask([&] { call.self.kill(target, signal, details.value, details.form); }, &reply);
  was_made = reply.error != Error::interrupted;
  if (!was_made) call.restart();
}

}  // namespace

Task kill(Syscall& call) {
  const std::int64_t pid = std::cmp_equal(call.int_arg(0), call.process.own_pid())
                               ? std::int64_t{call.self.pid().number}
                               : call.int_arg(0);
  const int signal = call.int_arg(1);
  if (!is_signal_or_probe(signal)) co_return call.fail(EINVAL);
  if (call.number() == SYS_kill && pid == call.self.pid().number) co_await count_own_question(call);
  if (call.is_answered()) co_return;
  Queued details;
  if (call.number() == SYS_rt_sigqueueinfo) {
    const auto queued = details_in(call, call.arg(2), call.int_arg(0));
    if (!queued) co_return call.fail(queued.error());
    details = *queued;
    if (pid <= 0) co_return call.fail(ESRCH);
    if (is_fault(details, signal)) co_return co_await queue_in_kernel(call, signal, call.arg(2));
  }
  if (signal != 0 && is_machines_pid(call, pid)) {
    co_return call.refuse(
        ESRCH,
        "tried to signal a process by its machine's PID, as /proc, ps, pgrep and pkill give "
        "them. A job's processes have other PIDs: see `vp ps` and `vp kill`");
  }
  if (pid == -1 && signal != 0)
    call.process.complain("signalled all processes (PID -1), which here means the others of its job");
  Scope target;
  if (pid == 0) target = Scope::of(call.self.pgid());
  if (pid > 0)
    target = Scope::of(call.process.find_thread(pid) != nullptr ? call.self.pid()
                                                                : Pid{static_cast<std::uint32_t>(pid)});
  if (pid < -1) target = Scope::of(Pgid{static_cast<std::uint32_t>(-pid)});
  if (pid == -1)
    target = Scope::of(call.self.job().id);  // Not every process of the user's on the whole farm.
  bool was_made = false;
  co_await ask_to_kill(call, target, signal, details, was_made);
  if (!was_made) co_return;
  const bool is_own = target.kind == Scope::Kind::group ? target.id.number == call.self.pgid().number
                                                        : target.id == call.self.pid();
  if (is_own) call.process.signals().deliver_at_once(call.thread, signal);
  if (signal == SIGCONT && call.process.accounts.job_control == JobControl::handing_over)
    co_await finish_handing_over(call, Pgid{target.id.number});
}

Task pidfd_send_signal(Syscall& call) {
  PidFiles& files = call.process.services().pid_files;
  const PidFile* file = files.behind(call.tracee.tid(), call.int_arg(0));
  const Pid pid = file != nullptr ? file->pid : process_of_folder(call, call.int_arg(0));
  const int signal = call.int_arg(1);
  if (call.int_arg(3) != 0 || !is_signal_or_probe(signal)) co_return call.fail(EINVAL);
  if (pid.number == 0) co_return call.fail(EBADF);
  Queued details;
  if (call.arg(2) != 0) {
    const auto queued = details_in(call, call.arg(2), static_cast<int>(pid.number));
    if (!queued) co_return call.fail(queued.error());
    details = *queued;
  }
  bool was_made = false;
  co_await ask_to_kill(call, Scope::of(pid), signal, details, was_made);
  if (!was_made) co_return;
  files.on_signalled(pid);
  if (pid.matches(call.self.pid())) call.process.signals().deliver_at_once(call.thread, signal);
}

// The core knows no threads. So a signal for another process's first joins that process's queue with a mark,
// and one for a later thread is sent by that process's agent.
Task kill_thread(Syscall& call) {
  const int first = call.number() == SYS_tkill ? 0 : 1;
  int pid = call.int_arg(0);
  const int id = call.int_arg(first), signal = call.int_arg(first + 1);
  if (pid <= 0 || id <= 0 || !is_signal_or_probe(signal)) co_return call.fail(EINVAL);
  if (call.number() == SYS_tgkill && std::cmp_equal(pid, call.process.own_pid()))
    co_await count_own_question(call);
  if (call.is_answered()) co_return;
  Queued details;
  if (call.number() == SYS_rt_tgsigqueueinfo) {
    const auto queued = details_in(call, call.arg(3), id);
    if (!queued) co_return call.fail(queued.error());
    details = *queued;
    if (is_fault(details, signal) && std::cmp_equal(pid, call.process.own_pid()))
      co_return co_await queue_in_kernel(call, signal, call.arg(3));
  }

  const bool is_own = call.number() == SYS_tkill || std::cmp_equal(pid, call.process.own_pid());
  const Thread* thread = is_own ? call.process.find_thread(id) : nullptr;
  const bool is_for_all = signal == SIGKILL || signal == SIGSTOP || signal == SIGCONT;
  const bool is_later = std::cmp_greater(id, init_pid.number) && !is_cluster_pid(id);
  if (thread == nullptr && is_later && call.number() == SYS_tkill) {
    co_await find_owner_of_thread(call, id, pid);
    if (call.is_answered()) co_return;
  }
  if (thread == nullptr && pid != id) {
    if (!is_later || std::cmp_equal(pid, call.process.own_pid())) co_return call.fail(ESRCH);
    co_await signal_thread_of(call, pid, id,
                              call.process.signals().from(call.thread, is_for_all ? 0 : signal, details));
    if (call.result() < 0 || (call.result() == 0 && !is_for_all)) co_return;
    call.answer(0);
  }
  if (thread != nullptr && !is_for_all) {
    co_return call.answer(-call.process.signals().send_to(*thread, signal, details));
  }
  details.form.is_for_first_thread = !is_for_all;
  const Pid target = thread != nullptr ? call.self.pid() : Pid{static_cast<std::uint32_t>(pid)};
  bool was_made = false;
  co_await ask_to_kill(call, Scope::of(target), signal, details, was_made);
  if (was_made && thread != nullptr) call.process.signals().deliver_at_once(call.thread, signal);
}

Task give_way_to_signal(Syscall& call) {
  call.process.signals().end_turn_of(call.thread);
  call.process.wake_within(1ms);
  co_await call.changed();
  call.restart();
}

Task sigaction(Syscall& call) {
  if (take_report_of_trap(call)) co_return;
  const int signal = call.int_arg(0);
  const auto action = call.tracee.load<KernelSigaction>(call.arg(1));
  if (!action || !is_signal(signal) || call.arg(3) != sizeof(SignalMask)) co_return;
  const bool ignores = action->handler == ignoring_handler;
  const bool discards =
      ignores || (action->handler == default_handler && default_action(signal) == DefaultAction::ignore);
  // Linux would have delivered it already.
  if (discards && call.process.signals().has_unblocked(call.thread, signal))
    co_return co_await give_way_to_signal(call);
  co_await pace_timers(call, signal, discards);
  if (call.is_answered()) co_return;
  if (discards) call.process.signals().discard(signal);
  co_await follow_action(call, signal, action->handler);
  if (call.result() != 0) co_return;
  constexpr Address has_restorer = 0x04000000;  // SA_RESTORER, which the C library adds to every action.
  note_action(call, (action->flags & ~has_restorer) != 0);
  if (signal != SIGCHLD) co_return;
  call.process.set_child_handling({.ignored = ignores,
                                   .no_stop_signals = (action->flags & SA_NOCLDSTOP) != 0,
                                   .no_zombies = (action->flags & SA_NOCLDWAIT) != 0});
}

// We must see what is read from it, under any number.
Task signalfd(Syscall& call) {
  call.process.traits.uses_signalfd = true;
  co_await watch_first(call, every_descriptor());
}

// The next signal waits until the old mask is back, or it would look blocked.
Task sigreturn(Syscall& call) {
  call.process.signals().on_handler_returning(call.thread);
  if (call.was_asked()) {
    const OwnAnswers& own = call.process.traits.own_answers;
    if (!call.process.accounts.fast_timers.empty() || (own.has_signalled && !own.has_tried_restorer))
      co_return call.restart_trapped();
    call.thread.is_leaving_handler = true;
    co_return;
  }
  co_await ease_timers(call);
  if (call.is_answered()) co_return;
  divert_restorer(call);
  call.keep_registers();
  co_await call.run();
  if (call.may_be_withdrawn()) co_return;
  note_late_ticks(call);
  call.process.signals().on_handler_returned(call.thread);
}

}  // namespace vproc::native::calls

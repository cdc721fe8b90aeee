#include "native/move/thread_image.h"

#include <linux/futex.h>
#include <linux/rseq.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>

namespace vproc::native {
namespace {

constexpr std::uint16_t syscall_instruction = 0x050f;

// The kernel would do this when the thread next ran, but our calls run first and hide where it was.
void abort_restartable_sequence(const Tracee& tracee, Address area, Registers& registers) {
  const auto sequence =
      tracee.load<rseq_cs>(tracee.load<Address>(area + offsetof(rseq, rseq_cs)).value_or(0));
  if (sequence && registers.rip - sequence->start_ip < sequence->post_commit_offset)
    registers.rip = sequence->abort_ip;
}

}  // namespace

ThreadImage look_at(const Thread& thread) {
  const Tracee& tracee = thread.tracee;
  ThreadImage image{.id = thread.id,
                    .name = procfs::read(tracee.tid(), fmt::format("task/{}/comm", tracee.tid())),
                    .registers = {tracee.registers()},
                    .extended_state = tracee.extended_state(),
                    .blocked = tracee.blocked(),
                    .progress = thread.progress,
                    .wants_trap = thread.wants_trap,
                    .used = thread.before_moves,
                    .scheduling = Scheduling::of(tracee.tid()),
                    .niceness = getpriority(PRIO_PROCESS, tracee.tid())};
  if (image.name.ends_with('\n')) image.name.pop_back();
  syscall(SYS_get_robust_list, tracee.tid(), &image.robust_list.start, &image.robust_list.size);
  __ptrace_rseq_configuration area{};
  ptrace(PTRACE_GET_RSEQ_CONFIGURATION, tracee.tid(), sizeof area, &area);
  image.rseq = {area.rseq_abi_pointer, area.rseq_abi_size};
  image.rseq_signature = area.signature;
  if (image.rseq.start != 0) abort_restartable_sequence(tracee, image.rseq.start, image.registers.value);
  return image;
}

std::vector<Raw<siginfo_t>> pending_signals(const Tracee& tracee, bool of_process) {
  std::vector<Raw<siginfo_t>> pending;
  for (const siginfo_t& info : tracee.pending_signals(of_process)) {
    if (info.si_signo != SIGSTOP) pending.push_back({info});  // That is the fence's.
  }
  return pending;
}

void make_call_restartable(const Tracee& tracee, ThreadImage& image) {
  Registers& registers = image.registers.value;
  CallProgress& progress = image.progress;
  const bool is_about_to_restart = registers.result() == SYS_restart_syscall &&
                                   progress.restartable != Registers::no_call &&
                                   tracee.load<std::uint16_t>(registers.rip) == syscall_instruction;
  if (is_about_to_restart) {
    registers.rip += Registers::call_size;
  } else if (registers.call() < 0 || registers.result() != restart_where_left) {
    return;
  }
  const bool is_known = progress.restartables_arguments == std::pair(registers.arg(0), registers.arg(1));
  const long call = is_known ? progress.restartable : Registers::no_call;
  registers.set_call(call);
  registers.set_result(call == Registers::no_call ? -EINTR : restart_unless_handled);
  // We cannot know what is left of its timeout. But any such wait may end early, and its caller can.
  if (call == SYS_futex && (registers.int_arg(1) & FUTEX_CMD_MASK) == FUTEX_WAIT) registers.set_result(0);
  if (call == SYS_nanosleep || call == SYS_clock_nanosleep ||
      (call == SYS_poll && registers.int_arg(2) > 0)) {
    progress.resumes_before = registers.rip;
  }
}

}  // namespace vproc::native

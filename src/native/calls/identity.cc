// Calls that give or take an ID. A program never sees a real PID, and so can never name a process of the
// host.
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/msg.h>
#include <sys/shm.h>
#include <sys/syscall.h>

#include "base/wire.h"
#include "native/calls/calls.h"
#include "native/process/process.h"
#include "procview/real_proc.h"

namespace vproc::native::calls {
namespace {

// The real thread behind a thread of the caller's or a real program on this node, or else 0.
pid_t real_id(const Syscall& call, int id) {
  if (call.process.traits.is_in_pid_namespace) return id;
  if (const Thread* thread = call.process.find_thread(id)) return thread->tracee.tid();
  for (const auto& [self, process] : call.process.services().processes) {
    if (std::cmp_equal(self->pid().number, id) && process->is_running()) return process->real_pid();
  }
  return 0;
}

// For a process that our kernel cannot act on. Only the core can say that there is none.
Task fail_out_of_reach(Syscall& call, int pid) {
  if (pid < 0) co_return call.fail(ESRCH);
  if (pid != init_pid.number) co_await call.ask([&] { call.self.inspect(pid); });
  if (call.result() == 0) call.fail(EPERM);
}

// The right to signal depends on a process's user IDs and capabilities.
void note_rights(const Syscall& call) {
  call.process.traits.has_changed_user = true;
  call.self.set_user(procfs::user_ids(call.tracee.tid()));
}

// An agent has all the job's rights, so the caller must have them too.
bool has_jobs_rights(const Syscall& call) {
  const auto capabilities = [](pid_t tid) {
    return procfs::field(procfs::read(tid, "status"), "CapEff:", 16);
  };
  return !call.process.traits.has_changed_user &&
         capabilities(call.tracee.tid()) == capabilities(procfs::self);
}

Task ask_agents(Syscall& call, procview::Ask ask, std::optional<procview::Outcome>& outcome) {
  Adjustments& adjustments = call.process.services().adjustments;
  while (!adjustments.has_room()) {
    call.process.wake_within(1ms);
    co_await call.changed();
  }
  const auto reply = adjustments.start(std::move(ask), [&call] { call.self.wake(); });
  while (!*reply) co_await call.changed();
  outcome = (*reply)->outcome;
}

// With `group` 0, on the whole job. vsh alone has nobody to ask, and no other node.
Task adjust_many(Syscall& call, procview::Adjustment adjustment, std::uint32_t group,
                 std::optional<procview::Outcome>& outcome) {
  const Services& services = call.process.services();
  procview::Ask ask;
  ask.adjustment = adjustment;
  ask.group = group;
  if (services.agent.is_fenced()) co_return co_await ask_agents(call, ask, outcome);
  for (const auto& [self, process] : services.processes) {
    const bool is_member = group == 0 || self->pgid().number == group;
    const auto one =
        is_member ? services.adjustments.make_here(self->pid().number, adjustment) : std::nullopt;
    if (one && outcome) outcome->merge(*one);
    if (!outcome) outcome = one;
  }
}

// With no outcome, the job has no such real program.
Task adjust_one(Syscall& call, procview::Adjustment adjustment, int pid,
                std::optional<procview::Outcome>& outcome) {
  const Services& services = call.process.services();
  // What we have may be a copy whose move is yet to be given up, and the signal would be lost with it.
  if (adjustment.call != signal_thread || !services.agent.is_fenced())
    outcome = services.adjustments.make_here(pid, adjustment);
  procview::Ask ask;
  ask.pid = pid;
  ask.adjustment = adjustment;
  if (!outcome && services.agent.is_fenced()) co_await ask_agents(call, ask, outcome);
}

// An agent makes the call even for a process on this node, which might begin to move before the caller ran.
Task adjust(Syscall& call, const CallShape* shape, int pid) {
  procview::Adjustment adjustment;
  if (std::cmp_greater(pid, init_pid.number) && !is_cluster_pid(pid)) {
    adjustment.thread = pid;
    co_await find_owner_of_thread(call, pid, pid);
    if (call.is_answered()) co_return;
  }
  adjustment.call = call.number();
  for (int i = 0; i < std::ssize(adjustment.arguments); ++i) adjustment.arguments.at(i) = call.arg(i);
  if (shape->input >= 0 && call.arg(shape->input) != 0) {
    adjustment.input.resize(shape->size_in(adjustment));
    if (!call.tracee.read(call.arg(shape->input), adjustment.input)) co_return call.fail(EFAULT);
  }
  std::optional<procview::Outcome> outcome;
  co_await adjust_one(call, adjustment, pid, outcome);
  if (!outcome) co_return co_await fail_out_of_reach(call, pid);
  call.answer(outcome->result);
  if (shape->output < 0 || outcome->output.empty()) co_return;
  const std::string output = outcome->output.substr(0, shape->size_in(adjustment));
  if (!call.tracee.write(call.arg(shape->output), output)) call.fail(EFAULT);
}

Task parent_id(Syscall& call) {
  Vproc::CallResult found{.ppid = call.self.ppid().number};
  if (!call.self.is_sure_of_ppid()) co_await call.ask([&] { call.self.ask_for_ppid(); }, &found);
  call.answer(found.ppid);
}

// The ID of a CPU clock holds the complement of a PID or a thread's ID, above three bits of kind.
constexpr int clock_kind_bits = 3;
constexpr int clock_of_user_time = 1, clock_of_descriptor = 3, clock_of_thread = 4;

// A move starts the real clocks again.
Task run_on_cpu_clock(Syscall& call, const Process& process, const Thread& thread, std::uint32_t kind) {
  const Usage before = (kind & clock_of_thread) != 0 ? thread.before_moves : process.accounts.before_moves;
  co_await call.run();
  if (call.number() != SYS_clock_gettime || call.result() != 0) co_return;
  const timespec read = call.tracee.load<timespec>(call.arg(1)).value_or(timespec{});
  const bool is_user_time = kind % clock_of_thread == clock_of_user_time;
  const Duration total =
      read.tv_sec * 1s + read.tv_nsec * 1ns + (before.user_us + (is_user_time ? 0 : before.system_us)) * 1us;
  call.answer_with(call.arg(1), timespec{total / 1s, (total % 1s).count()});
}

}  // namespace

pid_t known_pid(const Syscall& call, pid_t real) {
  if (call.process.traits.is_in_pid_namespace) return real;
  for (const auto& [self, process] : call.process.services().processes) {
    if (process->is_running() && process->real_pid() == real && self->job().id == call.self.job().id)
      return static_cast<pid_t>(self->pid().number);
  }
  return 0;
}

Task find_known_pid(Syscall& call, pid_t& pid) {
  const pid_t real = std::exchange(pid, known_pid(call, pid));
  if (pid != 0 || real <= 0 || !call.process.services().agent.is_fenced()) co_return;
  procview::Adjustment question;
  question.call = who_has_real_pid;
  question.arguments[0] = real;
  question.input = procview::this_machine();
  std::optional<procview::Outcome> outcome;
  co_await adjust_many(call, question, 0, outcome);
  if (outcome) pid = static_cast<pid_t>(outcome->result);
}

Task find_lock_holder(Syscall& call, const std::string& path, int type, pid_t& pid) {
  procview::Adjustment question;
  question.call = who_has_lock;
  question.arguments = {static_cast<std::uint64_t>(type), call.self.pid().number};
  question.input = path.substr(path.size() - std::min(path.size(), procview::Adjustment::longest_input));
  std::optional<procview::Outcome> outcome;
  co_await adjust_many(call, question, 0, outcome);
  pid = outcome ? static_cast<pid_t>(outcome->result) : 0;
}

// A thread's ID is unique only in its process, so the job is asked twice: the second time for any other
// owner.
Task find_owner_of_thread(Syscall& call, std::uint32_t thread, int& pid) {
  procview::Adjustment question;
  question.call = who_has_thread;
  question.thread = thread;
  std::optional<procview::Outcome> owner, other;
  co_await adjust_many(call, question, 0, owner);
  if (!owner || owner->result <= 0)
    co_return call.answer(owner && owner->result < 0 ? owner->result : -ESRCH);
  question.arguments[0] = owner->result;
  co_await adjust_many(call, question, 0, other);
  if (other && other->result < 0) co_return call.answer(other->result);
  if (other && other->result > 0)
    co_return call.refuse(EPERM, "named a thread by an ID that threads of two of the job's processes have");
  pid = static_cast<int>(owner->result);
}

Task signal_thread_of(Syscall& call, int pid, std::uint32_t thread, SignalInfo info) {
  co_await call.ask(
      [&] { call.self.kill(Scope::of(Pid{static_cast<std::uint32_t>(pid)}), 0); });  // For the right.
  if (call.result() == -EINTR) co_return call.restart();
  if (call.result() != 0) co_return;
  procview::Adjustment order;
  order.call = signal_thread;
  order.thread = thread;
  order.input = encode(info);
  std::optional<procview::Outcome> outcome;
  co_await adjust_one(call, order, pid, outcome);
  if (outcome) co_return call.answer(outcome->result);
  Vproc::CallResult found;
  co_await call.ask([&] { call.self.inspect(pid); }, &found);
  if (!found.error) call.fail(found.is_zombie ? ESRCH : EPERM);
}

Task semaphores_last_pid(Syscall& call) {
  co_await call.run();
  if (call.result() <= 0) co_return;
  auto pid = static_cast<pid_t>(call.result());
  co_await find_known_pid(call, pid);
  call.answer(pid);
}

Task status_of_ipc(Syscall& call) {
  co_await call.run();
  if (call.result() < 0) co_return;
  using Places = std::array<std::size_t, 2>;
  const Places places = call.number() == SYS_shmctl
                            ? Places{offsetof(shmid_ds, shm_cpid), offsetof(shmid_ds, shm_lpid)}
                            : Places{offsetof(msqid_ds, msg_lspid), offsetof(msqid_ds, msg_lrpid)};
  for (const std::size_t place : places) {
    pid_t pid = call.tracee.load<pid_t>(call.arg(2) + place).value_or(0);
    co_await find_known_pid(call, pid);
    if (pid < 0) co_return call.answer(pid);
    call.tracee.store(call.arg(2) + place, pid);
  }
}

Task own_id(Syscall& call) {
  if (call.number() == SYS_getpid || call.number() == SYS_gettid) co_await count_own_question(call);
  if (call.is_answered()) co_return;
  switch (call.number()) {
    case SYS_getpid: co_return call.answer(call.process.own_pid());
    case SYS_getppid: co_return co_await parent_id(call);
    case SYS_getpgrp: co_return call.answer(call.self.pgid().number);
    default: co_return call.answer(call.thread.id);
  }
}

Task set_tid_address(Syscall& call) {
  const Process& process = call.process;
  if (process.threads().size() == 1 && !process.lineage.shares_state && !process.lineage.loan &&
      !process.traits.has_own_filter) {
    call.thread.word_to_clear = call.arg(0);
  } else {
    if (call.was_asked()) co_return call.restart_trapped();
    call.thread.word_to_clear.reset();
    call.rewrite(RemoteCall::to(SYS_set_tid_address, call.arg(0)));
    co_await call.run();
  }
  call.answer(call.thread.id);
}

Task group_or_session_of(Syscall& call) {
  const int pid = call.int_arg(0);
  if (pid < 0) co_return call.fail(ESRCH);
  if (pid == init_pid.number) co_return call.answer(pid);
  Vproc::CallResult found{.pgid = call.self.pgid().number, .sid = call.self.sid().number};
  if (pid != 0 && call.process.find_thread(pid) == nullptr)
    co_await call.ask([&] { call.self.inspect(pid); }, &found);
  if (!found.error) call.answer(call.number() == SYS_getsid ? found.sid : found.pgid);
}

Task setpgid(Syscall& call) {
  if (call.int_arg(0) < 0 || call.int_arg(1) < 0) co_return call.fail(call.int_arg(1) < 0 ? EINVAL : ESRCH);
  Vproc::CallResult reply;
  const bool is_first_of_namespace = call.process.traits.is_in_pid_namespace;  // And names itself.
  const int pid = is_first_of_namespace ? 0 : call.int_arg(0),
            group = is_first_of_namespace ? 0 : call.int_arg(1);
  co_await call.ask([&] { call.self.setpgid(pid, group); }, &reply);
  if (reply.error == Error::refused) call.fail(EACCES);
}

Task setsid(Syscall& call) {
  co_await prepare_for_session(call);
  if (call.result() == restart_always) co_return;
  co_await call.ask([&] { call.self.setsid(); });
  if (call.result() == 0) call.answer(call.process.threads().front()->id);
}

Task set_user(Syscall& call) {
  co_await call.run();
  if (call.result() != 0) co_return;
  // posix_spawn may set the IDs that the process has already, as it does for make.
  const UserIds ids = procfs::user_ids(call.tracee.tid());
  const Uid jobs = call.self.job().uid;
  if (ids.real != jobs || ids.effective != jobs || ids.saved != jobs || !has_jobs_rights(call))
    note_rights(call);
}

Task set_capabilities(Syscall& call) {
  co_await with_capability_header(call);
  if (call.self.job().uid != root_uid) co_return;
  if (!call.is_answered()) co_await call.run();
  if (call.result() == 0) note_rights(call);
}

Task with_pid(Syscall& call, int index) {
  const int pid = call.int_arg(index);
  if (pid <= 0 || call.process.traits.is_in_pid_namespace) co_return;  // There is nothing to translate.
  const CallShape* shape = CallShape::of(call.number());
  if (shape != nullptr && call.process.find_thread(pid) == nullptr &&
      call.process.services().agent.is_fenced() && has_jobs_rights(call))
    co_return co_await adjust(call, shape, pid);
  const pid_t real = real_id(call, pid);
  if (real == 0) co_return co_await fail_out_of_reach(call, pid);
  call.rewritten.set_arg(index, real);
  co_await call.run();
}

// The real group and the real user reach beyond the job, so the call is made on each member. The user's
// processes are those of the job.
Task with_kind_and_pid(Syscall& call, int process_kind) {
  const int kind = call.int_arg(0) - process_kind;
  if (kind == 0) co_return co_await with_pid(call, 1);
  if (kind != 1 && kind != 2) co_return;
  const auto named = static_cast<std::uint32_t>(call.int_arg(1));
  if (kind == 2 && named != 0 && Uid{named} != call.self.job().uid) co_return call.fail(EPERM);
  const bool changes = call.number() == SYS_setpriority || call.number() == SYS_ioprio_set;
  if (changes && !has_jobs_rights(call)) co_return call.fail(EPERM);
  if (call.number() == SYS_ioprio_get) co_return call.fail(EPERM);  // Results of this one do not merge.
  procview::Adjustment adjustment;
  adjustment.call = call.number();
  adjustment.arguments = {static_cast<std::uint64_t>(process_kind), 0, call.arg(2), 0};
  adjustment.is_for_every_thread = changes;
  const std::uint32_t group = kind == 2 ? 0 : named != 0 ? named : call.self.pgid().number;
  std::optional<procview::Outcome> outcome;
  co_await adjust_many(call, adjustment, group, outcome);
  if (outcome) co_return call.answer(outcome->result);
  co_await call.ask([&] { call.self.kill(Scope::of(Pgid{group}), 0); });  // It may be another job's.
  if (call.result() == 0) call.fail(EPERM);
}

Task with_capability_header(Syscall& call) {
  auto header = call.tracee.load<__user_cap_header_struct>(call.arg(0));
  if (!header || header->pid <= 0) co_return;
  const int pid = header->pid;
  if ((header->pid = real_id(call, pid)) == 0) co_return co_await fail_out_of_reach(call, pid);
  call.rewritten.set_arg(0, call.stash(*header));
  co_await call.run();
  // The kernel answers a version that it does not know with its own.
  const auto version = call.tracee.load<std::uint32_t>(call.rewritten.arg(0));
  if (version && version != header->version) call.tracee.store(call.arg(0), *version);
}

// A PID does not fit in a clock's ID, so only what fits of it can be compared.
Task with_cpu_clock(Syscall& call) {
  if (call.process.traits.is_in_pid_namespace) co_return;
  const auto clock = static_cast<std::uint32_t>(call.int_arg(0));
  const std::uint32_t kind = clock % (1U << clock_kind_bits);
  const auto clock_of = [&](std::uint32_t id) { return ~id << clock_kind_bits | kind; };
  if (clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID)
    co_return co_await run_on_cpu_clock(call, call.process, call.thread,
                                        clock == CLOCK_THREAD_CPUTIME_ID ? clock_of_thread : 0);
  if (clock < fixed_clocks || kind == clock_of_descriptor) co_return;
  if (clock == clock_of(0)) co_return co_await run_on_cpu_clock(call, call.process, call.thread, kind);
  for (const auto& thread : call.process.threads()) {
    if (clock != clock_of(thread->id)) continue;
    call.rewritten.set_arg(0, clock_of(thread->tracee.tid()));
    co_return co_await run_on_cpu_clock(call, call.process, *thread, kind);
  }
  for (const auto& [self, process] : call.process.services().processes) {
    if (clock != clock_of(self->pid().number) || !process->is_running()) continue;
    call.rewritten.set_arg(0, clock_of(process->real_pid()));
    co_return co_await run_on_cpu_clock(call, *process, *process->threads().front(), kind);
  }
  const bool may_be_elsewhere = (kind & clock_of_thread) == 0 && call.process.services().agent.is_fenced();
  constexpr std::uint32_t pids_in_clock = 1U << (32 - clock_kind_bits);
  for (std::uint32_t pid = ~clock >> clock_kind_bits; may_be_elsewhere && pid <= highest_pid;
       pid += pids_in_clock) {
    if (!is_cluster_pid(pid)) continue;
    co_await adjust(call, CallShape::of(call.number()), static_cast<int>(pid));
    if (call.result() != -ESRCH) co_return;
  }
  call.fail(EINVAL);
}

// SIGIO may go only to the caller.
Task owner_of_file(Syscall& call) {
  const int command = call.int_arg(1);
  if (command == F_GETOWN || command == F_GETOWN_EX) {
    co_await call.run();
    auto owner = command == F_GETOWN ? std::nullopt : call.tracee.load<f_owner_ex>(call.arg(2));
    for (const auto& thread : call.process.threads()) {
      if (call.result() == thread->tracee.tid()) co_return call.answer(thread->id);
      if (call.result() != 0 || !owner || owner->pid != thread->tracee.tid()) continue;
      co_return call.answer_with(call.arg(2), f_owner_ex{owner->type, static_cast<pid_t>(thread->id)});
    }
    co_return;
  }
  constexpr std::string_view why = "it has asked for SIGIO, or another signal, from a descriptor";
  if (command == F_SETSIG || command == F_NOTIFY) co_return co_await pin(call, PinScope::process, why);
  auto owner = command == F_SETOWN ? f_owner_ex{F_OWNER_PID, call.int_arg(2)}
                                   : call.tracee.load<f_owner_ex>(call.arg(2));
  if (!owner || owner->pid == 0) co_return;
  const Thread* thread = call.process.find_thread(owner->pid);
  if (thread == nullptr || owner->type == F_OWNER_PGRP) co_return call.fail(EPERM);
  owner->pid = thread->tracee.tid();
  call.rewritten.set_arg(1, F_SETOWN_EX);
  call.rewritten.set_arg(2, call.stash(*owner));
  co_await pin(call, PinScope::process, why);
}

}  // namespace vproc::native::calls

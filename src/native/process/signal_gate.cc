#include "native/process/signal_gate.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/hindrance.h"
#include "native/process/process.h"

namespace vproc::native {
namespace {

// Above a child's status and the true si_code, which have a byte of si_errno each.
constexpr int packed_mark = 0x7670;
constexpr SignalMask stop_signals = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);
constexpr SignalMask core_signals = bit_of(SIGQUIT) | bit_of(SIGILL) | bit_of(SIGTRAP) | bit_of(SIGABRT) |
                                    bit_of(SIGBUS) | bit_of(SIGFPE) | bit_of(SIGSEGV) | bit_of(SIGXCPU) |
                                    bit_of(SIGXFSZ) | bit_of(SIGSYS);

constexpr Duration longest_turn = 10ms;  // Of processor time.
// A virtual machine's stall can be charged to the thread that it stopped, all at once. So one look counts
// for no more than this, and a handler's turn ends only when it has been seen at work three times.
constexpr Duration most_used_between_looks = 4ms;
// A handler may sleep in a harmless call, leave by longjmp, or wait for the signal that it masks.
constexpr Duration longest_wait = 1s, wait_of_fatal_signal = 100ms;
constexpr Duration longest_poll = 100ms;
// A write that waits for a slow reader looks like one behind a broken link. The first of these outlasts a
// link between nodes, and the second a client's.
constexpr Duration wait_of_order_to_end = 10s, longest_write = 120s;
constexpr SignalMask orders_to_end = bit_of(SIGTERM) | bit_of(SIGHUP) | bit_of(SIGQUIT);

Duration processor_time(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

// Other threads may be running while the handler's own starves.
Duration time_used_for(const Process& process, const SignalGate::State& state) {
  const Thread* thread = state.depth != 0 ? process.find_thread(state.thread) : nullptr;
  if (thread == nullptr || process.threads().size() == 1) return processor_time(process.real_pid());
  const std::string name = fmt::format("task/{}/schedstat", thread->tracee.tid());
  return Duration(procfs::field(procfs::read(process.real_pid(), name), ""));
}

// The signals whose present handlers may never run once the call has been made.
SignalMask signals_at_stake(const Process& process, const Tracee& tracee, const Registers& call) {
  switch (call.call()) {
    case SYS_exit:
    case SYS_exit_group:
    case SYS_execve:
    case SYS_execveat:
    case SYS_tkill: return ~SignalMask{0};
    case SYS_kill:
    case SYS_tgkill: {
      const bool may_be_own = call.int_arg(0) <= 0 || std::cmp_equal(call.int_arg(0), process.own_pid());
      return may_be_own ? ~SignalMask{0} : 0;
    }
    case SYS_rt_sigaction: {
      const bool resets =
          is_signal(call.int_arg(0)) && tracee.load<Address>(call.arg(1)) == Address{0};  // SIG_DFL
      return resets ? bit_of(call.int_arg(0)) : 0;
    }
    default: return 0;
  }
}

bool has_fatal(SignalMask signals, const procfs::ThreadStatus& status) {
  signals &= ~(status.blocked | status.caught | status.ignored);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((signals & bit_of(signal)) != 0 && default_action(signal) == DefaultAction::terminate) return true;
  }
  return false;
}

// Those of the core's signals that would have an effect now.
SignalMask effective_signals(const Process& process, const procfs::ThreadStatus& status) {
  SignalMask signals = process.self().pending() & ~status.blocked;
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (is_ignored(signal, status)) signals &= ~bit_of(signal);
  }
  return signals;
}

// Whether the handler's delay, which has lasted for `age`, is no reason to let later signals pass it. Ctrl-C
// waits for no link or file server, and nor does a signal that will end or stop the program by default.
bool is_excused(const Process& process, const Thread& handler, const procfs::ThreadStatus& status,
                Duration age) {
  const SignalMask due = effective_signals(process, status);
  if ((due & (~status.caught | bit_of(SIGINT))) != 0) return false;
  if ((due & orders_to_end) != 0 && age >= wait_of_order_to_end) return false;
  const Hindrance hindrance = hindrance_of(process, handler, status);
  return hindrance == Hindrance::held || (hindrance == Hindrance::writing && age < longest_write);
}

// A handler that masks every waiting signal can learn of one only by looking for it. One that masks no more
// than its own keeps no other back, and may have left by longjmp.
bool masks_all(const Process& process, const procfs::ThreadStatus& status, SignalMask outer_mask) {
  return std::popcount(status.blocked & ~outer_mask) > 1 && !process.traits.uses_signalfd &&
         effective_signals(process, status) == 0;
}

bool looks_for_signals(const Registers& call) {
  return call.call() == SYS_rt_sigpending || call.call() == SYS_rt_sigtimedwait;
}

// They travel as the signal's value, which is all that a signalfd passes on.
struct ChildTimes {
  std::uint32_t user_ticks, system_ticks;
};

bool is_packed(const siginfo_t& info) {
  return info.si_code == SI_QUEUE && info.si_errno >> 16 == packed_mark;
}

int code_of(const SignalInfo& info) { return info.form.is_for_first_thread ? SI_TKILL : SI_USER; }

bool has_value(int code) { return code < 0 && code != SI_TKILL; }

// So the kernel gives a signal whose details it could not queue, since its user had too many pending.
bool is_bare(const siginfo_t& info) { return info.si_code == SI_USER && info.si_pid == 0; }

Status status_in(const siginfo_t& of_child) {
  switch (of_child.si_code) {
    case CLD_EXITED: return Status::exited(of_child.si_status);
    case CLD_STOPPED: return Status::stopped(of_child.si_status);
    case CLD_CONTINUED: return Status::continued();
    case CLD_DUMPED: return {Status::Kind::dumped_core, static_cast<std::uint8_t>(of_child.si_status)};
    default: return Status::killed(of_child.si_status);
  }
}

// The fence uses tgkill. That looks like kill, with no sender, if the user's queue of signals is full.
bool may_be_fences(const siginfo_t& info, const Process& process) {
  return info.si_pid == 0 || (info.si_code == SI_TKILL && !process.traits.is_in_pid_namespace);
}

}  // namespace

bool is_harmless(const Process& process, const Tracee& tracee, const Registers& call) {
  // What a handler needs to log its signal, or to pass it on.
  constexpr std::array always{SYS_rt_sigreturn,
                              SYS_rt_sigprocmask,
                              SYS_sigaltstack,
                              SYS_write,
                              SYS_writev,
                              SYS_pwrite64,
                              SYS_sendto,
                              SYS_sendmsg,
                              SYS_fstat,
                              SYS_lseek,
                              SYS_close,
                              SYS_getpid,
                              SYS_gettid,
                              SYS_getuid,
                              SYS_clock_gettime,
                              SYS_brk,
                              SYS_getrandom,
                              SYS_rt_sigqueueinfo,
                              SYS_rt_tgsigqueueinfo};
  switch (call.call()) {
    case SYS_kill:
    case SYS_tgkill:
    case SYS_rt_sigaction: return (signals_at_stake(process, tracee, call) & process.self().pending()) == 0;
    case SYS_futex: return (call.int_arg(1) & FUTEX_CMD_MASK) == FUTEX_WAKE;
    case SYS_openat: return (call.int_arg(2) & O_ACCMODE) == O_WRONLY;
    case SYS_newfstatat: return (call.int_arg(3) & AT_EMPTY_PATH) != 0;
    default: return std::ranges::count(always, call.call()) != 0;
  }
}

bool is_ignored(int signal, const procfs::ThreadStatus& status) {
  return (status.ignored & bit_of(signal)) != 0 ||
         ((status.caught & bit_of(signal)) == 0 && default_action(signal) == DefaultAction::ignore);
}

std::pair<int, int> describe_child(Status status) {
  switch (status.kind) {
    case Status::Kind::timed_out:
    case Status::Kind::exited: return {CLD_EXITED, status.code};
    case Status::Kind::stopped: return {CLD_STOPPED, status.code};
    case Status::Kind::continued: return {CLD_CONTINUED, status.code};
    case Status::Kind::dumped_core: return {CLD_DUMPED, status.code};
    default: return {CLD_KILLED, status.code};
  }
}

siginfo_t pack_signal(const SignalInfo& info, int code) {
  siginfo_t packed{};
  packed.si_signo = info.signal;
  packed.si_code = SI_QUEUE;
  packed.si_pid = static_cast<pid_t>(info.sender);
  packed.si_uid = static_cast<uid_t>(info.uid);
  int status = 0;
  if (info.child) {
    std::tie(code, status) = describe_child(*info.child);
    packed.si_value = std::bit_cast<sigval>(ChildTimes{info.user_ticks, info.system_ticks});
  } else if (info.value) {
    code = info.form.code < 0 ? info.form.code : int{SI_QUEUE};
    packed.si_value = std::bit_cast<sigval>(*info.value);
  }
  packed.si_errno = packed_mark << 16 | status << 8 | static_cast<std::uint8_t>(code);
  return packed;
}

void SignalGate::take_over() {
  Vproc& self = process_.self();
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (signal == SIGKILL || signal == SIGSTOP) continue;
    // The core needs to know of this one, as Ctrl-C then sends SIGTERM.
    if (signal == SIGINT && self.disposition(signal) == Disposition::ignored_in_background) continue;
    self.set_disposition(signal, Disposition::caught);
  }
  self.set_blocked(0);
}

// A thread on its way back into a call has a mask that is not its own.
bool SignalGate::is_shut() const {
  return forks_under_way > 0 || process_.is_held_back() ||
         std::ranges::any_of(process_.threads(), &Thread::is_wound_back);
}

// A child that stopped before its exec would keep its parent in vfork, where that cannot stop, and so Ctrl-Z
// would bring no prompt. Linux has the same race, but a far shorter gap.
bool SignalGate::keeps_stop_for_exec() const {
  return process_.lineage.loan && process_.self().pending() == bit_of(SIGTSTP) &&
         !process_.is_stuck_before_exec();
}

void SignalGate::deliver() {
  Vproc& self = process_.self();
  while (self.pending() != 0 && !is_shut()) {
    if (keeps_stop_for_exec()) return process_.wake_within(longest_poll);
    const procfs::ThreadStatus status = read_status();
    if (!status.has_memory) return;  // It has exited, and we are about to hear with which status.
    const std::optional<SignalInfo> next = must_wait(status) ? std::nullopt : take_next(status);
    if (!next) {
      discard_ignored(status);
      const Thread* handler = process_.find_thread(state_.thread);
      if (handler != nullptr && handler->is_leaving_handler && !handler->is_caught()) handler->hold();
      const Duration waited = process_.services().timers.now() - since_;
      return process_.wake_within(std::clamp<Duration>(waited / 2, 1ms, longest_poll));
    }
    if (next->form.is_for_first_thread && process_.threads().size() > 1) {
      send_to(*process_.threads().front(), *next);
      continue;
    }
    if (is_surely_fatal(next->signal, status)) return process_.kill_by(next->signal);
    send(*next, status);
  }
}

std::optional<SignalInfo> SignalGate::take_next(const procfs::ThreadStatus& status) {
  RemoteVproc& self = process_.self();
  // A signal waits while one of its number is pending, lest they merge. SIGCHLDs may, as in Linux.
  SignalMask wanted = ~status.pending_for_process | bit_of(SIGCHLD);
  if (sigcont_ && is_fence_unreported()) wanted &= ~bit_of(SIGCONT);
  const Thread* handler = state_.depth != 0 ? process_.find_thread(state_.thread) : nullptr;
  const SignalMask masked =
      handler != nullptr ? status_of(*handler, status).blocked & ~state_.outer_mask & ~bit_of(SIGCHLD) : 0;
  state_.is_next_masked = false;
  // The handler is about to fork or get news, which a program that has been killed must not do.
  if ((self.pending() & masked) == 0 || has_fatal(self.pending(), status)) return self.take_signal_in(wanted);
  const std::optional<SignalInfo> first = self.take_first_signal_if_in(wanted & ~masked);
  state_.is_next_masked = !first;
  return first;
}

bool SignalGate::could_be_noticed(int signal) const {
  if ((process_.self().pending() & bit_of(signal)) != 0) return false;  // It waits behind another.
  if (signal == SIGINT && process_.traits.background_shell.is_dash()) return true;
  // This one is likely to end the program, so /proc is read only once, when its threads have been caught.
  if (default_action(signal) == DefaultAction::terminate && (maybe_ignored & bit_of(signal)) == 0)
    return true;
  const procfs::ThreadStatus status = read_status();
  if ((status.blocked & bit_of(signal)) == 0) return !is_ignored(signal, status);
  return (status.pending_for_process & bit_of(signal)) == 0;
}

bool SignalGate::is_due(const Thread& thread) const {
  if (process_.self().pending() == 0 || state_.is_next_masked) return false;
  const SignalMask unblocked = process_.self().pending() & ~thread.tracee.blocked();
  if (unblocked == 0 || state_.turn == 0) return unblocked != 0;
  const procfs::ThreadStatus status = read_status();
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((unblocked & bit_of(signal)) != 0 && !is_ignored(signal, status)) return true;
  }
  return false;
}

// The thread may only have asked, and then ptrace cannot read its mask.
bool SignalGate::has_unblocked(const Thread& thread, int signal) const {
  const SignalMask in_core = process_.self().pending() & bit_of(signal);
  if (in_core == 0 && state_.sent != signal) return false;
  const procfs::ThreadStatus status = procfs::status(thread.tracee.tid());
  return ((in_core | status.pending_for_process) & ~status.blocked & bit_of(signal)) != 0;
}

bool SignalGate::keeps_back() const {
  return process_.self().pending() != 0 && (state_.sent != 0 || state_.turn != 0 || state_.is_next_masked);
}

void SignalGate::end_turn_of(const Thread& thread) {
  if (state_.thread == thread.id) state_.turn = 0;
}

void SignalGate::forget_handlers() {
  state_.depth = state_.turn = 0;
  state_.is_returning = state_.is_next_masked = false;
}

// The thread may only have asked, and then ptrace cannot read its mask.
bool SignalGate::comes_before(const Thread& thread, const Registers& call) {
  if (!keeps_back() || is_harmless(process_, thread.tracee, call)) return false;
  end_turn_of(thread);
  const SignalMask at_stake = signals_at_stake(process_, thread.tracee, call) & process_.self().pending();
  const bool has_looked_enough = looks_for_signals(call) && waited_ >= longest_wait;
  if (state_.is_next_masked && at_stake == 0 && !has_looked_enough) return false;  // The wait for it goes on.
  if (state_.is_next_masked) forget_handlers();
  deliver();
  if (state_.sent != 0 || (state_.turn != 0 && process_.self().pending() != 0)) return true;
  if (at_stake == 0) return false;
  const procfs::ThreadStatus status = procfs::status(thread.tracee.tid());
  return (at_stake & process_.self().pending() & status.caught & ~status.blocked) != 0;
}

void SignalGate::deliver_at_once(const Thread& sender, int signal) {
  Vproc& self = process_.self();
  if (signal == 0 || (self.pending() & bit_of(signal)) == 0) return;
  const procfs::ThreadStatus status = read_status();
  // One that another thread will take waits for its turn.
  if ((sender.tracee.blocked() & ~status.blocked & bit_of(signal)) != 0) return;
  if (const auto info = self.take_signal_in(bit_of(signal) & ~status.pending_for_process))
    send(*info, status);
}

// `blocked` is what no thread could take now.
procfs::ThreadStatus SignalGate::read_status() const {
  procfs::ThreadStatus status;
  SignalMask blocked = ~SignalMask{0}, awaited = 0;
  bool has_memory = false;
  for (const auto& thread : process_.threads()) {
    const procfs::ThreadStatus own = procfs::status(thread->tracee.tid());
    if (own.state == 'Z' || own.state == 'X') continue;
    status = own;
    has_memory |= own.has_memory;
    blocked &= own.blocked;
    awaited |= thread->awaited_signals;
  }
  status.blocked = blocked;
  status.has_memory = has_memory;
  status.caught |= awaited;
  status.ignored &= ~awaited;
  return status;
}

// A signal that is sent before the last one's handler has begun nests inside it, and so overtakes it. Hence
// we are patient only for as long as the program could have got on: not while it starved or was hindered, or
// we were paused.
Duration SignalGate::count_wait(const procfs::ThreadStatus& status) {
  const Instant now = process_.services().timers.now();
  const Duration step = std::min(now - std::exchange(looked_at_, now), 2 * longest_poll);
  const Duration used = time_used_for(process_, state_);
  used_before_turn_ += std::max<Duration>(used - processor_used_ - most_used_between_looks, {});
  if (std::exchange(processor_used_, used) == used) {
    const Thread* handler = state_.depth != 0 ? process_.find_thread(state_.thread) : nullptr;
    // A thread that has its old mask again may have left the handler by a jump.
    const bool is_in_handler = handler != nullptr && (status.blocked & ~state_.outer_mask) != 0;
    if (status.state == 'R' || (is_in_handler && is_excused(process_, *handler, status, now - since_)))
      return waited_;
  }
  return waited_ += step;
}

procfs::ThreadStatus SignalGate::status_of(const Thread& thread, const procfs::ThreadStatus& of_all) const {
  return process_.threads().size() > 1 ? procfs::status(thread.tracee.tid()) : of_all;
}

void SignalGate::restart_wait() {
  since_ = looked_at_ = process_.services().timers.now();
  waited_ = {};
}

bool SignalGate::must_wait(const procfs::ThreadStatus& status) {
  if (state_.sent == 0 && state_.depth == 0) return false;
  const Thread* handler = state_.depth != 0 ? process_.find_thread(state_.thread) : nullptr;
  const Duration age = count_wait(handler != nullptr ? status_of(*handler, status) : status);
  if (state_.sent != 0) {
    const bool pending = (status.pending_for_process & bit_of(state_.sent)) != 0;
    const bool blocked = (status.blocked & bit_of(state_.sent)) != 0;
    // It stops being pending a moment before we hear of its delivery.
    if (!blocked && pending) waited_ = {};
    if (!blocked && (pending || age < longest_wait)) return true;
    state_.sent = 0;
  }
  const bool is_late = age >= longest_wait;
  if (handler == nullptr || (is_late && !masks_all(process_, status, state_.outer_mask))) forget_handlers();
  const bool is_fatal_due = age >= wait_of_fatal_signal && has_fatal(process_.self().pending(), status);
  if (is_late || is_fatal_due || processor_used_ - used_before_turn_ >= longest_turn) state_.turn = 0;
  return state_.turn != 0;
}

// What /proc said still holds only if no thread can run the program's code without our leave.
bool SignalGate::is_surely_fatal(int signal, const procfs::ThreadStatus& status) const {
  return default_action(signal) == DefaultAction::terminate && !process_.traits.is_in_pid_namespace &&
         ((status.blocked | status.ignored | status.caught | core_signals) & bit_of(signal)) == 0 &&
         std::ranges::all_of(process_.threads(), &Thread::is_caught) &&
         std::ranges::none_of(process_.threads(), &Thread::may_change_mask);
}

SignalMask SignalGate::fatal_signals() const {
  const procfs::ThreadStatus status = read_status();
  SignalMask fatal = 0;
  for (int signal = 1; signal <= max_signal && status.has_memory; ++signal) {
    if (is_surely_fatal(signal, status)) fatal |= bit_of(signal);
  }
  return fatal;
}

void SignalGate::note_taken_from_core(const SignalInfo& info) const {
  process_.accounts.has_unseen_interrupt |= info.is_interrupt && info.signal == SIGINT;
}

// Ctrl-C follows no write of the job's, and so waits for no file server.
void SignalGate::catch_up_for(const SignalInfo& info) const {
  if (!info.is_interrupt && info.sender != process_.self().pid().number) process_.open_files.catch_up();
}

void SignalGate::send(const SignalInfo& info, const procfs::ThreadStatus& status) {
  if (info.child && process_.traits.is_in_pid_namespace) return;  // It has the kernel's own.
  note_taken_from_core(info);
  const SignalMask bit = bit_of(info.signal);
  if (info.signal == SIGCONT || (stop_signals & bit) != 0) are_stops_undone_ = info.signal == SIGCONT;
  if (info.signal == SIGCONT && process_.outside_stop.absorb_sigcont_of_core()) return;
  const bool blocked = (status.blocked & bit) != 0;
  const bool ignored = is_ignored(info.signal, status);
  const auto awaits_stop = [](const auto& thread) {
    const procfs::ThreadStatus own = procfs::status(thread->tracee.tid());
    return ((own.pending_for_process | own.pending_for_thread) & stop_signals) != 0 ||
           thread->tracee.is_really_stopped();
  };
  const bool cancels_a_stop = info.signal == SIGCONT && std::ranges::any_of(process_.threads(), awaits_stop);
  // The kernel would wake a tracee even for this.
  if (ignored && !blocked && !cancels_a_stop) return note_ignored(info.signal);
  if ((status.caught & bit) != 0) catch_up_for(info);
  const siginfo_t packed = pack_signal(info, code_of(info));
  queue_in_kernel(packed);
  forget_details(info.signal);
  state_.given.push_back(info);
  if (info.signal == SIGCONT) sigcont_ = packed;
  if ((stop_signals & bit) != 0) sigcont_.reset();
  if (!blocked) state_.sent = info.signal;
  restart_wait();
}

// Over the user's limit on queued signals, it can still go without its details, which we put back.
void SignalGate::queue_in_kernel(const siginfo_t& info) const {
  if (syscall(SYS_rt_sigqueueinfo, process_.real_pid(), info.si_signo, &info) != 0)
    kill(process_.real_pid(), info.si_signo);
}

// A thread takes a signal and stops in one step, so it cannot be missed between the two looks.
bool SignalGate::is_fence_unreported(const Thread* but) const {
  return std::ranges::any_of(process_.threads(), [but](const auto& thread) {
    if (thread.get() == but) return false;
    const procfs::ThreadStatus status = procfs::status(thread->tracee.tid());
    if (status.state == 'Z' || status.state == 'X') return false;
    return (status.pending_for_thread & bit_of(SIGSTOP)) != 0 ||
           thread->tracee.signal_info().si_signo == SIGSTOP;
  });
}

// A thread that took the SIGCONT before the fence came reports that before its SIGSTOP. So only the last
// SIGSTOP proves that none did.
void SignalGate::restore_sigcont(const Thread& stopped) {
  if (!sigcont_ || is_fence_unreported(&stopped)) return;
  const procfs::ThreadStatus status = procfs::status(stopped.tracee.tid());
  constexpr SignalMask in_its_place = stop_signals | bit_of(SIGSTOP) | bit_of(SIGCONT);
  if ((status.pending_for_process & in_its_place) == 0) queue_in_kernel(*sigcont_);
}

SignalInfo SignalGate::from(const Thread& sender, int signal, const Queued& queued) const {
  const Vproc& self = process_.self();
  const Uid user =
      process_.traits.has_changed_user ? procfs::user_ids(sender.tracee.tid()).real : self.job().uid;
  return {.signal = static_cast<std::uint8_t>(signal),
          .sender = self.pid().number,
          .uid = user,
          .value = queued.value,
          .form = queued.form};
}

SignalInfo SignalGate::describe(siginfo_t pending) const {
  SignalInfo info{.signal = static_cast<std::uint8_t>(pending.si_signo), .uid = process_.self().job().uid};
  restore_details(pending);
  if (!is_packed(pending)) return info;
  unpack(pending);
  info.sender = pending.si_pid;
  info.uid = Uid{pending.si_uid};
  if (has_value(pending.si_code)) {
    info.value = std::bit_cast<std::uint64_t>(pending.si_value);
    info.form.code = static_cast<std::int8_t>(pending.si_code);
  }
  if (pending.si_code <= 0) return info;
  info.child = status_in(pending);
  info.user_ticks = pending.si_utime;
  info.system_ticks = pending.si_stime;
  return info;
}

int SignalGate::send_to(const Thread& thread, int signal, const Queued& queued) {
  return send_to(thread, from(thread, signal, queued));
}

int SignalGate::send_to(const Thread& thread, const SignalInfo& info) {
  if (info.signal != 0 && (stop_signals & bit_of(info.signal)) != 0) {
    are_stops_undone_ = false;
    sigcont_.reset();
  }
  catch_up_for(info);
  siginfo_t packed = pack_signal(info, SI_TKILL);
  return syscall(SYS_rt_tgsigqueueinfo, process_.real_pid(), thread.tracee.tid(), info.signal, &packed) == 0
             ? 0
             : errno;
}

SignalGate::Fate SignalGate::on_delivery(Thread& thread, int signal) {
  siginfo_t info = thread.tracee.signal_info();
  take_details(info);
  if (signal == SIGSTOP && may_be_fences(info, process_)) {
    // Anybody may have continued this agent, so the thread stays stopped until the daemon answers, which it
    // does only while it has a lease.
    process_.self().confirm_handling();
    restore_sigcont(thread);
    return Fate::dropped;
  }
  if (signal == SIGCONT || default_action(signal) == DefaultAction::stop) sigcont_.reset();
  // Whoever has stopped it by a real PID will continue it so, which only the kernel can see.
  if (signal == SIGSTOP) return Fate::left_to_kernel;
  // From the terminal that we share with an embedded node, which passes it on to the job itself.
  if (info.si_code == SI_KERNEL && (signal == SIGINT || signal == SIGQUIT || signal == SIGTSTP))
    return Fate::dropped;
  const bool was_sent = signal == state_.sent;
  if (was_sent) state_.sent = 0;
  const bool is_from_outside =
      !is_packed(info) && !was_sent && info.si_code <= SI_USER && info.si_code != SI_TIMER;
  if (signal == SIGCONT && is_from_outside && process_.outside_stop.absorb_real_sigcont())
    return Fate::dropped;
  const bool is_from_core = is_packed(info), is_undone = are_stops_undone_ && is_from_core;
  unpack(info);
  thread.tracee.set_signal_info(info);

  const procfs::ThreadStatus status = procfs::status(thread.tracee.tid());
  if ((status.caught & bit_of(signal)) != 0) {
    if (signal == SIGINT) process_.accounts.has_unseen_interrupt = false;
    const bool is_own = signal == SIGCHLD || std::cmp_equal(info.si_pid, process_.self().pid().number);
    if (is_from_core && !is_own && default_action(signal) != DefaultAction::terminate)
      process_.self().note_signal(signal, SignalNews::handled);
    // Only one thread's handlers are counted, and the one that has taken our signal comes first.
    if (state_.turn != 0 && state_.thread != thread.id && !was_sent) return Fate::handled;
    enter_handler(thread, status.blocked, was_sent);
    return Fate::handled;
  }
  if (is_ignored(signal, status)) {
    note_ignored(signal);
    return Fate::dropped;
  }
  // A thread that is no longer stopped is ending already, and /proc may have forgotten its handlers.
  if ((core_signals & bit_of(signal)) != 0 || status.state != 't') return Fate::left_to_kernel;
  if ((stop_signals & bit_of(signal)) != 0 && is_from_outside && !process_.traits.is_in_pid_namespace) {
    process_.outside_stop.begin(signal);
    return Fate::made_sigstop;  // The kernel would discard this one if the real group were orphaned.
  }
  if ((stop_signals & bit_of(signal)) != 0 && (is_from_core || !process_.traits.is_in_pid_namespace)) {
    if (!is_undone) process_.stop_by(signal);
  } else if (process_.traits.is_in_pid_namespace) {
    return Fate::left_to_kernel;  // Its real parent is to see this very signal.
  } else {
    process_.kill_by(signal);  // So the core knows of its death even if its exit waits for a file server.
  }
  return Fate::dropped;
}

// A timer's tick inside a turn does not prolong it.
void SignalGate::enter_handler(const Thread& thread, SignalMask blocked, bool was_sent) {
  const bool is_nested =
      state_.depth != 0 && state_.thread == thread.id && (state_.turn != 0 || blocked != state_.outer_mask);
  if (!is_nested) {
    forget_handlers();
    state_.thread = thread.id;
    state_.outer_mask = blocked;
  }
  ++state_.depth;
  if (is_nested && !was_sent) return;
  state_.turn = state_.depth;
  processor_used_ = used_before_turn_ = time_used_for(process_, state_);
  restart_wait();
}

void SignalGate::on_handler_returning(const Thread& thread) {
  state_.is_returning |= state_.depth != 0 && state_.thread == thread.id;
}

void SignalGate::on_handler_returned(const Thread& thread) {
  if (state_.thread != thread.id || !std::exchange(state_.is_returning, false)) return;
  if (--state_.depth < state_.turn) state_.turn = 0;
  if (state_.depth == 0) forget_handlers();
}

void SignalGate::restore_details(siginfo_t& info) const {
  const auto given = std::ranges::find(state_.given, info.si_signo, &SignalInfo::signal);
  if (is_bare(info) && given != state_.given.end()) info = pack_signal(*given, code_of(*given));
}

void SignalGate::take_details(siginfo_t& info) {
  restore_details(info);
  if (is_packed(info)) forget_details(info.si_signo);
}

void SignalGate::forget_details(int signal) {
  std::erase_if(state_.given, [signal](const SignalInfo& given) { return given.signal == signal; });
}

void SignalGate::on_taken(siginfo_t& info) {
  take_details(info);
  if (info.si_signo == state_.sent) state_.sent = 0;
  if (info.si_signo == SIGCONT || default_action(info.si_signo) == DefaultAction::stop) sigcont_.reset();
  if (info.si_signo == SIGINT) process_.accounts.has_unseen_interrupt = false;
  unpack(info);
}

// A signalfd gives only the fields that go with the code, and a packed signal has that of sigqueue.
void SignalGate::on_taken(signalfd_siginfo& read) {
  siginfo_t info{};
  info.si_signo = static_cast<int>(read.ssi_signo);
  info.si_errno = read.ssi_errno;
  info.si_code = read.ssi_code;
  info.si_pid = static_cast<pid_t>(read.ssi_pid);
  if (info.si_code == SI_TIMER) {
    info.si_timerid = static_cast<int>(read.ssi_tid);
    info.si_overrun = static_cast<int>(read.ssi_overrun);
    on_taken(info);
    read.ssi_overrun = info.si_overrun;
    return;
  }
  info.si_value = std::bit_cast<sigval>(read.ssi_ptr);
  info.si_uid = read.ssi_uid;
  on_taken(info);
  read.ssi_errno = info.si_errno;
  read.ssi_pid = info.si_pid;
  read.ssi_uid = info.si_uid;
  if (std::exchange(read.ssi_code, info.si_code) == info.si_code) return;
  read.ssi_int = has_value(info.si_code) ? info.si_int : 0;
  read.ssi_ptr = has_value(info.si_code) ? std::bit_cast<std::uint64_t>(info.si_value) : 0;
  if (has_value(info.si_code)) return;
  read.ssi_status = info.si_status;
  read.ssi_utime = info.si_utime;
  read.ssi_stime = info.si_stime;
}

void SignalGate::discard(int signal) {
  maybe_ignored |= bit_of(signal);
  while (const auto info = process_.self().take_signal_in(bit_of(signal))) note_taken_from_core(*info);
  if (state_.sent == signal) state_.sent = 0;
  forget_details(signal);
  if (signal == SIGCONT) sigcont_.reset();
}

// By its turn, the program may have stopped ignoring one that came while it did.
void SignalGate::discard_ignored(const procfs::ThreadStatus& status) {
  const SignalMask ignored = process_.self().pending() & status.ignored & ~status.blocked & ~bit_of(SIGCONT);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((ignored & bit_of(signal)) == 0) continue;
    discard(signal);
    note_ignored(signal);
  }
}

void SignalGate::note_ignored(int signal) const {
  if (signal != SIGPIPE && default_action(signal) == DefaultAction::terminate)
    process_.self().note_signal(signal, SignalNews::ignored);
}

void SignalGate::unpack(siginfo_t& info) const {
  if (is_packed(info)) {
    const int packed = std::exchange(info.si_errno, 0);
    info.si_code = (packed & 0x7f) - (packed & 0x80);
    if (info.si_code <= 0) return;
    const auto times = std::bit_cast<ChildTimes>(std::exchange(info.si_value, {.sival_ptr = nullptr}));
    info.si_status = packed >> 8 & 0xff;
    info.si_utime = times.user_ticks;
    info.si_stime = times.system_ticks;
  } else if (info.si_code == SI_TIMER) {
    calls::count_expiries(process_, info);
  } else if ((info.si_code == SI_USER || info.si_code == SI_TKILL) && !process_.traits.is_in_pid_namespace) {
    if (info.si_pid != process_.real_pid() && info.si_signo != SIGCONT)
      process_.self().note_signal(info.si_signo, SignalNews::from_machine);
    // A real PID means nothing to the program.
    info.si_pid = info.si_pid == process_.real_pid() ? static_cast<pid_t>(process_.self().pid().number) : 0;
  }
}

void SignalGate::carry_on(const State& state) {
  state_ = state;
  if (state_.depth == 0) forget_handlers();
  if (state_.sent > max_signal) state_.sent = 0;
  if (process_.is_running()) {
    for (const siginfo_t& info : process_.threads().front()->tracee.pending_signals(true)) {
      if (info.si_signo == SIGCONT && is_packed(info)) sigcont_ = info;  // It may have come with a move.
    }
  }
  if (state_.depth != 0 && process_.is_running())
    processor_used_ = used_before_turn_ = time_used_for(process_, state_);
  restart_wait();
}

}  // namespace vproc::native

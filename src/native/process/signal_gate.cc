#include "native/process/signal_gate.h"

#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native {
namespace {

// Above a child's status and the true si_code, which have a byte of si_errno each.
constexpr int packed_mark = 0x7670;
constexpr SignalMask stop_signals = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);
constexpr SignalMask core_signals = bit_of(SIGQUIT) | bit_of(SIGILL) | bit_of(SIGTRAP) | bit_of(SIGABRT) |
                                    bit_of(SIGBUS) | bit_of(SIGFPE) | bit_of(SIGSEGV) | bit_of(SIGXCPU) |
                                    bit_of(SIGXFSZ) | bit_of(SIGSYS);

// A handler may leave by longjmp, or wait for another signal, and neither always shows.
constexpr Duration asleep_outside_handler = 20ms;
constexpr Duration longest_handler = 1s;
constexpr Duration longest_poll = 100ms;
constexpr std::size_t most_handlers = 64;
// A fatal signal waits only so that a handler ahead of it gets its turn: this much processor time, or sleep.
constexpr Duration handlers_turn = 10ms, handlers_nap = 100ms;

Duration processor_time(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

// Other threads may be running while the handler's own starves.
Duration time_used_for(const Process& process, const SignalGate::State& state) {
  const Thread* thread = !state.handlers.empty() ? process.find_thread(state.thread) : nullptr;
  if (thread == nullptr || process.threads().size() == 1) return processor_time(process.real_pid());
  constexpr std::size_t user_time = 11, system_time = 12;  // Among the fields that follow the name.
  const std::string text =
      procfs::read(process.real_pid(), fmt::format("task/{}/stat", thread->tracee.tid()));
  const auto fields = procfs::split(std::string_view(text).substr(text.rfind(')') + 1), ' ');
  if (fields.size() <= system_time) return {};
  const auto ticks = procfs::field(fields[user_time], "") + procfs::field(fields[system_time], "");
  return static_cast<std::int64_t>(ticks) * Duration(1s) / sysconf(_SC_CLK_TCK);
}

bool has_fatal(SignalMask signals, const procfs::ThreadStatus& status) {
  signals &= ~(status.blocked | status.caught | status.ignored);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((signals & bit_of(signal)) != 0 && default_action(signal) == DefaultAction::terminate) return true;
  }
  return false;
}

// They travel as the signal's value, which is all that a signalfd passes on.
struct ChildTimes {
  std::uint32_t user_ticks, system_ticks;
};

bool is_packed(const siginfo_t& info) {
  return info.si_code == SI_QUEUE && info.si_errno >> 16 == packed_mark;
}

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
    code = SI_QUEUE;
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
  return forks_under_way > 0 || process_.is_held() ||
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
    forget_left_handlers();  // First, or the mask of one that has just left would seem to be the program's.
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
    if (is_surely_fatal(next->signal, status)) return process_.kill_by(next->signal);
    send(*next, status);
  }
}

std::optional<SignalInfo> SignalGate::take_next(const procfs::ThreadStatus& status) {
  RemoteVproc& self = process_.self();
  // A signal waits while one of its number is pending, lest they merge. SIGCHLDs may, as in Linux.
  SignalMask wanted = ~status.pending_for_process | bit_of(SIGCHLD);
  if (sigcont_ && is_fence_unreported()) wanted &= ~bit_of(SIGCONT);
  const SignalMask masked =
      state_.handlers.empty() ? 0 : status.blocked & ~state_.handlers.front().blocked & ~bit_of(SIGCHLD);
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
  if (process_.self().pending() == 0 || (state_.is_next_masked && !state_.handlers.empty())) return false;
  const SignalMask unblocked = process_.self().pending() & ~thread.tracee.blocked();
  if (unblocked == 0 || !awaits_handler()) return unblocked != 0;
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
  return process_.self().pending() != 0 && (state_.sent != 0 || awaits_handler());
}

bool SignalGate::awaits_handler() const {
  return !state_.handlers.empty() && !state_.handlers.back().may_be_interrupted;
}

void SignalGate::stop_waiting_for(const Thread& thread) {
  if (state_.thread != thread.id) return;
  for (Handler& handler : state_.handlers) handler.may_be_interrupted = true;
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
// we are patient only for as long as the program could have got on: not while it starved, or we were paused.
Duration SignalGate::count_wait(const procfs::ThreadStatus& status) {
  const Instant now = process_.services().timers.now();
  const Duration step = std::min(now - std::exchange(looked_at_, now), 2 * longest_poll);
  const Duration used = time_used_for(process_, state_);
  if (std::exchange(processor_used_, used) != used || status.state != 'R') waited_ += step;
  return waited_;
}

void SignalGate::restart_wait() {
  since_ = looked_at_ = process_.services().timers.now();
  waited_ = {};
}

bool SignalGate::must_wait(const procfs::ThreadStatus& status) {
  if (state_.sent == 0 && state_.handlers.empty()) return false;
  const Thread* handler = !state_.handlers.empty() ? process_.find_thread(state_.thread) : nullptr;
  const bool is_one_of_several = handler != nullptr && process_.threads().size() > 1;
  const procfs::ThreadStatus own = is_one_of_several ? procfs::status(handler->tracee.tid()) : status;
  const Duration age = count_wait(own);
  if (state_.sent != 0) {
    const bool pending = (status.pending_for_process & bit_of(state_.sent)) != 0;
    const bool blocked = (status.blocked & bit_of(state_.sent)) != 0;
    // It stops being pending a moment before we hear of its delivery.
    if (!blocked && pending) waited_ = {};
    if (!blocked && (pending || age < longest_handler)) return true;
    state_.sent = 0;
  }
  if (state_.handlers.empty()) return false;
  const bool has_left = own.state == 'S' && (own.blocked & bit_of(state_.handlers.back().signal)) == 0;
  const bool is_patient = age < (has_left ? asleep_outside_handler : longest_handler);
  if (!is_patient || may_cut_handler_short(status)) state_.handlers.clear();
  return awaits_handler();
}

void SignalGate::forget_left_handlers() {
  while (!state_.handlers.empty() && has_left_handler()) state_.handlers.pop_back();
}

// As by longjmp. Only a thread that has since stopped or slept can tell: a running one may not have entered
// the handler yet. /proc/TID/syscall then ends with its stack pointer and its program counter.
bool SignalGate::has_left_handler() const {
  const Thread* thread = process_.find_thread(state_.thread);
  if (thread == nullptr) return true;
  const procfs::ThreadStatus status = procfs::status(thread->tracee.tid());
  if (status.state != 'S' && status.state != 't') return false;
  const SignalMask bit = bit_of(state_.handlers.back().signal);
  if (((status.blocked | process_.traits.unmasked_handlers) & bit) == 0) return true;
  if ((process_.traits.handlers_on_own_stack & bit) != 0) return false;
  const std::string call = procfs::read(thread->tracee.tid(), "syscall");
  const std::vector<std::string_view> words = procfs::split(call, ' ');
  return words.size() >= 3 &&
         procfs::field(words[words.size() - 2], "0x", 16) >= state_.handlers.back().stack;
}

bool SignalGate::may_cut_handler_short(const procfs::ThreadStatus& status) const {
  bool is_fatal = false;
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((process_.self().pending() & bit_of(signal)) == 0 || is_ignored(signal, status)) continue;
    is_fatal = default_action(signal) == DefaultAction::terminate &&
               ((status.blocked | status.caught) & bit_of(signal)) == 0;
    if (!is_fatal) return false;
  }
  if (!is_fatal) return false;
  if (processor_used_ - used_before_handler_ >= handlers_turn) return true;
  const Tracee& tracee = process_.find_thread(state_.thread)->tracee;
  const bool is_asleep = procfs::status(tracee.tid()).state == 'S' || is_restart(tracee.registers().result());
  return is_asleep && process_.services().timers.now() - since_ >= handlers_nap;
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
  if (ignored && !blocked && !cancels_a_stop) return;  // The kernel would wake a tracee even for this.
  if ((status.caught & bit) != 0) catch_up_for(info);
  const siginfo_t packed = pack_signal(info, SI_USER);
  queue_in_kernel(packed);
  if (info.signal == SIGCONT) sigcont_ = packed;
  if ((stop_signals & bit) != 0) sigcont_.reset();
  if (!blocked) state_.sent = info.signal;
  restart_wait();
}

// Over the user's limit on queued signals, it can still go without its sender.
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

SignalInfo SignalGate::from(const Thread& sender, int signal, std::optional<std::uint64_t> value) const {
  const Vproc& self = process_.self();
  const Uid user =
      process_.traits.has_changed_user ? procfs::user_ids(sender.tracee.tid()).real : self.job().uid;
  return {
      .signal = static_cast<std::uint8_t>(signal), .sender = self.pid().number, .uid = user, .value = value};
}

SignalInfo SignalGate::describe(siginfo_t pending) const {
  SignalInfo info{.signal = static_cast<std::uint8_t>(pending.si_signo), .uid = process_.self().job().uid};
  if (!is_packed(pending)) return info;
  unpack(pending);
  info.sender = pending.si_pid;
  info.uid = Uid{pending.si_uid};
  if (pending.si_code == SI_QUEUE) info.value = std::bit_cast<std::uint64_t>(pending.si_value);
  if (pending.si_code <= 0) return info;
  info.child = status_in(pending);
  info.user_ticks = pending.si_utime;
  info.system_ticks = pending.si_stime;
  return info;
}

int SignalGate::send_to(const Thread& thread, int signal, std::optional<std::uint64_t> value) {
  return send_to(thread, from(thread, signal, value));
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
  if (signal == SIGSTOP && may_be_fences(info, process_)) {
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
      process_.self().note_disturbance();
    // Only one thread's handlers are counted, and the one that has taken our signal comes first.
    if (awaits_handler() && state_.thread != thread.id && !was_sent) return Fate::handled;
    if (state_.thread != thread.id || state_.handlers.size() >= most_handlers) state_.handlers.clear();
    forget_left_handlers();
    state_.handlers.push_back(
        {static_cast<std::uint8_t>(signal), thread.tracee.registers().rsp, status.blocked});
    // Only the outermost counts, or a ticking timer would keep us waiting for a handler that has long left.
    if (state_.handlers.size() == 1) {
      state_.thread = thread.id;
      state_.is_next_masked = false;
      used_before_handler_ = time_used_for(process_, state_);
      restart_wait();
    }
    return Fate::handled;
  }
  if (is_ignored(signal, status)) return Fate::dropped;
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

void SignalGate::on_handler_returning(const Thread& thread) {
  if (!state_.handlers.empty() && state_.thread == thread.id) state_.handlers.back().is_returning = true;
}

// We may have seen it leave already.
void SignalGate::on_handler_returned(const Thread& thread) {
  if (!state_.handlers.empty() && state_.thread == thread.id && state_.handlers.back().is_returning)
    state_.handlers.pop_back();
}

void SignalGate::on_taken(siginfo_t& info) {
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
  on_taken(info);
  read.ssi_errno = info.si_errno;
  read.ssi_pid = info.si_pid;
  if (std::exchange(read.ssi_code, info.si_code) == info.si_code) return;
  read.ssi_status = info.si_status;
  read.ssi_utime = info.si_utime;
  read.ssi_stime = info.si_stime;
  read.ssi_int = 0;
  read.ssi_ptr = 0;
}

void SignalGate::discard(int signal) {
  maybe_ignored |= bit_of(signal);
  while (const auto info = process_.self().take_signal_in(bit_of(signal))) note_taken_from_core(*info);
  if (state_.sent == signal) state_.sent = 0;
  if (signal == SIGCONT) sigcont_.reset();
}

// By its turn, the program may have stopped ignoring one that came while it did.
void SignalGate::discard_ignored(const procfs::ThreadStatus& status) {
  const SignalMask ignored = process_.self().pending() & status.ignored & ~status.blocked & ~bit_of(SIGCONT);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((ignored & bit_of(signal)) != 0) discard(signal);
  }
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
    if (info.si_pid != process_.real_pid() && info.si_signo != SIGCONT) process_.self().note_disturbance();
    // A real PID means nothing to the program.
    info.si_pid = info.si_pid == process_.real_pid() ? static_cast<pid_t>(process_.self().pid().number) : 0;
  }
}

void SignalGate::carry_on(const State& state) {
  state_ = state;
  std::erase_if(state_.handlers, [](const Handler& handler) { return !is_signal(handler.signal); });
  if (state_.sent > max_signal) state_.sent = 0;
  if (process_.is_running()) {
    for (const siginfo_t& info : process_.threads().front()->tracee.pending_signals(true)) {
      if (info.si_signo == SIGCONT && is_packed(info)) sigcont_ = info;  // It may have come with a move.
    }
  }
  if (!state_.handlers.empty() && process_.is_running())
    used_before_handler_ = time_used_for(process_, state_);
  restart_wait();
}

}  // namespace vproc::native

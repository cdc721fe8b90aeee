#include "native/process/thread.h"

#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/robust_list.h"

namespace vproc::native {
namespace {

constexpr std::array calls_with_masks{SYS_rt_sigsuspend, SYS_ppoll, SYS_pselect6, SYS_epoll_pwait,
                                      SYS_epoll_pwait2};

bool is_among(std::span<const int> calls, long call) { return std::ranges::count(calls, call) != 0; }

}  // namespace

Thread::Thread(Process& process, std::uint32_t id, pid_t tid)
    : id(id),
      tracee(process.services().tracer(), process.group(), tid,
             [this](const Stop& stop) {
               if (stop.kind == Stop::Kind::ended) return process_.on_thread_ended(*this, stop);
               if (stop.kind == Stop::Kind::exiting) return RobustList(tracee, this->id).show_to_kernel();
               may_be_executing = false;
               tokens_.clear();
               unhandled_ = stop;  // The core may be called only while it is running the process.
               process_.self().wake();
             }),
      process_(process) {}

void Thread::advance() {
  if (unhandled_ && unhandled_->kind == Stop::Kind::signalled && process_.open_files.is_catching_up()) return;
  if (unhandled_) handle(*std::exchange(unhandled_, std::nullopt));
  if (handler_ && !handler_->is_done()) call_->changed_.notify();
  if (handler_ && handler_->is_done() && call_->conclude()) end_call();
  if (parked_ && !process_.is_held_back() && !process_.open_files.is_catching_up() && !awaits_signal() &&
      !awaits_owed_bytes())
    resume();
}

bool Thread::awaits_owed_bytes() {
  if (!process_.services().owed_pipes.holds_up(process_)) return false;
  process_.wake_within(200us);
  return true;
}

// For a call that was under way when the gate began to keep a signal back. Its result may be an effect of
// that signal, so the signal comes first. Any other thread that could take it waits.
bool Thread::awaits_signal() {
  SignalGate& gate = process_.signals();
  if (has_news_ && gate.keeps_back() && gate.is_due(*this)) {
    gate.end_turn_of(*this);
    gate.deliver();
    if (gate.keeps_back() && gate.state().sent == 0) {
      process_.wake_within(1ms);
      return true;
    }
  }
  has_news_ = false;
  return false;
}

void Thread::end_call() {
  const bool is_asked = call_->state_ == Syscall::State::asked;
  const bool was_roused = call_->was_roused_ && call_->result() >= 0 &&
                          call_->is_answered();  // That interruption has done its work.
  const std::optional<long> result = call_->result_;
  progress.has_waited = result == restart_if_asked && !call_->may_be_withdrawn();
  // The stop at its return has used up an interruption that may have been ours, and that we must yet hide.
  if (call_->was_interrupted() && result == -EINTR && calls::is_never_restarted(call_->number()))
    tracee.interrupt();
  if (!is_asked && result && call_->number() != SYS_rt_sigreturn && may_have_news(call_->entry, *result)) {
    has_news_ = true;
    park_after_call();
  } else if (!is_asked && process_.services().owed_pipes.holds_up(process_)) {
    park_after_call();
  }
  forget_call();
  io = {};                       // One that was set aside, if another thread has closed its descriptor since.
  process_.signals().deliver();  // A signal that the call caused arrives before the call returns.
  if (!is_asked) {
    // An interrupt that the trap has used up would still end the call, and no stop would let us hide that.
    if (tracee.is_interrupted() && !was_roused) tracee.interrupt();
    return resume();
  }
  const bool is_unwatched = !is_watched_ && must_be_watched();
  if (process_.is_held_back() || is_restart(result.value_or(0)) || is_unwatched || shows_next_call)
    tracee.interrupt();
  tracee.answer(result);
}

bool Thread::must_be_watched() const {
  return process_.traits.outputs >= OutputState::recalled || process_.traits.looks == LookState::wanted ||
         process_.signals().keeps_back() || may_hold_unwatched_proxy || !process_.stepped.numbers.empty() ||
         process_.services().pumps.must_step(process_) || !process_.services().pipes_in_doubt.empty() ||
         process_.services().owed_pipes.must_step(process_) || !fork_signals.empty();
}

bool Thread::has_unhandled_return() const {
  using enum Stop::Kind;
  return unhandled_ && !call_ &&
         (unhandled_->kind == parked || unhandled_->kind == signalled || unhandled_->kind == call_boundary);
}

void Thread::hold() const {
  if (!is_in_hand()) process_.services().pumps.note_interruption(process_);
  if (!parked_) tracee.interrupt();
}

void Thread::note_signal_to_many(const SignalInfo& info) {
  if (!call_ || is_fork(call_->number())) fork_signals.add(info, parked_);
}

// Its registers are as they were when it first parked, so a later parking needs no handling.
void Thread::go_on_listening() {
  if (!parked_ && !unhandled_) return;
  unhandled_.reset();
  resume();
}

void Thread::stop_taking_lock() {
  if (!claimed_lock || !unhandled_ || unhandled_->kind != Stop::Kind::call_boundary) return;
  const long result = tracee.registers().result();
  if (is_restart(result) || result == -EINTR)
    process_.self().note(*std::exchange(claimed_lock, std::nullopt));
}

void Thread::leave_kernel(std::shared_ptr<void> token) {
  if (is_in_hand()) return;
  process_.services().pumps.note_interruption(process_);
  tokens_.push_back(std::move(token));
  tracee.interrupt();
}

bool Thread::may_change_mask() const { return call_ && is_among(calls_with_masks, call_->number()); }

void Thread::forget_call() {
  handler_.reset();
  call_.reset();
  claimed_lock.reset();
}

void Thread::handle(const Stop& stop) {
  if (birth) complete_birth();
  if (!call_) fork_signals.on_stop(tracee, stop.kind);
  if (std::exchange(is_leaving_handler, false)) process_.signals().on_handler_returned(*this);
  if (own_mask_ && stop.kind != Stop::Kind::executed) tracee.set_blocked(*own_mask_);
  own_mask_.reset();
  const bool is_final = stop.kind != Stop::Kind::call_boundary && std::exchange(has_final_result, false);
  if (stop.kind == Stop::Kind::signalled || stop.kind == Stop::Kind::parked) is_watched_ = false;
  switch (stop.kind) {
    case Stop::Kind::asked:
    case Stop::Kind::trapped: return on_trap(stop.kind == Stop::Kind::asked);
    case Stop::Kind::signalled: return on_signal(stop.signal);
    case Stop::Kind::parked:
      parked_ = true;
      if (!is_final || tracee.registers().result() <= 0) hide_interruption();
      return note_news();
    case Stop::Kind::executed:
      forget_call();
      progress = {};
      word_to_clear.reset();
      tracee.watch_exit(false);
      parked_ = true;
      return process_.on_executed();
    default: return on_boundary(stop.kind);
  }
}

// glibc's vfork keeps its return address in the first argument's register.
void Thread::complete_birth() {
  Registers registers = tracee.registers();
  registers.set_arg(0, birth->first_argument);
  registers.set_arg(1, birth->second_argument);
  tracee.set_registers(registers);
  if (birth->id_word != 0) tracee.store(birth->id_word, id);
  birth.reset();
}

// A call that is taken up again is caught at its entry, ahead of the filter, which might only ask about it.
void Thread::on_boundary(Stop::Kind kind) {
  if (call_) return call_->on_stop(kind);
  const Registers registers = tracee.registers();
  const bool is_entry = registers.call() != Registers::no_call && registers.result() == -ENOSYS;
  if (is_entry && std::exchange(shows_next_call, false))
    calls::note_call_after_action(process_, tracee, registers);
  if (is_entry && is_watched_ && process_.signals().comes_before(*this, registers)) {
    call_.emplace(process_, *this, registers, false);
    return handler_.emplace(calls::give_way_to_signal(*call_)).start();
  }
  if (is_entry && calls::note_step(process_, tracee.tid(), registers)) return on_trap(false);
  if (is_entry && (!is_watched_ || calls::must_be_caught(process_, registers) ||
                   calls::must_return_outputs(process_, registers) ||
                   calls::must_watch_held_proxies(process_, *this, registers) ||
                   calls::may_trap_owed_pipes(process_, registers) ||
                   calls::writes_to_pipe_in_doubt(process_, tracee.tid(), registers)))
    return on_trap(false);
  // A watched thread parks after each call, since this stop may have used up an interruption.
  if (is_watched_ && !is_entry) park_after_call();
  resume();
}

void Thread::park_after_call() {
  has_final_result |= !tracee.was_disturbed();
  tracee.interrupt();
}

// The `syscall` instruction leaves the address after itself in rcx, which tells a call's return from the
// start of a handler.
void Thread::note_news() {
  if (!process_.signals().keeps_back()) return;
  const Registers registers = tracee.registers();
  has_news_ |= registers.rip == registers.rcx && registers.call() != Registers::no_call &&
               may_have_news(registers, registers.result());
}

// Even a harmless call may fail because its signal has ended another process. But a pipe never could seek,
// and dprintf tries that before each write.
bool Thread::may_have_news(const Registers& call, long result) const {
  const bool has_failed = result < 0 && !is_restart(result) && result != -ESPIPE;
  return process_.signals().keeps_back() && (has_failed || !is_harmless(process_, tracee, call));
}

void Thread::on_trap(bool is_asked) {
  if (call_) {  // The trap is of a call that the agent itself is making.
    call_->has_met_filter_ = true;
    if (is_asked) return tracee.answer({});
    return tracee.resume_to_call_boundary();
  }
  may_be_opening = false;
  call_.emplace(process_, *this, tracee.registers(), is_asked);
  const bool is_put_off = process_.is_held_back() ||
                          (!process_.owed.needs_steps && process_.services().owed_pipes.holds_up(process_));
  const bool is_taken_up = is_wound_back() || progress.needs_trap();
  if (!is_put_off) {
    wants_trap = false;
    io = std::move(unanswered);
  }
  handler_.emplace(is_put_off ? calls::put_off(*call_) : choose_handler(is_taken_up));
  handler_->start();
}

Task Thread::choose_handler(bool is_taken_up) {
  if (!is_taken_up && process_.signals().comes_before(*this, call_->entry))
    return calls::give_way_to_signal(*call_);
  if (is_watched_ && !call_->was_asked()) {
    if (calls::must_return_outputs(process_, call_->entry)) return calls::return_outputs(*call_);
    if (calls::may_begin_to_see_looks(process_, call_->entry)) return calls::begin_to_see_looks(*call_);
    if (calls::must_watch_held_proxies(process_, *this, call_->entry))
      return calls::watch_held_proxies(*call_);
    if (calls::may_trap_owed_pipes(process_, call_->entry)) return calls::trap_owed_pipes(*call_);
  }
  return calls::handle(*call_);
}

void Thread::on_signal(int signal) {
  Registers registers = tracee.registers();
  note_restartable(registers);
  const SignalGate::Fate fate = process_.signals().on_delivery(*this, signal);
  if (fate == SignalGate::Fate::handled && !std::exchange(progress.has_waited, false) &&
      (calls::was_only_screened(process_, tracee, registers) ||
       calls::was_only_asking(process_, tracee, registers))) {
    registers.set_result(restart_always);
    tracee.set_registers(registers);
  }
  if (fate == SignalGate::Fate::handled && progress.resumes_before != 0) abandon_progress();
  if (fate == SignalGate::Fate::dropped && !is_raised_by_write(signal)) hide_interruption();
  if (fate == SignalGate::Fate::made_sigstop) signal = SIGSTOP;
  resume(fate == SignalGate::Fate::dropped ? 0 : signal);
}

// Such a signal did not interrupt the write. To go on with the write would only raise it again.
bool Thread::is_raised_by_write(int signal) const {
  if (signal != SIGPIPE && signal != SIGXFSZ) return false;
  return std::cmp_equal(tracee.signal_info().si_pid, process_.threads().front()->id);
}

// The program is not to notice that it was stopped.
void Thread::hide_interruption() {
  Registers registers = tracee.registers();
  note_restartable(registers);
  if (calls::prepare_to_resume(process_, *this, registers)) {
    registers.set_result(restart_unless_handled);
    tracee.set_registers(registers);
  }
  if (needs_calls_mask(registers)) wants_trap = true;
}

// The kernel puts the thread's own mask back before it restarts a call. Until then /proc shows the call's.
bool Thread::needs_calls_mask(const Registers& registers) const {
  if (!is_restart(registers.result()) || !is_among(calls_with_masks, registers.call())) return false;
  const procfs::ThreadStatus status = procfs::status(tracee.tid());
  const bool is_ending = ((status.pending_for_thread | status.pending_for_process) & ~status.blocked) != 0;
  return !is_ending && (status.blocked & ~tracee.blocked()) != 0;
}

void Thread::note_restartable(const Registers& registers) {
  if (registers.result() == restart_where_left && registers.call() != SYS_restart_syscall) {
    progress.restartable = registers.call();
    progress.restartables_arguments = {registers.arg(0), registers.arg(1)};
  }
}

void Thread::abandon_progress() {
  Registers registers = tracee.registers();
  registers.rip = std::exchange(progress.resumes_before, 0);
  progress.has_deadline = false;
  registers.set_call(Registers::no_call);
  registers.set_result(progress.written != 0 ? static_cast<long>(std::exchange(progress.written, 0))
                                             : -EINTR);
  tracee.set_registers(registers);
}

void Thread::resume(int signal) {
  parked_ = false;
  if (tracee.is_really_stopped()) return tracee.await_sigcont();
  if (is_wound_back()) {
    own_mask_ = tracee.blocked();
    tracee.set_blocked(~SignalMask{0});
  }
  if (process_.is_held_back()) tracee.interrupt();
  const bool needs_trap = is_wound_back() || progress.needs_trap();
  is_watched_ = !needs_trap && (is_watched_ || shows_next_call || must_be_watched());
  if (needs_trap || is_watched_) {
    tracee.resume_to_call_boundary(signal);
  } else {
    tracee.resume(signal);
  }
}

}  // namespace vproc::native

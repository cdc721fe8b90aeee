#include "vproc/signals/signals.h"

#include "base/invariant.h"
#include "vproc/process/doubts.h"

namespace vproc {
namespace {

constexpr SignalMask uncatchable = bit_of(SIGKILL) | bit_of(SIGSTOP);
constexpr SignalMask orders_to_end =
    bit_of(SIGKILL) | bit_of(SIGTERM) | bit_of(SIGINT) | bit_of(SIGHUP) | bit_of(SIGQUIT);

// Signals arrive in order, so a fatal one lets the handlers ahead of it run. This is how long it waits for a
// handler that is getting nowhere. It is counted in ticks of a running node, so that a pause uses up only
// one.
constexpr Duration patience_tick = 25ms;
constexpr std::uint8_t handler_patience = 9;
constexpr Duration alarm_tick = 10ms;  // The least time between two looks at the alarms.

// A real program that was started with `&` may block SIGINT and wait for it, and only its host can tell.
SignalMask left_to_host(const Resident& process) {
  const Pvproc& pv = process.pv;
  const bool is_real = pv.in_background != 0 && process.pproc && process.pproc->kind() == HostKind::native;
  return pv.caught | (is_real ? pv.in_background : 0);
}

bool would_ignore(const Resident& process, int signal) {
  const Pvproc& pv = process.pv;
  const SignalMask bit = bit_of(signal);
  if ((left_to_host(process) & bit) != 0) return false;
  return (pv.ignored & bit) != 0 || default_action(signal) == DefaultAction::ignore;
}

bool is_full(const Resident& target, const KernelOptions& options) {
  if (!target.signals) return false;
  const std::size_t queued = target.signals->all().size();
  return queued >= options.signal_queue || (queued >= PendingSignals::uncharged && target.memory().is_full());
}

int as_delivered(const Resident& target, int signal, bool interrupt) {
  return interrupt && target.disposition(signal) == Disposition::ignored_in_background ? SIGTERM : signal;
}

bool may_reach_parent(const Pvproc& pv, SignalInfo::Audience audience) {
  return audience == SignalInfo::Audience::wider ||
         (audience == SignalInfo::Audience::group && pv.parent.pgid == pv.pgid);
}

// By a SIGSTOP for it or its group. On Linux, neither Ctrl-Z nor `fg` would reach that group.
bool is_paused_apart(const Pvproc& pv) {
  return pv.sigstop && *pv.sigstop != SignalInfo::Audience::wider &&
         pv.pgid != group_led_by(leader_of(pv.job));
}

}  // namespace

Signals::Signals(Timers& timers, const KernelOptions& options, const KernelHooks& hooks, Scheduler& scheduler,
                 const Residents& residents, JobNotices& job_notices, Exits& exits, Stops& stops)
    : timers_(timers),
      options_(options),
      hooks_(hooks),
      scheduler_(scheduler),
      residents_(residents),
      job_notices_(job_notices),
      exits_(exits),
      stops_(stops),
      timer_(timers,
             [this] {
               for (const Pid pid : std::exchange(waiting_for_handlers_, {})) {
                 Resident* process = residents_.find(pid);
                 if (process == nullptr || !process->signals) continue;
                 if (!process->state.is_leaving() && process->awaited_kin == 0)
                   ++process->signals->ticks_waited;
                 scheduler_.wake(*process);
               }
             }),
      alarm_timer_(timers, [this] {
        for (const Pid pid : std::exchange(with_alarms_, {})) {
          if (Resident* process = residents_.find(pid)) watch_alarm(*process);
        }
      }) {}

bool Signals::has_room(const Resident& target, int signal, bool interrupt) const {
  if (!is_full(target, options_)) return true;
  signal = as_delivered(target, signal, interrupt);
  if ((bit_of(signal) & (uncatchable | bit_of(SIGCONT))) != 0) return true;
  // One that is blocked is kept even if it is ignored, since it may be caught by the time it is unblocked.
  if (would_ignore(target, signal)) return (target.pv.blocked & bit_of(signal)) == 0;
  RARE("signal queue is full");
  return false;
}

void Signals::deliver(Resident& target, SignalInfo info, bool interrupt) {
  INVARIANT(target.state.is_resident(), "a signal is given to a copy of process {} that is not ours",
            target.pv.pid.number);
  info.signal = static_cast<std::uint8_t>(as_delivered(target, info.signal, interrupt));
  info.is_interrupt = interrupt;
  if (hooks_.signalled) hooks_.signalled(target, info);
  if (info.is_from_operator && info.uid != target.job().uid)
    job_notices_.add_for(target, notice_of_operators_signal(info.uid, info.signal));
  if (info.signal == SIGKILL) exits_.on_sigkill(target);
  if (target.state.has_died() || (info.is_suspension && is_paused_apart(target.pv))) return;
  if ((bit_of(info.signal) & orders_to_end & ~target.pv.ignored) != 0 &&
      info.sender != target.pv.pid.number) {
    target.pv.was_told_to_end = true;
    if (target.is_tenant())
      target.extras->tenancy->is_dismissed |= info.sender == target.pv.parent.pid.number;
  }
  if (Undertaking* undertaking = target.undertaking()) {
    undertaking->is_disturbed |= disturbs(target, info);
    if (!would_ignore(target, info.signal)) note_doubt_of_signal(residents_, target, info);
    undertaking->is_dismissed |= default_action(info.signal) == DefaultAction::terminate;
  }

  if (default_action(info.signal) == DefaultAction::stop) {
    if (target.signals) target.signals->discard(bit_of(SIGCONT));
    target.pv.shares_stop |= may_reach_parent(target.pv, info.audience);
  }
  if (info.signal == SIGKILL) {
    stops_.on_sigkill(target);
    exits_.begin(target, Status::killed(SIGKILL));
    target.was_killed_by_process = info.sender != 0 && target.state.death() == Status::killed(SIGKILL);
  } else if (info.signal == SIGSTOP) {
    target.pv.sigstop = info.audience;
    if (target.pv.stopped_by != 0) scheduler_.wake(target);  // It may have to pass this on.
    stops_.begin(target, SIGSTOP, info.anchor == target.pv.pid, info.is_suspension);
    if (info.sender == target.pv.job.number && info.sender == target.pv.pid.number &&
        target.is_stopped_for_client())
      hooks_.first_group_stops(target.pv.job, SIGSTOP);
  } else {
    if (info.signal == SIGCONT || interrupt) stops_.resume(target);
    // Ctrl-C does not wait for a move: the process takes it here, and whoever asked for the move asks again.
    if (enqueue(target, info) && interrupt) interrupted(target);
  }
}

// A process cannot tell that it was stopped and continued, unless it has handlers for that. A real program's
// host catches every signal, and tells us itself. And a command may signal helpers of its own, as a wrapper
// ends the display server that it has started. Those that are no longer part of the need are ended before
// the job's next attempt.
bool Signals::disturbs(const Resident& target, const SignalInfo& info) const {
  const bool is_taken =
      (target.pv.caught & bit_of(info.signal)) != 0 && target.pproc->kind() != HostKind::native;
  if (info.child || (!is_taken && default_action(info.signal) != DefaultAction::terminate)) return false;
  if (info.spares_running_needs && !target.is_parked()) return false;
  const Pid runner = target.undertaking()->runner();
  const Resident* sender = info.sender != 0 ? residents_.find(Pid{info.sender}) : nullptr;
  const bool is_from_inside =
      sender != nullptr && sender->undertaking() != nullptr && sender->undertaking()->runner() == runner;
  return !is_from_inside || target.pv.pid == runner;
}

// False if nothing is left for the process itself to take.
bool Signals::enqueue(Resident& target, const SignalInfo& info) {
  const Pvproc& pv = target.pv;
  const SignalMask bit = bit_of(info.signal);
  if ((pv.blocked & bit) == 0) {
    if (would_ignore(target, info.signal)) return false;
    const bool fatal =
        (left_to_host(target) & bit) == 0 && default_action(info.signal) == DefaultAction::terminate;
    if (fatal && pv.stopped_by == 0 && target.unblocked_pending() == 0 && !target.is_in_lot() &&
        !target.pproc->is_handling_signals()) {
      exits_.begin(target, Status::killed(info.signal));
      return false;
    }
  }
  // No sender is refused a SIGCONT, so in a full queue they merge.
  if (info.signal == SIGCONT && (target.pending() & bit) != 0 && is_full(target, options_)) return true;
  if (!target.signals) target.signals = std::make_unique<PendingSignals>(target.memory());
  target.signals->push(info);
  scheduler_.wake(target);
  return true;
}

void Signals::raise(Resident& target, const SignalInfo& info) {
  if (!is_signal(info.signal) || !target.state.is_resident()) return;
  if (has_room(target, info.signal)) deliver(target, info);
  take_default_actions(target);
}

void Signals::watch_alarm(Resident& process) {
  if (!process.extras || !process.extras->alarm) return;
  std::optional<Alarm>& alarm = process.extras->alarm;
  const Duration now = timers_.now().time_since_epoch();
  // A process that is leaving may have been saved already, with its alarm.
  if (alarm->due <= now && process.state.is(Stage::settled)) {
    alarm->due = alarm->interval > Duration::zero() ? now + alarm->interval : Alarm::never;
    if ((process.pending() & bit_of(SIGALRM)) == 0)
      deliver(process,
              {.signal = SIGALRM, .uid = process.job().uid, .origin = SignalInfo::Origin::own_alarm});
  }
  if (!alarm || alarm->due >= Alarm::never) return;
  with_alarms_.insert(process.pv.pid);
  alarm_timer_.set_within(std::max(alarm->due - now, alarm_tick));
}

void Signals::on_parent_ended(Resident& child, Pid parent, bool may_have_been_lost) {
  if (!child.extras) return;
  if (child.extras->dies_with_parent && may_have_been_lost && child.job().attempt != 0 &&
      child.is_in_running_need() && hooks_.attempt_orphaned) {
    child.extras->dies_with_parent = false;
    return hooks_.attempt_orphaned(child);
  }
  const std::uint8_t signal = child.extras->dies_with_parent ? SIGKILL : child.extras->parent_death_signal;
  if (signal != 0)
    deliver(child, {.signal = signal,
                    .sender = parent.number,
                    .uid = child.job().uid,
                    .origin = SignalInfo::Origin::parents_death});
}

void Signals::set_disposition(Resident& process, int signal, Disposition disposition) {
  if (!is_signal(signal) || (bit_of(signal) & uncatchable) != 0) return;
  const SignalMask bit = bit_of(signal);
  const auto assign = [bit](SignalMask& mask, bool set) { mask = set ? mask | bit : mask & ~bit; };
  assign(process.pv.caught, disposition == Disposition::caught);
  assign(process.pv.ignored, is_ignoring(disposition));
  assign(process.pv.in_background, disposition == Disposition::ignored_in_background);
  if ((process.pending() & bit) == 0) return;
  if (would_ignore(process, signal)) process.signals->discard(bit);
  scheduler_.wake(process);
}

void Signals::set_blocked(Resident& process, SignalMask mask) {
  const SignalMask unblocked = process.pv.blocked & ~mask & process.pending();
  process.pv.blocked = mask & ~uncatchable;
  if (unblocked == 0) return;
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((unblocked & bit_of(signal)) != 0 && would_ignore(process, signal))
      process.signals->discard(bit_of(signal));
  }
  scheduler_.wake(process);
}

void Signals::take_default_actions(Resident& process) {
  while (process.signals && !process.must_yield()) {
    const SignalMask uncaught = process.unblocked_pending() & ~left_to_host(process);
    if (uncaught == 0) {
      if (process.pending() == 0) process.signals.reset();
      return;
    }
    const int signal = process.signals->first_in(uncaught)->signal;
    if (would_ignore(process, signal)) {
      process.signals->discard(bit_of(signal));
    } else if (must_wait_for_handlers(process)) {
      return;
    } else if (default_action(signal) == DefaultAction::stop) {
      stops_.begin(process, signal);
    } else if (process.is_in_lot()) {
      return;  // The rest of its need must not end with it: see room/parking_lot.h.
    } else {
      exits_.begin(process, Status::killed(signal));
    }
  }
}

bool Signals::must_wait_for_handlers(Resident& process) {
  if (!process.pproc->is_handling_signals()) return false;
  if (process.signals->ticks_waited >= handler_patience) {
    RARE("fatal signal overtakes a stuck handler");
    return false;
  }
  waiting_for_handlers_.insert(process.pv.pid);
  timer_.set_within(patience_tick);
  return true;
}

}  // namespace vproc

#include "vproc/signals/stops.h"

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr SignalMask terminal_stops = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);

void count_change(const KernelHooks& hooks, Resident& process) {
  Pvproc& pv = process.pv;
  ++pv.changes;
  pv.is_change_collected = false;
  if (pv.pid == leader_of(pv.job) && hooks.leader_changed)
    hooks.leader_changed(process.job(), pv.changes, pv.stopped_by != 0);
}

// The cluster would run a detached job again while its client is stopped.
void count_suspension(const KernelHooks& hooks, Resident& process) {
  if (process.pv.pid == leader_of(process.pv.job) && process.job().is_detached) count_change(hooks, process);
}

}  // namespace

Stops::Stops(const KernelHooks& hooks, Scheduler& scheduler, GroupRoles& group_roles,
             const Residents& residents, InFlight& in_flight, Debts& debts, OrphanedGroups& orphaned_groups,
             Parents& parents)
    : hooks_(hooks),
      scheduler_(scheduler),
      group_roles_(group_roles),
      residents_(residents),
      in_flight_(in_flight),
      debts_(debts),
      orphaned_groups_(orphaned_groups),
      parents_(parents) {}

Stops::Change& Stops::change_of(Pid pid) {
  const auto [entry, is_new] = changes_.try_emplace(pid);
  if (is_new) entry->second.token = in_flight_.begin_stop(pid);
  return entry->second;
}

void Stops::begin(Resident& process, int signal, bool as_anchor, bool suspension) {
  // A real stop takes the place of a suspension, and is decided as any other is.
  const bool replaces_suspension = process.pv.is_suspended && !suspension;
  if ((process.pv.stopped_by != 0 && !replaces_suspension) || process.state.has_died()) return;
  Change& change = change_of(process.pv.pid);
  // The parent was alive when it sent the signal, and so anchored the group then, unless the process had
  // already changed group by itself.
  const Pvproc& pv = process.pv;
  const bool lost_parent = pv.parent.pid == init_pid && pv.sid != session_led_by(pv.pid);
  change.sent_while_anchored |= as_anchor && (process.claims_as(Role::anchor) || lost_parent);
  const bool is_being_decided = change.unconditional;
  change.is_suspension = suspension && (change.question == 0 || change.is_suspension);
  change.unconditional = signal == SIGSTOP;
  if (is_being_decided) return;
  process.asking_to_stop = true;
  scheduler_.wake(process);
  group_roles_.update(process);
  ask(process);
}

void Stops::ask(Resident& process) {
  const Pvproc& pv = process.pv;
  changes_.at(pv.pid).question = ++last_question_;
  orphaned_groups_.ask(pv.pgid, [this, pid = pv.pid, group = pv.pgid, question = last_question_](
                                    bool orphaned) { decide(pid, group, question, orphaned); });
}

void Stops::decide(Pid pid, Pgid group, std::uint64_t question, bool orphaned) {
  const auto stop = changes_.find(pid);
  if (stop == changes_.end() || stop->second.question != question) return;
  Resident* process = residents_.find(pid);
  if (process == nullptr || process->state.has_died()) return drop_question(pid);
  Pvproc& pv = process->pv;
  if (pv.pgid != group) {
    stop->second.sent_while_anchored = false;
    return ask(*process);
  }

  if (stop->second.unconditional) {
    pv.stopped_by = SIGSTOP;
    pv.is_suspended = stop->second.is_suspension;
  } else if (const auto info = process->take_signal_in(terminal_stops & ~pv.blocked & ~pv.caught)) {
    // POSIX: nobody would be left to continue it.
    if (orphaned) RARE("terminal stop of an orphaned group is discarded");
    const bool is_for_client = orphaned && info->signal == SIGTSTP && process->is_stopped_for_client();
    if (!orphaned || is_for_client) pv.stopped_by = info->signal;
    // A shell would not notice that a script has paused one of its commands.
    const bool is_noticed = pv.pid == leader_of(pv.job) || info->audience != SignalInfo::Audience::process;
    if (is_for_client && is_noticed) hooks_.first_group_stops(pv.job, SIGTSTP);
  }
  // A sender that has orphaned the group by dying with its node sent the signal first.
  const bool is_overdue = orphaned && stop->second.sent_while_anchored;
  pv.owed_hang_up = pv.stopped_by != 0 && (!orphaned || is_overdue);
  process->asking_to_stop = false;
  scheduler_.wake(*process);
  group_roles_.update(*process);
  if (is_overdue) {
    RARE("a failure orphans a group as it is being stopped");
    orphaned_groups_.ask(group, [](bool) {});
  }
  if (pv.stopped_by != 0 && !pv.is_suspended) report_stop(*process);
  if (pv.stopped_by != 0 && pv.is_suspended) count_suspension(hooks_, *process);
  drop_question(pid);
}

void Stops::report_stop(Resident& process) {
  count_change(hooks_, process);
  process.pproc->once_stopped(
      [this, pid = process.pv.pid, held = parents_.hold_back_stop(process.pv.pid)]() mutable {
        held.reset();
        report_after_debt(pid);
      });
}

void Stops::report_after_debt(Pid pid) {
  const Resident* process = residents_.find(pid);
  if (process == nullptr) return;
  debts_.after(process->pv.job, process->debt, Debts::IfStalled::pass, [this, pid] {
    Resident* stopped = residents_.find(pid);
    if (stopped != nullptr && !stopped->state.has_died()) parents_.report(*stopped);
  });
}

void Stops::resume(Resident& process) {
  process.pv.sigstop.reset();
  process.pv.shares_stop = false;
  if (process.signals) {
    process.signals->discard(terminal_stops);
    // The wait for its handlers starts afresh, since they could not run while the process was stopped.
    process.signals->ticks_waited = 0;
  }
  if (!process.must_yield()) return;
  const Pid pid = process.pv.pid;
  if (process.asking_to_stop) {  // The stop is cancelled without waiting for the tracker, which may be slow.
    process.asking_to_stop = false;
    drop_question(pid);
  }
  const bool was_stopped = std::exchange(process.pv.stopped_by, 0) != 0;
  process.pv.owed_hang_up = false;
  scheduler_.wake(process);
  group_roles_.update(process);
  if (!was_stopped) return;
  if (std::exchange(process.pv.is_suspended, false)) return count_suspension(hooks_, process);
  count_change(hooks_, process);
  report_end_of_stop(process);
}

void Stops::on_sigkill(Resident& process) {
  const Pvproc& pv = process.pv;
  if (process.asking_to_stop) drop_question(pv.pid);
  if (pv.changes == 0) return;
  report_end_of_stop(process);
  for (const Scope scope : {Scope::of(pv.pgid), Scope::of(pv.sid)}) on_leaving(process, scope);
}

void Stops::report_end_of_stop(Resident& process) {
  const Pid pid = process.pv.pid;
  if (Change& change = change_of(pid); change.reports++ == 0)
    change.resumption = in_flight_.begin_resumption(pid);
  parents_.report(process, [this, pid] {
    if (Change& change = changes_.at(pid); --change.reports == 0) in_flight_.end(change.resumption);
    end_if_done(pid);
  });
}

void Stops::on_leaving(const Resident& process, Scope scope) {
  const auto change = changes_.find(process.pv.pid);
  if (change == changes_.end()) return;
  in_flight_.add_scope(change->second.token, scope);
  if (change->second.reports != 0) in_flight_.add_scope(change->second.resumption, scope);
}

void Stops::drop_question(Pid pid) {
  Change& change = changes_.at(pid);
  change.question = 0;
  change.unconditional = false;
  change.sent_while_anchored = false;
  end_if_done(pid);
}

void Stops::end_if_done(Pid pid) {
  if (const Change& change = changes_.at(pid); change.question != 0 || change.reports != 0) return;
  const auto ended = changes_.extract(pid);
  in_flight_.end(ended.mapped().token);
  for (const auto& done : ended.mapped().waiters) done();
}

void Stops::once_changed(Pid pid, std::function<void()> done) {
  const auto change = changes_.find(pid);
  if (change == changes_.end()) return done();
  change->second.waiters.push_back(std::move(done));
}

}  // namespace vproc

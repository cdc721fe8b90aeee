#include "vproc/signals/stops.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {
namespace {

constexpr SignalMask terminal_stops = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);

}  // namespace

void Stops::begin(Resident& process, int signal, bool as_anchor) {
  if (process.pv.stopped_by != 0 || process.dying) return;
  Change& change = changes_[process.pv.pid];
  // Its parent lived to send the signal, and we to get it. Only our own change of group could have come
  // first.
  const Pvproc& pv = process.pv;
  const bool lost_parent = pv.parent.pid == init_pid && pv.sid != session_led_by(pv.pid);
  change.sent_while_anchored |= as_anchor && (process.claims_as(Role::anchor) || lost_parent);
  if (std::exchange(change.unconditional, signal == SIGSTOP)) return;
  process.asking_to_stop = true;
  process.wake();
  core_.orphaned_groups.update_claims(process);
  ask(process);
}

void Stops::ask(Resident& process) {
  const Pvproc& pv = process.pv;
  changes_.at(pv.pid).question = ++last_question_;
  core_.orphaned_groups.ask(pv.pgid, [this, pid = pv.pid, group = pv.pgid, question = last_question_](
                                         bool orphaned) { decide(pid, group, question, orphaned); });
}

void Stops::decide(Pid pid, Pgid group, std::uint64_t question, bool orphaned) {
  const auto stop = changes_.find(pid);
  if (stop == changes_.end() || stop->second.question != question) return;
  Resident* process = core_.residents.find(pid);
  if (process == nullptr || process->dying) return drop_question(pid);
  Pvproc& pv = process->pv;
  if (pv.pgid != group) return stop->second.sent_while_anchored = false, ask(*process);

  if (stop->second.unconditional) {
    pv.stopped_by = SIGSTOP;
  } else if (const auto info = process->take_signal_in(terminal_stops & ~pv.blocked & ~pv.caught)) {
    // POSIX: nobody would be left to continue it.
    if (orphaned) RARE("terminal stop of an orphaned group is discarded");
    if (!orphaned) pv.stopped_by = info->signal;
  }
  // A sender that has orphaned the group by dying with its node sent the signal first.
  const bool is_overdue = orphaned && stop->second.sent_while_anchored;
  pv.owed_hang_up = pv.stopped_by != 0 && (!orphaned || is_overdue);
  process->asking_to_stop = false;
  process->wake();
  core_.orphaned_groups.update_claims(*process);
  if (is_overdue) {
    RARE("a failure orphans a group as it is being stopped");
    core_.orphaned_groups.ask(group, [](bool) {});
  }
  if (pv.stopped_by != 0) {
    ++pv.changes;
    core_.debts.after(pv.job, process->debt, Debts::IfStalled::pass, [this, pid] {
      Resident* stopped = core_.residents.find(pid);
      if (stopped != nullptr && !stopped->dying) core_.parents.report(*stopped);
    });
  }
  drop_question(pid);
}

void Stops::resume(Resident& process) {
  if (process.signals) {
    process.signals->discard(terminal_stops);
    process.signals->ticks_waited = 0;  // Its handlers could not run while it was stopped.
  }
  if (!process.must_yield()) return;
  const Pid pid = process.pv.pid;
  if (std::exchange(process.asking_to_stop, false)) drop_question(pid);  // The tracker may be slow.
  const bool was_stopped = std::exchange(process.pv.stopped_by, 0) != 0;
  process.pv.owed_hang_up = false;
  process.wake();
  core_.orphaned_groups.update_claims(process);
  if (!was_stopped) return;
  ++process.pv.changes;
  ++changes_[process.pv.pid].reports;
  core_.parents.report(process, [this, pid] {
    --changes_.at(pid).reports;
    end_if_done(pid);
  });
}

void Stops::on_leaving(const Resident& process, Scope scope) {
  if (is_changing(process.pv.pid)) changes_.at(process.pv.pid).left.push_back(scope);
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
  for (const auto& done : ended.mapped().waiters) done();
  core_.echoes.on_landing();
}

void Stops::once_changed(Pid pid, std::function<void()> done) {
  is_changing(pid) ? changes_.at(pid).waiters.push_back(std::move(done)) : done();
}

bool Stops::has_changes(Scope scope) const {
  return std::ranges::any_of(changes_, [&](const auto& entry) {
    const auto& [pid, change] = entry;
    const Resident* process = core_.residents.find(pid);
    return process != nullptr && (process->is_in(scope) || std::ranges::count(change.left, scope) != 0);
  });
}

}  // namespace vproc

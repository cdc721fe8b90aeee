#include "vproc/signals/stops.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {
namespace {

constexpr SignalMask terminal_stops = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);

}  // namespace

void Stops::begin(Resident& process, int signal) {
  if (process.pv.stopped_by != 0 || process.dying) return;
  if (std::exchange(undecided_[process.pv.pid].unconditional, signal == SIGSTOP)) return;
  process.asking_to_stop = true;
  process.wake();
  core_.orphaned_groups.update_claims(process);
  ask(process);
}

void Stops::ask(Resident& process) {
  const Pvproc& pv = process.pv;
  undecided_.at(pv.pid).ticket = ++last_ticket_;
  core_.orphaned_groups.ask(pv.pgid, [this, pid = pv.pid, group = pv.pgid, ticket = last_ticket_](
                                         bool orphaned) { decide(pid, group, ticket, orphaned); });
}

void Stops::decide(Pid pid, Pgid group, std::uint64_t ticket, bool orphaned) {
  const auto stop = undecided_.find(pid);
  if (stop == undecided_.end() || stop->second.ticket != ticket) return;
  Resident* process = core_.residents.find(pid);
  if (process == nullptr || process->dying) return forget(pid);
  Pvproc& pv = process->pv;
  if (pv.pgid != group) return ask(*process);

  if (stop->second.unconditional) {
    pv.stopped_by = SIGSTOP;
  } else if (const auto info = process->take_signal_in(terminal_stops & ~pv.blocked & ~pv.caught)) {
    // POSIX: nobody would be left to continue it.
    if (orphaned) RARE("terminal stop of an orphaned group is discarded");
    if (!orphaned) pv.stopped_by = info->signal;
  }
  pv.owed_hang_up = pv.stopped_by != 0 && !orphaned;
  process->asking_to_stop = false;
  process->wake();
  core_.orphaned_groups.update_claims(*process);
  if (pv.stopped_by != 0) {
    ++pv.changes;
    core_.parents.report(*process);
  }
  forget(pid);
}

void Stops::resume(Resident& process) {
  if (process.signals) {
    process.signals->discard(terminal_stops);
    process.signals->fatal_waits_until.reset();  // Its handlers could not run while it was stopped.
  }
  if (!process.must_yield()) return;
  if (std::exchange(process.asking_to_stop, false)) forget(process.pv.pid);  // The tracker may be slow.
  const bool was_stopped = std::exchange(process.pv.stopped_by, 0) != 0;
  process.pv.owed_hang_up = false;
  process.wake();
  core_.orphaned_groups.update_claims(process);
  if (!was_stopped) return;
  ++process.pv.changes;
  core_.parents.report(process);
}

void Stops::forget(Pid pid) {
  const auto stop = undecided_.extract(pid);
  for (const auto& done : stop.mapped().waiters) done();
  core_.echoes.on_landing();
}

void Stops::once_decided(const Resident& process, std::function<void()> done) {
  process.asking_to_stop ? undecided_.at(process.pv.pid).waiters.push_back(std::move(done)) : done();
}

bool Stops::has_undecided(Scope scope) const {
  return std::ranges::any_of(undecided_, [&](const auto& entry) {
    const Resident* process = core_.residents.find(entry.first);
    return process != nullptr && process->is_in(scope);
  });
}

}  // namespace vproc

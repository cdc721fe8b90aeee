#include "vproc/calls/slices.h"
#include "base/invariant.h"

namespace vproc {

Slices::Slices(const KernelHooks& hooks, Scheduler& scheduler, const Residents& residents, Debts& debts,
               Parents& parents, Exits& exits, Signals& signals, Children& children, const Newborns& newborns,
               Moves& moves)
    : hooks_(hooks),
      scheduler_(scheduler),
      residents_(residents),
      debts_(debts),
      parents_(parents),
      exits_(exits),
      signals_(signals),
      children_(children),
      newborns_(newborns),
      moves_(moves) {}

void Slices::step(Resident& resident) {
  INVARIANT(resident.state.is_resident(), "a copy of process {} that is not ours is given a slice",
            resident.pv.pid.number);
  swap_pproc(resident);
  signals_.watch_alarm(resident);
  signals_.take_default_actions(resident);
  if (resident.state.has_died()) return exits_.finish(resident);
  if (resident.state.is(Stage::frozen)) return moves_.advance(resident);
  if (!resident.state.is(Stage::settled) || resident.state.hold() != ProcessState::Hold::none) return;

  parents_.renew_deposits(resident);
  if (resident.is_parked()) return hooks_.room->on_parked_woken(resident);
  const bool held = resident.must_yield();
  if (resident.pproc_stopped != held) {
    resident.pproc_stopped = held;
    if (held) {
      resident.pproc->stop();
    } else {
      resident.pproc->resume();
    }
  }
  if (held) return resident.pproc->on_woken_while_stopped();
  if (resident.awaited_kin != 0) return;
  // A real program can act where we cannot hold it back, so it does not start while it has a debt.
  if (resident.debt != 0 && !resident.can_bear_debt() && debts_.holds_up(resident, Debts::IfStalled::wait))
    return;
  children_.tell_withheld(resident);

  resident.pproc->run();
  swap_pproc(resident);
  if (resident.pproc->is_busy()) scheduler_.note_busy(resident);
  // The process's handlers may have returned, which lets a default action that waited for them go ahead.
  signals_.take_default_actions(resident);
  if (resident.state.has_died()) exits_.finish(resident);
}

void Slices::swap_pproc(Resident& resident) {
  if (!resident.next_pproc) return;
  moves_.on_exec(resident);
  resident.pproc = std::move(resident.next_pproc);
  resident.pproc_stopped = false;
  resident.pproc->bind(resident);
}

bool Slices::must_end_turn() const { return newborns_.is_bursting(); }

bool Slices::takes_long_steps(Pid process) const {
  const Resident* resident = residents_.find(process);
  return resident != nullptr && resident->pproc && resident->pproc->takes_long_steps();
}

}  // namespace vproc

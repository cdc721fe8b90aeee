// What happens to a process when the Scheduler gives it a slice: it takes a default action, goes on with its
// exit or its move, or runs.
#pragma once
#include "vproc/moves/moves.h"
#include "vproc/moves/newborns.h"
#include "vproc/process/debts.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/relatives/children.h"
#include "vproc/reports/exits.h"
#include "vproc/signals/signals.h"

namespace vproc {

class Slices final : public Scheduler::Runner {
 public:
  Slices(const KernelHooks& hooks, Scheduler& scheduler, const Residents& residents, Debts& debts,
         Parents& parents, Exits& exits, Signals& signals, Children& children, const Newborns& newborns,
         Moves& moves);

  void step(Resident& resident) override;
  bool must_end_turn() const override;
  bool takes_long_steps(Pid process) const override;

 private:
  void swap_pproc(Resident& resident);

  const KernelHooks& hooks_;
  Scheduler& scheduler_;
  const Residents& residents_;
  Debts& debts_;
  Parents& parents_;
  Exits& exits_;
  Signals& signals_;
  Children& children_;
  const Newborns& newborns_;
  Moves& moves_;
};

}  // namespace vproc

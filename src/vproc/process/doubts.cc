#include "vproc/process/doubts.h"

namespace vproc {
namespace {

// A need that has been told to end gives a status that says so, whatever its command does.
bool has_fate(const Resident& process) {
  return process.is_tenant() && std::ranges::any_of(process.extras->tenancy->leases, [](const Lease& lease) {
           return lease.fate.has_value();
         });
}

// A runner may end before the process does, or before its heir does. One on another node hears by the heirs.
void tell_runners(const Residents& residents, const Undertaking& undertaking) {
  for (const Undertaking::Share& share : undertaking.shares) {
    Resident* runner = share.doubt != Doubt::none ? residents.find(share.runner) : nullptr;
    if (runner != nullptr && runner->undertaking() != nullptr)
      runner->undertaking()->take_doubts(undertaking);
  }
}

}  // namespace

void note_doubt_of_signal(const Residents& residents, Resident& target, const SignalInfo& signal) {
  Undertaking* undertaking = target.undertaking();
  if (undertaking == nullptr || signal.child || has_fate(target) ||
      (signal.spares_running_needs && !target.is_parked()))
    return;
  if (signal.origin == SignalInfo::Origin::own_alarm) return;
  if (signal.origin == SignalInfo::Origin::parents_death && undertaking->runner() != target.pid()) return;
  const Resident* sender = signal.sender != 0 ? residents.find(Pid{signal.sender}) : nullptr;
  undertaking->note_signal(signal.signal, sender != nullptr ? sender->undertaking() : nullptr);
}

void note_doubt_of_death(const Residents& residents, Resident& process) {
  Undertaking& undertaking = *process.undertaking();
  const Status death = *process.state.death();
  if (!has_fate(process)) {
    if (death == Status::out_of_memory()) undertaking.cast_doubt(Doubt::memory);
    if (death.is_loss()) undertaking.cast_doubt(Doubt::loss);
  }
  for (Undertaking::Share& share : undertaking.shares) {
    if (share.outside_signals != 0 && share.doubt == Doubt::none) share.doubt = Doubt::signal;
  }
  tell_runners(residents, undertaking);
}

}  // namespace vproc

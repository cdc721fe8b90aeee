#include "vproc/process/lost_needs.h"

#include "vproc/kernel.h"

namespace vproc {

bool is_loss_final(const Resident& process) {
  if (Kernel::is_interrupted(process) || process.is_parked()) return false;
  if (process.extras && process.extras->dies_with_parent) return false;  // An attempt, which may be queued.
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  return tenancy == nullptr || std::ranges::none_of(tenancy->leases, &Lease::is_attempt);
}

bool ends_as_lost_need(const Resident& process) {
  if (!process.state.death()->is_loss() || !is_loss_final(process)) return false;
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy != nullptr) return tenancy->command.has_value();
  return process.pv.has_need_to_run || Kernel::waits_for_need(process);
}

}  // namespace vproc

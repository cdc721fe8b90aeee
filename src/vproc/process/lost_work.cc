#include "vproc/process/lost_work.h"

#include "vproc/kernel.h"

namespace vproc {

bool is_loss_final(const Resident& process) {
  if (Kernel::is_interrupted(process) || process.is_parked()) return false;
  if (process.extras && process.extras->dies_with_parent) return false;  // An attempt, which may be queued.
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy == nullptr) return true;
  return !tenancy->is_stray && !tenancy->is_abandoned &&
         std::ranges::none_of(tenancy->leases, &Lease::is_attempt);
}

}  // namespace vproc

#include "vproc/process/group_roles.h"
#include "base/invariant.h"

namespace vproc {

GroupRoles::GroupRoles(Claims& claims) : claims_(claims) {}

void GroupRoles::update(Resident& process) {
  if (process.state.has_finished()) return;
  const Pvproc& pv = process.pv;
  PROTOCOL_INVARIANT(!pv.owed_hang_up || pv.stopped_by != 0,
                     "process {} is owed a hang-up, but is not stopped", pv.pid.number);
  set_claim(process, Role::stopped, pv.stopped_by != 0 || process.asking_to_stop);
  set_claim(process, Role::stranded, pv.stopped_by != 0 && !pv.owed_hang_up && !process.awaits_review);
  set_claim(process, Role::anchor,
            pv.parent.pid != init_pid && pv.parent.sid == pv.sid && pv.parent.pgid != pv.pgid);
  updated(process);
}

void GroupRoles::drop(Resident& process) {
  for (const Role role : {Role::stopped, Role::stranded, Role::anchor}) set_claim(process, role, false);
}

void GroupRoles::set_claim(Resident& process, Role role, bool wanted) {
  if (process.claims_as(role) == wanted) return;
  process.group_roles ^= Resident::flag_for(role);
  const Claim claim{leader_of(process.pv.pgid), role};
  if (wanted) {
    claims_.hold(claim);
  } else {
    claims_.release(claim);
  }
}

}  // namespace vproc

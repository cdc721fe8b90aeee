// The claims that a member makes on its group as an anchor, as stopped or as stranded (see Role). They tell
// the group's tracker where to look when it must find out whether the group is orphaned.
#pragma once

#include "base/event.h"
#include "vproc/process/resident.h"
#include "vproc/tracking/claims.h"

namespace vproc {

class GroupRoles {
 public:
  explicit GroupRoles(Claims& claims);

  // Call after the process's parent, group or stopped state has changed.
  void update(Resident& process);
  void drop(Resident& process);

  Event<const Resident&> updated;

 private:
  void set_claim(Resident& process, Role role, bool wanted);

  Claims& claims_;
};

}  // namespace vproc

// Makes a member's log agree with its database.
#pragma once

#include "cli/guard/member.h"

namespace vproc::guard {

// Leaves it as if the operator had restored that database as a snapshot. It needs `etcdctl`.
Outcome<> restore_own_database(const Member& member);

}  // namespace vproc::guard

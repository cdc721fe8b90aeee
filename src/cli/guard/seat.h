// What a member that cannot prove its disk asks of the other two, while they run. Each function takes one
// step, chosen afresh from their list, since an unanswered call may have taken effect. It gives true when
// done.
#pragma once

#include "cli/guard/member.h"
#include "etcd/wal.h"

namespace vproc::guard {

// Makes it safe to start. The data is deleted, and the member joins as a learner. Under its own ID, the
// leader would count on all that it has ever confirmed. A member that has just been restored keeps its data
// beside two that were not.
Outcome<bool> prepare_seat(const Member& member, const etcd::LogEnd& log);

// For a learner that runs. The others refuse until it has caught up.
bool win_vote(const Member& member);
// Whether it has heard of its promotion. It needs no majority to say so.
bool knows_it_votes(const Member& member);

}  // namespace vproc::guard

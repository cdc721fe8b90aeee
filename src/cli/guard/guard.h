// Starts an etcd member so that an old or empty disk costs no committed entry. Nothing on a disk says that it
// is old, so etcd starts only on one of three proofs that come from elsewhere:
//
//   - The machine's memory testifies that the log ends where etcd left it.
//   - Another member is waiting too, with a lesser log. So the least of the waiting stays out, and the two
//     that can vote have between them the greatest log of the three, which Raft elects.
//     A log that lacks what both others know of the members is the least, however long.
//   - Both others run, and have just shown that each has all that was committed, whatever this one forgot.
//     It then gives up its disk, and gets their data.
//
// Members that were restored from snapshots have equal logs, whatever their databases hold. So only one of
// them keeps its data. The same goes for copies that could not elect a leader: see Revival in standing.h.
#pragma once

#include "cli/guard/member.h"

namespace vproc::guard {

// Waits for a proof, however long, and then becomes etcd. A child stays beside it, to testify when it ends.
// Returns only on failure.
Outcome<> become_etcd(const Member& member);

}  // namespace vproc::guard

// Starts an etcd member so that an old or empty disk costs no committed entry. Nothing on a disk says that it
// is old, so etcd starts only on a proof that comes from elsewhere:
//
//   - The machine's memory testifies that the log ends where etcd left it.
//   - Both others run, and have just shown that each has all that was committed, whatever this one forgot.
//     It then gives up its disk, and gets their data.
//   - Another member is waiting too, with a lesser log of the same cluster. So the least of the waiting stays
//     out, and the two that can vote have between them the greatest log of the three, which Raft elects.
//     An empty disk is no lesser log: what it had is not known.
//   - All three wait to be founded, as the operator has ordered: see restore.h.
#pragma once

#include "cli/guard/member.h"

namespace vproc::guard {

// Waits for a proof, however long, and then becomes etcd. A child stays beside it, to testify when it ends.
// Returns only on failure.
Outcome<> become_etcd(const Member& member);

}  // namespace vproc::guard

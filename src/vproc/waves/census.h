// What follows from a listing that has met every relative of its members: a job's, or the cluster's.
//
// A wave goes ahead of all else that a node sends, so every process is born either ahead of it or behind it.
// A census has only the former. Their ancestors were born ahead of it too, and any of them that has no row is
// dead. No tracker need say so, and none could while that process's origin kept failing and returning.
#pragma once

#include "vproc/waves/chores.h"
#include "vproc/waves/row_tally.h"

namespace vproc {

// Gives orphans their new parents, and adds the zombies that a parent or a subreaper is yet to hear of. The
// tally must outlast the steps, and get nothing more meanwhile.
Chores::Steps conclusion_of_census(RowTally& found, bool has_seen_loss);

}  // namespace vproc

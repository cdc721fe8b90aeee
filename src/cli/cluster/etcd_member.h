// Starts etcd members so that none votes with an empty disk, or one known to be old.
//
// Invariant: a member that has forgotten what it acknowledged never returns under its old ID. Its vote could
// elect a leader that lacks committed entries, and etcd refuses it only if a peer happens to be there to ask.
#pragma once

#include "cli/cluster/folder.h"

namespace vproc::cli {

// Leaves a mark beside the member's data, by which a disk that was lost differs from one not yet used.
Outcome<> note_joined(const Folder& folder, Server member);
bool has_lost_disk(const Folder& folder, Server member);

// Replaces a member that has lost its disk, and refuses one whose data was copied before its last start.
Outcome<> start_etcd_member(const Folder& folder, Server member);

// The others, which must be running, drop a member that is stopped and admit a learner in its place. That
// starts with an empty disk, and gets its vote once it has caught up.
Outcome<> replace_etcd_member(const Folder& folder, Server member);

// Whether it answers, with all that has been committed.
bool has_caught_up(const Folder& folder, Server member);

}  // namespace vproc::cli

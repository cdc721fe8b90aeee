// Gives a local etcd member an empty disk.
#pragma once

#include "cli/cluster/folder.h"

namespace vproc::cli {

// A member that has forgotten its votes must not return under its old ID. So the others, which must be
// running, drop it and admit a new one in its place; it then catches up when started. It must be stopped.
Outcome<> wipe_etcd_member(const Folder& folder, Server member);

}  // namespace vproc::cli

// Where a node's keepers listen for its later daemons: a socket for each, named by its PID, in a folder that
// only the daemons' user may enter.
#pragma once

#include "os/fd.h"

namespace vproc::keeper {

// Each gives no descriptor, and sets errno, if it fails. None waits.
os::Fd open_door(int folder);  // The caller's own.
os::Fd accept_daemon(const os::Fd& door);
os::Fd knock(int folder, pid_t keeper);

void remove_door(int folder, pid_t keeper);

}  // namespace vproc::keeper

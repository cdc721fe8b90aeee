// The watcher: one process for each cluster on a machine. It ends when it has no daemon left to watch.
#pragma once

#include "obituary/protocol.h"

namespace vproc::obituary {

[[noreturn]] void run_watcher();

// For `vp cluster`, whose kills are silent.
void hush(const net::Credentials& credentials, std::vector<NodeId> nodes);
// Returns when there is no watcher, or after some seconds.
void await_watchers_end(const net::Credentials& credentials);

}  // namespace vproc::obituary

// Finds out what became of a detached job whose start was never answered.
#pragma once

#include "client/client.h"
#include "client/job_requests.h"

namespace vproc::client {

// `asked` is the node that was sent the request. Gives nothing if no such job runs or ever will, and fails if
// that cannot be told.
Answer<std::optional<JobRecord>> find_lost_start(Client& cluster, NodeId asked, ClientToken token);

}  // namespace vproc::client

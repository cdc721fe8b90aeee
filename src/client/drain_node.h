#pragma once

#include "client/client.h"
#include "client/farm_requests.h"

namespace vproc::client {

// Gives the order once. If the request has no turn, it first gets one.
void drain_node(Client& client, const DrainNode& request, Client::OnAnswer<DrainNode> done);

}  // namespace vproc::client

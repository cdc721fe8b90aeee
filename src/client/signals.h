// Signals from a client, which may have to repeat the call on another node.
#pragma once

#include "client/client.h"
#include "client/process_requests.h"

namespace vproc::client {

// Settles first who a bare number means, so that no attempt, however late, can reach its next owner,
// or whoever founds the group again.
void send_signal(Client& cluster, SendSignal request, Client::OnAnswer<SendSignal> on_answer,
                 std::function<void(Pid owner)> on_settled = nullptr, IfLost if_lost = IfLost::repeat);

}  // namespace vproc::client

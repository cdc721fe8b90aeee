#include "client/drain_node.h"

namespace vproc::client {

void drain_node(Client& client, const DrainNode& request, Client::OnAnswer<DrainNode> done) {
  client.start(request, [&client, request, done = std::move(done)](const Answer<DrainNode::Reply>& answer) {
    if (!answer || request.turn) return done(answer);
    client.start(DrainNode{request.node, request.wish, answer->turn}, done);
  });
}

}  // namespace vproc::client

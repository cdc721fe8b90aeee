// Each end counts the chunks that are wanted, so that no agent can fill the link between two nodes.
#include "native/host/pages.h"

#include "native/host/stand_in.h"

namespace vproc::stand_in {

using bridge::Order;

void StandIn::on(const bridge::WantChunk& want) {
  if (state_.order != Order::prepare) return;
  if (++chunks_wanted_ > bridge::chunks_in_flight) return agent_->reject("too many requests for memory");
  services_->node.post().send(
      peer_.node, WantChunk{self_->job().id, peer_.key, state_.process, peer_.freezes, want.offset});
}

bool StandIn::pass_on_want(Peer copy, std::uint64_t offset) {
  if (state_.order != Order::freeze || !is_ready_ || copy.node != state_.destination) return false;
  if (copy.freezes != state_.freezes) return false;
  peer_ = copy;
  ++chunks_wanted_;
  agent_->link().send(bridge::WantChunk{state_.process, offset});
  return true;
}

// A chunk for a move that has been given up comes before the Verdict of any later one, when none is wanted.
void StandIn::on(const bridge::Chunk& chunk) {
  if (state_.order != Order::freeze || chunks_wanted_ == 0) return;
  if (chunk.bytes.size() > bridge::chunk_size) return agent_->reject("too large a chunk of memory");
  --chunks_wanted_;
  services_->node.post().send(peer_.node, Chunk{self_->job().id, peer_.key, chunk.bytes});
}

void StandIn::pass_on_chunk(NodeId from, std::string_view bytes) {
  if (state_.order != Order::prepare || from != peer_.node || chunks_wanted_ == 0) return;
  --chunks_wanted_;
  agent_->link().send(bridge::Chunk{state_.process, bytes});
}

}  // namespace vproc::stand_in

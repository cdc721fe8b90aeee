#include "native/host/pages.h"

#include "native/host/stand_in.h"

namespace vproc::stand_in {
namespace {

constexpr std::size_t least_window = 2, widest_window = 6;  // The widest leaves room in the link's own.
constexpr Duration tolerable_queue = 10ms;
// For either agent to get on with a move. The destination's may first have to find files on a slow server.
constexpr Duration move_patience = 10s;

}  // namespace

struct ChunkQueues::GotChunk {
  static constexpr std::string_view name = "native.GotChunk";
};

ChunkQueues::ChunkQueues(Post& post, Roster& roster, Timers& timers) : post_(post), timers_(timers) {
  post.on<GotChunk>(lifetime_.guard([this](Incarnation from, GotChunk) { on_acknowledged(from.node); }));
  roster.on_change(lifetime_.guard([this](const ViewChange& change) {
    std::erase_if(queues_, [&](const auto& entry) { return change.has_died(entry.first); });
  }));
}

void ChunkQueues::send(NodeId to, const Chunk& chunk) {
  Queue& queue = queues_[to];
  if (queue.in_flight.size() >= queue.window) {
    queue.waiting.push_back({chunk.job, chunk.copy, std::string(chunk.head), std::string(chunk.bytes)});
    return;
  }
  queue.in_flight.push_back(timers_.now());
  post_.send(to, chunk, Urgency::prompt, Bearing::none());
}

void ChunkQueues::acknowledge(Incarnation from) {
  post_.send(from, GotChunk{}, Urgency::prompt, Bearing::none());
}

void ChunkQueues::on_acknowledged(NodeId node) {
  const auto found = queues_.find(node);
  if (found == queues_.end()) return;
  Queue& queue = found->second;
  const Duration delay = timers_.now() - queue.in_flight.front();
  queue.in_flight.pop_front();
  queue.quickest = std::min(queue.quickest, delay);
  const bool is_slow = delay > queue.quickest + tolerable_queue;
  queue.window = std::clamp(is_slow ? queue.window - 1 : queue.window + 1, least_window, widest_window);
  for (; !queue.waiting.empty() && queue.in_flight.size() < queue.window; queue.waiting.pop_front()) {
    const Waiting& next = queue.waiting.front();
    send(node, {next.job, next.copy, next.head, next.bytes});
  }
  if (queue.in_flight.empty()) queues_.erase(found);
}

// Each end counts the chunks that are wanted, so that no agent can fill a daemon's memory.
void StandIn::on(const bridge::WantChunk& /*want*/) {
  if (state_.order != bridge::Order::prepare) return;
  if (++chunks_wanted_ > bridge::chunks_in_flight) return agent_->reject("too many requests for memory");
  services_->node.post().send(peer_.node,
                              WantChunk{self_->job().id, peer_.key, state_.process, peer_.transfer},
                              Urgency::prompt, Bearing::none());
}

// If the move has been given up, the copy is about to hear so.
void StandIn::pass_on_want(Peer copy) {
  if (is_gone_ || copy.transfer != transfer() || copy.node != state_.destination) return;
  peer_ = copy;
  ++chunks_wanted_;
  if (move_waits_since_) await_move_step();
  agent_->link().send(bridge::WantChunk{state_.process, copy.transfer});
}

void StandIn::on(const bridge::Chunk& chunk) {
  if (chunk.transfer != transfer() || transfer() == 0 || chunks_wanted_ == 0) return;
  if (chunk.bytes.size() > bridge::chunk_size || chunk.head.size() > bridge::longest_chunk_head)
    return agent_->reject("too large a chunk of memory");
  --chunks_wanted_;
  services_->chunks.send(peer_.node, {self_->job().id, peer_.key, chunk.head, chunk.bytes});
}

void StandIn::pass_on_chunk(NodeId from, const Chunk& chunk) {
  if (state_.order != bridge::Order::prepare || from != peer_.node || chunks_wanted_ == 0) return;
  --chunks_wanted_;
  agent_->link().send(bridge::Chunk{state_.process, peer_.transfer, chunk.head, chunk.bytes});
}

std::uint64_t StandIn::transfer() const {
  if (state_.copying != 0) return state_.copying;
  return state_.order == bridge::Order::freeze ? state_.freezes : 0;
}

void StandIn::copy_ahead(std::function<void(Copying)> on_change) {
  state_.copying = state_.freezes;
  on_copied_ = std::move(on_change);
  run_again();
}

void StandIn::on(const bridge::Copied& copied) {
  const auto on_copied = on_copied_;  // It may end the copy.
  if (on_copied && copied.transfer == state_.copying)
    on_copied(copied.has_caught_up ? Copying::caught_up : Copying::spoilt);
}

bool StandIn::has_move_stalled() const {
  return move_waits_since_ && services_->node.timers().now() - *move_waits_since_ >= move_patience;
}

}  // namespace vproc::stand_in

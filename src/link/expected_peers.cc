#include "link/expected_peers.h"

#include <algorithm>

namespace vproc {
namespace {

constexpr std::size_t most_handshakes = 16;
constexpr Duration shortest_pause = 10ms;
constexpr Duration time_to_connect = 1s;  // For TCP itself, which a busy daemon does not delay.
constexpr Duration longest_handshake = 30s;

}  // namespace

ExpectedPeers::ExpectedPeers(Timers& timers, Hooks hooks)
    : timers_(timers), hooks_(std::move(hooks)), timer_(timers, [this] { connect_some(); }) {}

void ExpectedPeers::add(const std::vector<NodeId>& nodes) {
  if (nodes.empty()) return;
  for (const NodeId node : nodes) {
    if (hooks_.is_connected(node)) continue;
    std::erase(waiting_, node);
    waiting_.push_back(node);
  }
  if (!waiting_.empty()) connect_some();
}

bool ExpectedPeers::is_over(const Handshake& handshake) const {
  const Duration age = timers_.now() - handshake.began;
  return hooks_.is_connected(handshake.node) || age > longest_handshake ||
         (age > time_to_connect && !hooks_.reaches(handshake.node));
}

void ExpectedPeers::connect_some() {
  if (hooks_.is_farm_slow()) return timer_.set_within(time_to_connect);
  std::erase_if(handshakes_, [this](const Handshake& handshake) { return is_over(handshake); });
  for (; !waiting_.empty() && handshakes_.size() < most_handshakes; waiting_.pop_back()) {
    const NodeId node = waiting_.back();
    if (hooks_.is_connected(node) || std::ranges::count(handshakes_, node, &Handshake::node) != 0) continue;
    hooks_.connect(node);
    handshakes_.push_back({node, timers_.now()});
  }
  if (!waiting_.empty())
    timer_.set_within(std::max(shortest_pause, timers_.now() - handshakes_.back().began));
}

}  // namespace vproc

#include "node/node.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr std::size_t most_inbound = 64 << 20;  // Beyond it packets are dropped, and so sent again later.
constexpr std::size_t rounds_per_turn = 8;

}  // namespace

Node::Node(Incarnation self, const NodeOptions& options, NodeDriver driver)
    : driver_(std::move(driver)),
      slices_per_turn_(options.slices_per_turn),
      roster_(self),
      post_(roster_, timers_),
      links_(roster_, timers_, post_, options.links, driver_.links),
      barrier_(roster_, post_),
      kernel_(roster_, timers_, post_, barrier_, options.kernel),
      balance_(roster_, timers_, post_, barrier_, kernel_, driver_.set_draining, options.kernel.seed) {}

void Node::install(View view) {
  if (view.number > (next_view_ ? *next_view_ : roster_.view()).number) next_view_ = std::move(view);
}

void Node::receive(std::string_view packet) {
  if (inbound_.bytes() < most_inbound) inbound_.push(no_node, packet);
}

Load Node::heartbeat(const LoadHints& hints) {
  const Load load = balance_.measure(hints);
  if (has_lease() && balance_.balancer().wants_review()) submit([this] { balance_.balancer().review(); });
  return load;
}

void Node::shrink_to_fit(std::function<void()> done) {
  submit([this, done = std::move(done)] {
    inbound_.shrink_to_fit();
    links_.outgoing().shrink_to_fit();
    kernel_.shrink_to_fit();
    done();
  });
}

void Node::turn(Instant now) {
  if (!has_lease() || (roster_.view().number == 0 && !next_view_)) return;
  timers_.set_now(now);
  take_inputs();
  timers_.fire_due();  // After the inputs, which may be the very answers that a timer is waiting for.
  work();
  flush();
}

void Node::take_inputs() {
  if (next_view_) {
    roster_.install(*std::exchange(next_view_, std::nullopt));
    links_.release_held();
  }
  inbound_.drain([this](NodeId, std::string_view packet) {
    links_.receive(packet);
    return true;
  });
  for (const auto& task : std::exchange(tasks_, {})) task();
}

// Goes round several times, so that a short chain of local steps ends in this turn and shares its batches.
void Node::work() {
  const std::size_t slices = std::max<std::size_t>(slices_per_turn_ / rounds_per_turn, 1);
  for (std::size_t round = 0; round < std::min(rounds_per_turn, slices_per_turn_); ++round) {
    post_.deliver_local();
    kernel_.run(slices);
    if ((!post_.has_local() && !kernel_.has_work()) || driver_.is_overdue()) break;
  }
  kernel_.place_children();
}

void Node::flush() {
  links_.flush();
  links_.outgoing().drain([this](NodeId hop, std::string_view packet) {
    if (!has_lease()) return false;
    driver_.transmit(hop, packet);
    return true;
  });
  flush_owed_ = !links_.outgoing().empty() || !has_lease();
  if (flush_owed_) {
    RARE("node: lease lapsed during a turn");
    return;
  }
  for (const auto& hook : on_flush_) hook();
}

std::optional<Instant> Node::next_deadline() const {
  if (!has_lease()) return std::nullopt;
  if (next_view_) return timers_.now();
  if (roster_.view().number == 0) return std::nullopt;
  const bool busy =
      !inbound_.empty() || !tasks_.empty() || flush_owed_ || post_.has_local() || kernel_.has_work();
  return busy ? timers_.now() : timers_.next_deadline();
}

}  // namespace vproc

#include "node/node.h"

#include "room/matcher.h"

#include <algorithm>
#include <array>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr std::size_t most_inbound = 64 << 20;  // Beyond it packets are dropped, and so sent again later.
constexpr std::size_t rounds_per_turn = 8;

}  // namespace

Node::Node(Incarnation self, const NodeOptions& options, NodeDriver driver)
    : driver_(std::move(driver)),
      slices_per_turn_(options.slices_per_turn),
      roster_(self, driver_.share_memory),
      post_(roster_, timers_, driver_.spell_ends),
      links_(roster_, timers_, post_, options.links, driver_.links),
      barrier_(roster_, timers_, post_),
      kernel_(roster_, timers_, post_, barrier_, options.kernel),
      room_(roster_, timers_, post_, kernel_, driver_.on_record),
      memory_watch_(roster_, timers_, kernel_, room_),
      balance_(roster_, timers_, post_, barrier_, kernel_, room_, memory_watch_, driver_.closing,
               options.kernel.seed) {
  room_.matcher().lossy = driver_.lossy;
}

void Node::follow(ViewNews news) {
  if (news.view.number <= (next_view_ ? next_view_->view : roster_.view()).number) return;
  if (next_view_) return next_view_->add(std::move(news));
  next_view_ = std::move(news);
}

void Node::receive(std::string_view packet) {
  if (inbound_.bytes() < most_inbound) inbound_.push(no_node, packet);
}

void Node::note_memory(std::uint64_t total, std::uint64_t available) {
  if (memory_watch_.note_machine(total, available) && has_lease())
    submit([this] { memory_watch_.act_on_machine(); });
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
  // Invariant: a node that has a lease answers. Were it to work first, every turn could outlast its lease.
  if (flush_owed_) return flush();
  // Timers come after the inputs, which may be the very answers that they are waiting for.
  static constexpr std::array steps{&Node::take_packets,  &Node::run_tasks, &Node::fire_timers,
                                    &Node::deliver_local, &Node::work,      &Node::place_children,
                                    &Node::flush};
  post_.resume();
  while (!post_.is_paused() && next_step_ < steps.size()) (this->*steps[next_step_++])();
  next_step_ %= steps.size();
}

void Node::take_packets() {
  if (next_view_) {
    roster_.follow(*std::exchange(next_view_, std::nullopt));
    links_.release_held();
  }
  bool enough = false;
  inbound_.drain([&](NodeId, std::string_view packet) {
    if (enough || post_.is_paused()) return false;
    links_.receive(packet);
    enough = driver_.spell_ends();
    return true;
  });
}

void Node::run_tasks() {
  auto due = std::exchange(tasks_, {});
  auto next = due.begin();
  for (bool enough = false; next != due.end() && !enough; enough = driver_.spell_ends()) (*next++)();
  tasks_.insert(tasks_.begin(), std::move_iterator(next), std::move_iterator(due.end()));
}

void Node::fire_timers() { timers_.fire_due(driver_.spell_ends); }

// Goes round several times, so that a short chain of local steps ends in this turn and shares its batches.
void Node::work() {
  const std::size_t slices = std::max<std::size_t>(slices_per_turn_ / rounds_per_turn, 1);
  for (std::size_t rounds_left = std::min(rounds_per_turn, slices_per_turn_); !post_.is_paused();) {
    if (!kernel_.run(slices)) return;
    if (rounds_left-- <= 1 || (!post_.has_local() && !kernel_.has_work()) || driver_.spell_ends()) return;
    post_.deliver_local();
  }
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
  const bool busy = next_step_ != 0 || !inbound_.empty() || !tasks_.empty() || flush_owed_ ||
                    post_.has_local() || kernel_.has_work();
  return busy ? timers_.now() : timers_.next_deadline();
}

}  // namespace vproc

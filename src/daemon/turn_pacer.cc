#include "daemon/turn_pacer.h"

#include <utility>

#include "membership/charter.h"
#include "membership/loop_watch.h"

namespace vproc {
namespace {

constexpr Duration starvation = 150ms;
constexpr Duration longest_wait_with_clients = 1s;  // A client leaves a node that is silent for two.
constexpr Duration longest_wait = 10s;
// A node in line looks so often, on average, for places that the dead have left.
constexpr std::chrono::milliseconds usual_rest = 400ms;
constexpr std::size_t smallest_crowd = 64, large_change = 16;
constexpr std::size_t least_cores_to_favour = 4 * membership::most_coordinators;

}  // namespace

TurnPacer::TurnPacer(net::Turnstile& turnstile, NodeId self, std::size_t cores, std::uint64_t seed,
                     std::function<void(NodeId)> wake)
    : turnstile_(turnstile), self_(self), wake_(std::move(wake)), cores_(cores), random_(seed) {}

void TurnPacer::note_lateness(Instant now, Duration lateness) {
  if (lateness > starvation) turnstile_.note_starvation(now);
}

void TurnPacer::note_view(Instant now, std::size_t changes) {
  if (changes >= large_change) turnstile_.note_starvation(now);
}

bool TurnPacer::favours_coordinators(std::size_t nodes) const {
  return cores_ >= least_cores_to_favour && nodes > LoopWatch::most_nodes_per_core * cores_;
}

bool TurnPacer::begin_turn(Instant now, std::size_t nodes, bool has_clients) {
  if (waiting_since_)
    note_lateness(now, now - *waiting_since_);  // A short wait is no reason to keep the line.
  if ((place_ = turnstile_.enter(self_, now))) return true;
  if (now < rests_until_) return false;
  if (nodes < smallest_crowd || !turnstile_.is_in_force(now)) return true;
  if (!waiting_since_) turnstile_.join_line(self_);
  waiting_since_ = waiting_since_.value_or(now);
  hand_on(now);
  if ((place_ = turnstile_.enter(self_, now))) return true;
  const Instant at_the_latest = *waiting_since_ + (has_clients ? longest_wait_with_clients : longest_wait);
  rests_until_ =
      std::min<Instant>(now + usual_rest / 2 + 1ms * (random_() % usual_rest.count()), at_the_latest);
  return now >= at_the_latest;
}

void TurnPacer::end_turn(Instant now) {
  rests_until_ = {};
  if (std::exchange(waiting_since_, std::nullopt)) turnstile_.leave_line(self_);
  if (!place_) return;
  const net::Turnstile::Place place = *std::exchange(place_, std::nullopt);
  if (turnstile_.is_held_by(place, self_)) turnstile_.leave(place);
  hand_on(now);
}

void TurnPacer::hand_on(Instant now) {
  turnstile_.hand_on(now, 2 * cores_, [this](NodeId node) {
    if (node != self_) wake_(node);
  });
}

}  // namespace vproc

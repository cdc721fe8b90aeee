#include "daemon/turn_pacer.h"

#include <utility>

namespace vproc {
namespace {

constexpr Duration starvation = 150ms;
constexpr Duration longest_wait = 1s;  // A client leaves a node that is silent for two.
constexpr Duration rest_for_each_node =
    std::chrono::microseconds(25);  // So the machine makes 80,000 tries a second.
constexpr std::size_t smallest_crowd = 64;

}  // namespace

TurnPacer::TurnPacer(net::Turnstile& turnstile, std::size_t cores, std::uint64_t seed)
    : turnstile_(turnstile), places_(2 * cores), random_(seed) {}

void TurnPacer::note_lateness(Instant now, Duration lateness) {
  if (lateness > starvation) turnstile_.note_starvation(now);
}

bool TurnPacer::begin_turn(Instant now, std::size_t nodes) {
  if (now < rests_until_) return false;
  if (nodes < smallest_crowd || !turnstile_.is_in_force(now)) return true;
  place_ = turnstile_.enter(now, places_);
  waiting_since_ = waiting_since_.value_or(now);
  if (place_ || now - *waiting_since_ >= longest_wait) return true;
  rests_until_ = now + rest_for_each_node * (1 + random_() % nodes);
  return false;
}

void TurnPacer::end_turn() {
  waiting_since_.reset();
  if (const auto place = std::exchange(place_, std::nullopt)) turnstile_.leave(*place);
}

}  // namespace vproc

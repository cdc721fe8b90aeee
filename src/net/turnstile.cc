#include "net/turnstile.h"

#include <algorithm>
#include <bit>

namespace vproc::net {
namespace {

constexpr Duration span = 1s, time_to_enter = 100ms;

// Either way round, since the caller may have waited for a processor since it read the clock.
bool is_within(Duration limit, Instant one, Instant other) { return std::chrono::abs(one - other) < limit; }

}  // namespace

void Turnstile::note_starvation(Instant now) {
  if (!is_within(span / 8, starved_at_, now)) starved_at_ = now;
}

bool Turnstile::is_in_force(Instant now) const { return is_within(span, starved_at_, now); }

NodeId Turnstile::next_in_line() const {
  const std::size_t first = last_served_ + 1;
  for (std::size_t step = 0; step <= line_.size(); ++step) {
    const std::size_t word = (first / 64 + step) % line_.size();
    const std::uint64_t nodes = line_[word] & ~std::uint64_t{0} << (step == 0 ? first % 64 : 0);
    if (nodes != 0) return static_cast<NodeId>(word * 64 + std::countr_zero(nodes));
  }
  return no_node;
}

// Whoever frees a place or joins the line calls this afterwards, so no node waits beside a free place.
void Turnstile::hand_on(Instant now, std::size_t places, const std::function<void(NodeId)>& wake) {
  for (Place place = 0; place < std::min(places, taken_at_.size());) {
    Instant taken = taken_at_[place];
    if (is_within(span, taken, now)) {
      ++place;
      continue;
    }
    const NodeId node = next_in_line();
    if (node == no_node) return;
    if (!taken_at_[place].compare_exchange_strong(taken, now - span + time_to_enter)) continue;
    if ((line_[number_of(node) / 64].fetch_and(~bit_of(node)) & bit_of(node)) == 0) {
      leave(place);  // Another has just served that node.
      continue;
    }
    last_served_ = number_of(node);
    holders_[place] = node;
    handed_[number_of(node)] = static_cast<std::uint16_t>(place + 1);
    wake(node);
  }
}

std::optional<Turnstile::Place> Turnstile::enter(NodeId node, Instant now) {
  std::atomic<std::uint16_t>& handed = handed_[number_of(node)];
  if (handed == 0) return std::nullopt;
  const Place place = handed.exchange(0) - 1;
  if (is_held_by(place, node)) taken_at_[place] = now;
  return place;
}

}  // namespace vproc::net

#include "net/turnstile.h"

#include <algorithm>

namespace vproc::net {
namespace {

constexpr Duration span = 1s;

// Either way round, since the caller may have waited for a processor since it read the clock.
bool is_within(Duration limit, Instant one, Instant other) { return std::chrono::abs(one - other) < limit; }

}  // namespace

void Turnstile::note_starvation(Instant now) {
  if (!is_within(span / 8, starved_at_, now)) starved_at_ = now;
}

bool Turnstile::is_in_force(Instant now) const { return is_within(span, starved_at_, now); }

std::optional<Turnstile::Place> Turnstile::enter(Instant now, std::size_t places) {
  for (Place place = 0; place < std::min(places, taken_at_.size()); ++place) {
    Instant taken = taken_at_[place];
    if (!is_within(span, taken, now) && taken_at_[place].compare_exchange_strong(taken, now)) return place;
  }
  note_starvation(now);
  return std::nullopt;
}

}  // namespace vproc::net

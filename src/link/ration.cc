#include "link/ration.h"

#include <algorithm>
#include <utility>

namespace vproc {
namespace {

constexpr Duration halving_period = 2s;
constexpr std::int64_t most_halvings = 5;

}  // namespace

Ration::Ration(const Timers& timers, Size size)
    : timers_(timers), size_(size), left_(static_cast<double>(size.at_once)) {}

double Ration::share_left() {
  add(0);
  return left_ / static_cast<double>(size_.at_once);
}

Duration Ration::wait() {
  return is_available() ? Duration() : std::chrono::duration_cast<Duration>(each() * (1 - left_));
}

void Ration::spend(std::size_t units) { add(-static_cast<double>(units)); }

void Ration::give_back(std::size_t units) { add(static_cast<double>(units)); }

void Ration::add(double units) {
  const auto whole = static_cast<double>(size_.at_once);
  const std::chrono::duration<double> passed = timers_.now() - std::exchange(counted_at_, timers_.now());
  left_ = std::min(left_ + passed / each(), whole);
  if (left_ >= whole / 2) short_since_.reset();
  left_ = std::min(left_ + units, whole);
  if (left_ <= 0 && !short_since_) short_since_ = timers_.now();
}

Duration Ration::each() const {
  if (!short_since_) return size_.each;
  return size_.each * (1 << std::min((timers_.now() - *short_since_) / halving_period, most_halvings));
}

}  // namespace vproc

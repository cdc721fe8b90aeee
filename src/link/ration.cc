#include "link/ration.h"

#include <algorithm>
#include <utility>

namespace vproc {
namespace {

constexpr Duration halving_period = 2s;
constexpr Duration calm_spell = 5s;
constexpr std::int64_t most_halvings = 5;

}  // namespace

Ration::Ration(const Timers& timers, Size size)
    : timers_(timers), size_(size), left_(static_cast<double>(size.at_once)) {}

double Ration::share_left() {
  add(0);
  return left_ / static_cast<double>(size_.at_once);
}

bool Ration::is_available() {
  if (share_left() > 0) return true;
  short_until_ = std::max(short_until_, timers_.now() + calm_spell);
  return false;
}

Duration Ration::wait() {
  if (is_available()) return {};
  const auto span = std::chrono::duration_cast<Duration>(each() * (1 - left_));
  short_until_ = std::max(short_until_, timers_.now() + span + calm_spell);
  return span;
}

void Ration::spend(std::size_t units) { add(-static_cast<double>(units)); }

void Ration::give_back(std::size_t units) { add(static_cast<double>(units)); }

void Ration::refill_until(Instant time) {
  const std::chrono::duration<double> passed = time - std::exchange(counted_at_, time);
  left_ += passed / each();
}

void Ration::add(double units) {
  if (short_since_ && short_until_ < timers_.now()) {
    refill_until(short_until_);
    short_since_.reset();
  }
  refill_until(timers_.now());
  const auto whole = static_cast<double>(size_.at_once);
  if (left_ >= whole / 2) short_since_.reset();
  left_ = std::min(std::min(left_, whole) + units, whole);
  if (left_ > 0 || units >= 0) return;
  short_since_ = short_since_.value_or(timers_.now());
  short_until_ = std::max(short_until_, timers_.now() + calm_spell);
}

Duration Ration::each() const {
  if (!short_since_) return size_.each;
  return size_.each * (1 << std::min((timers_.now() - *short_since_) / halving_period, most_halvings));
}

}  // namespace vproc

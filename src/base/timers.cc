#include "base/timers.h"

#include <algorithm>

namespace vproc {

void Timers::fire_due(const std::function<bool()>& enough) {
  const std::uint64_t first_new = next_order_;
  while (!heap_.empty() && heap_.front().at <= now_ && heap_.front().order < first_new) {
    const auto action = heap_.front().timer->action_;  // A copy, since it may destroy its timer.
    remove(0);
    action();
    if (enough()) return;
  }
}

std::optional<Instant> Timers::next_deadline() const {
  if (heap_.empty()) return std::nullopt;
  return heap_.front().at;
}

void Timers::insert(Timer& timer, Instant at) {
  heap_.emplace_back();
  sift(heap_.size() - 1, {at, next_order_++, &timer});
}

void Timers::remove(std::size_t slot) {
  heap_[slot].timer->slot_ = Timer::unset;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (slot < heap_.size()) sift(slot, last);
}

// Puts `entry` in the hole at `slot`, or as far above or below it as the heap's order needs.
void Timers::sift(std::size_t slot, Entry entry) {
  const auto fill_from = [&](std::size_t from) {
    heap_[slot] = heap_[from];
    heap_[slot].timer->slot_ = slot;
    slot = from;
  };
  while (slot > 0 && entry.before(heap_[(slot - 1) / 2])) fill_from((slot - 1) / 2);
  for (std::size_t child = 2 * slot + 1; child < heap_.size(); child = 2 * slot + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].before(heap_[child])) ++child;
    if (!heap_[child].before(entry)) break;
    fill_from(child);
  }
  heap_[slot] = entry;
  entry.timer->slot_ = slot;
}

void Timer::set(Duration from_now) {
  constexpr Duration longest = std::chrono::years(100);  // Keeps the sum from overflowing.
  cancel();
  timers_.insert(*this, timers_.now() + std::clamp(from_now, Duration::zero(), longest));
}

void Timer::set_within(Duration from_now) {
  if (!is_set() || remaining() > from_now) set(from_now);
}

void Timer::cancel() {
  if (is_set()) timers_.remove(slot_);
}

Duration Timer::remaining() const {
  return is_set() ? std::max(timers_.heap_[slot_].at - timers_.now(), Duration::zero()) : Duration::zero();
}

}  // namespace vproc

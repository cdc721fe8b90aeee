#include "link/recorder.h"

#include <algorithm>
#include <bit>

namespace vproc {
namespace {

// The ring doubles only on a node so busy that it would otherwise hold less than `least_span`.
constexpr std::size_t usual_size = 1 << 10, largest_size = 1 << 15;
constexpr Duration least_span = 500ms;
constexpr std::uint64_t largest_value = (1 << 24) - 1;

Recorder::Event event_at(Instant time, Recorder::Kind kind, std::string_view name, NodeId peer,
                         std::uint32_t job, std::uint64_t value) {
  return {.name = name.data(),
          .microseconds = microseconds_in(time.time_since_epoch()),
          .peer = peer,
          .job = job,
          .value = static_cast<std::uint32_t>(std::min(value, largest_value)),
          .kind = kind};
}

}  // namespace

std::uint64_t microseconds_in(Duration time) {
  return std::chrono::floor<std::chrono::microseconds>(time).count();
}

void Recorder::count(Kind kind, std::string_view name, NodeId peer, std::uint32_t job) {
  const Event event = event_at(timers_.now(), kind, name, peer, job, 1);
  if (!ring_.empty()) {
    Event& last = ring_[latest_];
    if (last.name == event.name && last.peer == peer && last.job == job &&
        last.microseconds == event.microseconds) {
      ++last.value;
      return;
    }
  }
  add(event);
}

void Recorder::note(Kind kind, std::string_view name, NodeId peer, std::size_t value, std::uint32_t job) {
  add(event_at(timers_.now(), kind, name, peer, job, value));
}

void Recorder::span(std::string_view name, Instant start, Instant end) {
  add(event_at(end, Kind::span, name, no_node, 0, microseconds_in(end - start)));
}

void Recorder::add(const Event& event) {
  const bool is_full = ring_.size() >= usual_size && std::has_single_bit(ring_.size());
  if (is_full) {
    const std::size_t oldest = next_ % ring_.size();
    const bool is_too_short = ring_[oldest].microseconds + microseconds_in(least_span) > event.microseconds;
    next_ = oldest;
    if (is_too_short && ring_.size() < largest_size) {
      std::ranges::rotate(ring_, ring_.begin() + static_cast<std::ptrdiff_t>(oldest));
      next_ = ring_.size();
    }
  }
  latest_ = next_++;
  if (latest_ == ring_.size()) {
    ring_.push_back(event);
  } else {
    ring_[latest_] = event;
  }
}

std::vector<Recorder::Event> Recorder::events() const {
  std::vector<Event> all(ring_.size());
  std::ranges::rotate_copy(ring_, ring_.begin() + static_cast<std::ptrdiff_t>(next_), all.begin());
  return all;
}

}  // namespace vproc

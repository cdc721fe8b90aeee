// Time as the deciding code sees it: whoever drives a node says what time it is.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace vproc {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
// Instants of different nodes are unrelated, so only durations travel.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

class Timer;

class Timers {
 public:
  Instant now() const { return now_; }
  void set_now(Instant now) { now_ = now; }
  // Runs the timers that are due, earliest first. One that is set meanwhile waits for the next call, and so
  // do the rest once `enough` says so.
  void fire_due(const std::function<bool()>& enough = [] { return false; });
  std::optional<Instant> next_deadline() const;

 private:
  friend class Timer;
  struct Entry {
    Instant at;
    std::uint64_t order;
    Timer* timer;
    bool before(const Entry& other) const { return at != other.at ? at < other.at : order < other.order; }
  };
  void insert(Timer& timer, Instant at);
  void remove(std::size_t slot);
  void sift(std::size_t slot, Entry entry);

  std::vector<Entry> heap_;
  Instant now_{};
  std::uint64_t next_order_ = 0;
};

// Destroying a timer cancels it. Its action may set it again, or destroy it.
class Timer {
 public:
  Timer(Timers& timers, std::function<void()> action) : timers_(timers), action_(std::move(action)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void set(Duration from_now);
  // Like set, but never puts off a timer that is already set.
  void set_within(Duration from_now);
  void cancel();
  bool is_set() const { return slot_ != unset; }
  Duration remaining() const;

 private:
  friend class Timers;
  static constexpr std::size_t unset = -1;
  Timers& timers_;
  std::function<void()> action_;
  std::size_t slot_ = unset;
};

}  // namespace vproc

// Slows a process whose memory is being copied, by pausing it many times a second.
#pragma once

#include <algorithm>
#include <optional>

#include "base/timers.h"

namespace vproc::native {

class Throttle {
 public:
  bool is_paused() const { return is_paused_; }

  // Lets the process run for `share` of its time. Gives how soon to be called again, if at all.
  std::optional<Duration> pace(double share, Instant now) {
    if (share >= 1) {
      *this = {};
      return std::nullopt;
    }
    if (now < until_) return until_ - now;
    // On a busy machine it may have run for longer than was meant, and the pause makes up for that.
    const Duration last = now - std::exchange(since_, now);
    is_paused_ = !is_paused_;
    const auto next = is_paused_ ? last * ((1 - share) / share) : period * share;
    until_ = now + std::min(std::chrono::duration_cast<Duration>(next), longest_pause);
    return until_ - now;
  }

  void end_pause() {
    if (is_paused_) until_ = {};
  }

 private:
  static constexpr Duration period = 20ms, longest_pause = 100ms;

  bool is_paused_ = false;
  Instant since_ = std::chrono::steady_clock::now(), until_;
};

}  // namespace vproc::native

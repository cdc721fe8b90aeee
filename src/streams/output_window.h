// How much output a client lets all of a job's nodes have on its way: what has lately arrived in half a
// second. More would only stand in the queues of a slow link, ahead of Ctrl-C and of other jobs.
#pragma once

#include <algorithm>

#include "base/timers.h"

namespace vproc::streams {

class OutputWindow {
 public:
  void count(std::size_t bytes, Instant now) {
    advance(now);
    latest_ += bytes;
  }
  std::size_t credit(Instant now) {
    advance(now);
    return std::clamp(latest_ + earlier_, least, most);
  }

 private:
  static constexpr std::size_t least = 256 << 10, most = 4 << 20;
  static constexpr Duration period = 250ms;

  void advance(Instant now) {
    if (now - began_ < period) return;
    earlier_ = now - began_ < 2 * period ? latest_ : 0;
    latest_ = 0;
    began_ = now;
  }

  Instant began_{};
  std::size_t latest_ = 0, earlier_ = 0;  // In the period that began then, and in the one before.
};

}  // namespace vproc::streams

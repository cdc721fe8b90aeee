// An allowance for work that silence causes. Silence is most often load, which such work would keep up.
//
// It refills with time, and the more slowly the longer it has been wanted in vain.
#pragma once

#include <cstddef>
#include <optional>

#include "base/timers.h"

namespace vproc {

class Ration {
 public:
  struct Size {
    std::size_t at_once;
    Duration each;  // How soon one unit comes back, before any back-off.
  };

  Ration(const Timers& timers, Size size);

  // How much of it is left, up to 1. It is below 0 while it is overdrawn.
  double share_left();
  bool is_available();
  // It is not available sooner than this, unless something is given back.
  Duration wait();

  // May overdraw it, so that work which belongs together is done whole.
  void spend(std::size_t units);
  void give_back(std::size_t units);

 private:
  void refill_until(Instant time);
  void add(double units);
  Duration each() const;

  const Timers& timers_;
  Size size_;
  double left_;
  Instant counted_at_{};
  std::optional<Instant> short_since_;  // From when it ran out,
  Instant short_until_{};  // until half of it is back, or nobody has wanted it in vain for a while.
};

}  // namespace vproc

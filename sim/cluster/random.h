// The one source of chance in a simulation. The standard distributions differ between libraries, so a seed
// would not replay on another machine; these do not.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

#include "base/timers.h"

namespace vproc::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  int between(int low, int high) { return low + static_cast<int>(below(high - low + 1)); }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }
  bool percent(int chance) { return chance > 0 && between(0, 99) < chance; }

  // Up to `longest`, with each of the `octaves` below it equally likely: races live at every scale.
  Duration any_scale(Duration longest, int octaves = 12) {
    return between(Duration::zero(), longest / (std::int64_t{1} << below(octaves)));
  }

  template <class Items>
  const auto& pick(const Items& items) {
    return items[below(items.size())];
  }
  template <class T>
  T one_of(std::initializer_list<T> items) {
    return items.begin()[below(items.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace vproc::sim

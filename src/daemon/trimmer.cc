#include "daemon/trimmer.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

namespace vproc {
namespace {

constexpr std::size_t least_fall = 256;  // Processes: about half a MiB.
constexpr int quiet_beats_needed = 10;

}  // namespace

bool Trimmer::observe(std::size_t residents, bool is_busy) {
  peak_ = std::max(peak_, residents);
  const std::size_t before = std::exchange(last_, residents);
  const bool is_steady = std::max(before, residents) - std::min(before, residents) < least_fall / 8;
  const bool has_shrunk = peak_ - residents >= std::max(least_fall, peak_ / 2);
  quiet_beats_ = has_shrunk && is_steady && !is_busy ? quiet_beats_ + 1 : 0;
  if (quiet_beats_ < quiet_beats_needed) return false;
  peak_ = residents;
  return true;
}

void Trimmer::trim() { malloc_trim(0); }

}  // namespace vproc

#include "daemon/trimmer.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "daemon/small_objects.h"

namespace vproc {
namespace {

constexpr std::size_t least_fall = 256;    // Processes: about half a MiB.
constexpr std::size_t least_growth = 256;  // Pages: 1 MiB.
constexpr int quiet_beats_needed = 10;

// Reading a socket leaves its buffer's pages on the stack, far below the frames that are in use now.
// For the main thread only: the kernel maps nothing else within a MiB of its stack.
void trim_stack() {
  constexpr std::uintptr_t grain = 4096, margin = 2 * grain, depth = 256 << 10;
  char* const frame = static_cast<char*>(__builtin_frame_address(0));
  char* const end = frame - reinterpret_cast<std::uintptr_t>(frame) % grain - margin;
  madvise(end - depth, depth, MADV_DONTNEED);  // It does what is mapped, and then fails for the rest.
}

}  // namespace

bool Trimmer::observe(std::size_t residents, std::size_t pages_touched, bool is_busy) {
  peak_ = std::max(peak_, residents);
  const std::size_t before = std::exchange(last_, residents);
  const bool is_steady = std::max(before, residents) - std::min(before, residents) < least_fall / 8;
  const bool has_shrunk = peak_ - residents >= std::max(least_fall, peak_ / 2);
  // A burst between two heartbeats, such as a launch or a coordinator's reload, shows only as new pages.
  const bool has_grown = pages_touched - pages_at_trim_ >= least_growth;
  quiet_beats_ = (has_shrunk || has_grown) && is_steady && !is_busy ? quiet_beats_ + 1 : 0;
  if (quiet_beats_ < quiet_beats_needed) return false;
  peak_ = residents;
  pages_at_trim_ = pages_touched;
  return true;
}

std::size_t Trimmer::pages_touched() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

void Trimmer::trim() {
  if (SmallObjects::for_new_here != nullptr) SmallObjects::for_new_here->trim();
  malloc_trim(0);
  trim_stack();
}

}  // namespace vproc

#include "daemon/spare_buffers.h"

#include <malloc.h>

namespace vproc {

void* SpareBuffers::take(std::size_t size) {
  if (size < smallest) return nullptr;
  std::size_t best = count_;
  for (std::size_t i = 0; i < count_; ++i) {
    const bool fits = spares_[i].size >= size && spares_[i].size / 2 < size;
    if (fits && (best == count_ || spares_[i].size <= spares_[best].size)) best = i;
  }
  return best == count_ ? nullptr : remove(best);
}

void SpareBuffers::give(void* block) {
  const std::size_t size = malloc_usable_size(block);
  if (size < smallest || count_ == spares_.size() || bytes_ + size > most_bytes) return free(block);
  spares_[count_] = {block, size};
  ++count_;
  bytes_ += size;
}

void SpareBuffers::sweep() {
  for (std::size_t i = count_; i > 0; --i) {
    if (spares_[i - 1].is_stale) {
      free(remove(i - 1));
    } else {
      spares_[i - 1].is_stale = true;
    }
  }
}

void* SpareBuffers::remove(std::size_t index) {
  const Spare removed = spares_[index];
  --count_;
  spares_[index] = spares_[count_];
  bytes_ -= removed.size;
  return removed.block;
}

}  // namespace vproc

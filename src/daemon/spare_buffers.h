// Large blocks that one thread has freed, kept a moment for its next allocations.
//
// Bulk data passes through a buffer in each layer. malloc would give each back to the kernel, and the next
// would fault its pages in again, which costs as much as the copying and the cipher together.
#pragma once

#include <array>
#include <cstddef>

namespace vproc {

class SpareBuffers {
 public:
  static constexpr std::size_t smallest = 32 << 10;
  static constexpr std::size_t most_bytes = 32 << 20;

  // What this thread's `new` and `delete` use, if anything.
  static inline thread_local SpareBuffers* for_new_here = nullptr;

  // A block from malloc of at least `size` bytes and under twice that, or null.
  void* take(std::size_t size);
  // Keeps a block from malloc, or frees it.
  void give(void* block);
  // Frees the blocks that were given before the last call, and have not been taken since.
  void sweep();

  std::size_t bytes() const { return bytes_; }

 private:
  struct Spare {
    void* block = nullptr;
    std::size_t size = 0;
    bool is_stale = false;
  };
  void* remove(std::size_t index);

  std::array<Spare, 128> spares_{};
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace vproc

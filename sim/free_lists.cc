// `new` and `delete` for the simulator, which has one thread and makes the same objects in every run.
// A freed block is kept for the next of its size, and never given back.
#ifndef VPROC_SANITIZED

#include <array>
#include <cstddef>
#include <cstdlib>
#include <new>
#include <utility>

namespace {

constexpr std::size_t grain = alignof(std::max_align_t), most_grains = 64;

struct alignas(grain) Header {
  std::size_t grains;
  Header* next;  // While it is free.
};

std::array<Header*, most_grains + 1> free_blocks;

}  // namespace

void* operator new(std::size_t size) {
  const std::size_t grains = size / grain + (size % grain != 0 ? 1 : 0);
  Header* block = grains <= most_grains ? free_blocks[grains] : nullptr;
  if (block != nullptr) {
    free_blocks[grains] = block->next;
  } else {
    block = static_cast<Header*>(reallocarray(nullptr, grains + 1, grain));
    if (block == nullptr) throw std::bad_alloc();
  }
  *block = {grains, block};
  return block + 1;
}

void operator delete(void* object) noexcept {
  if (object == nullptr) return;
  Header* block = static_cast<Header*>(object) - 1;
  if (block->next != block) std::abort();  // It was freed before.
  if (block->grains > most_grains) return std::free(block);
  block->next = std::exchange(free_blocks[block->grains], block);
}

void operator delete(void* object, std::size_t) noexcept { operator delete(object); }

#endif

#include "daemon/small_objects.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <utility>

namespace vproc {

SmallObjects::SmallObjects(std::size_t capacity) {
  arc4random_buf(&secret_, sizeof secret_);
  const std::size_t size = capacity + capacity / page_size * sizeof(Page);
  void* mapped =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) return;
  madvise(mapped, size, MADV_NOHUGEPAGE);  // One would be larger than a whole idle daemon.
  capacity_ = capacity;
  memory_ = static_cast<std::byte*>(mapped);
  pages_ = reinterpret_cast<Page*>(memory_ + capacity);
}

SmallObjects::~SmallObjects() {
  if (memory_ != nullptr) munmap(memory_, capacity_ + capacity_ / page_size * sizeof(Page));
}

void SmallObjects::adopt_for_new() { for_new_here = for_new = new SmallObjects(std::size_t{1} << 30); }

bool SmallObjects::make_room(std::size_t grains) {
  release_deferred();
  if (!with_room_[grains].empty()) return true;
  if (empty_.empty()) {
    if (pages_begun_ == capacity_ / page_size) return false;
    empty_.push_front(*new (&pages_[pages_begun_++]) Page);
  }
  Page& page = empty_.front();
  empty_.pop_front();
  page.free = nullptr;
  page.grains = static_cast<std::uint16_t>(grains);
  page.is_trimmed = false;
  std::byte* const memory = memory_of(page);
  const std::size_t size = grains * grain;
  for (std::size_t end = page_size / size * size; end != 0; end -= size) {
    std::byte* const cell = memory + end - size;
    page.free = new (cell) FreeCell{page.free, seal_of(cell)};
  }
  with_room_[grains].push_front(page);
  return true;
}

void SmallObjects::release_later(void* object) {
  auto* cell = static_cast<FreeCell*>(object);  // Its seal is left as it is, for `release` to see.
  cell->next = deferred_.load();
  while (!deferred_.compare_exchange_weak(cell->next, cell)) {
  }
}

void SmallObjects::release_deferred() {
  if (deferred_.load() == nullptr) return;
  for (FreeCell* cell = deferred_.exchange(nullptr); cell != nullptr;)
    release(std::exchange(cell, cell->next));
}

void SmallObjects::stop_at_second_release() {
  std::fputs("vpd: an object was freed twice\n", stderr);  // Nothing that allocates can be trusted now.
  std::abort();
}

void SmallObjects::trim() {
  release_deferred();
  const auto is_spare = [](const Page& page) { return page.grains == 0 && !page.is_trimmed; };
  Page* const end = pages_ + pages_begun_;
  for (Page* first = pages_; (first = std::find_if(first, end, is_spare)) != end;) {
    Page* const last = std::find_if_not(first, end, is_spare);
    madvise(memory_of(*first), (last - first) * page_size, MADV_DONTNEED);
    for (; first != last; ++first) first->is_trimmed = true;
  }
}

}  // namespace vproc

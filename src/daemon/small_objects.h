// A heap for the small objects of one thread, in which each page holds objects of one size.
//
// A launch makes a process's lasting records in among many things that are soon freed. On malloc's heap they
// pin nearly every page that the launch touched. Here most of those pages empty, and can be given back.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace vproc {

class SmallObjects {
 public:
  static constexpr std::size_t largest = 512;
  static constexpr std::size_t page_size = 4096;

  // Takes only addresses. If the system refuses them, the heap is full from the start.
  explicit SmallObjects(std::size_t capacity);
  SmallObjects(const SmallObjects&) = delete;
  SmallObjects& operator=(const SmallObjects&) = delete;
  ~SmallObjects();

  // From now on this thread's `new` takes from a heap that lasts for ever. Call it before there are other
  // threads.
  static void adopt_for_new();
  static inline SmallObjects* for_new = nullptr;
  static inline thread_local SmallObjects* for_new_here = nullptr;  // Null in every other thread.

  // For the owning thread.
  void* allocate(std::size_t size);  // Null if it is too large, or the heap is full.
  void release(void* object);
  void trim();  // Gives the empty pages back to the system.

  // For any thread.
  bool owns(const void* object) const { return offset_of(object) < capacity_; }
  void release_later(void* object);

 private:
  static constexpr std::size_t grain = alignof(std::max_align_t);

  struct FreeCell {
    FreeCell* next;
    std::uintptr_t seal;  // Its `seal_of` while it is in a page's list, so that a second release shows.
  };
  static_assert(sizeof(FreeCell) <= grain);
  // Kept apart from its page, so that an empty page need not be touched.
  struct Page : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    FreeCell* free = nullptr;  // Null if it is full.
    std::uint16_t grains = 0;  // In each of its objects.
    std::uint16_t used = 0;
    bool is_trimmed = false;
  };
  using Pages = boost::intrusive::list<Page, boost::intrusive::constant_time_size<false>>;

  std::size_t offset_of(const void* object) const {
    return reinterpret_cast<std::uintptr_t>(object) - reinterpret_cast<std::uintptr_t>(memory_);
  }
  std::byte* memory_of(const Page& page) const { return memory_ + (&page - pages_) * page_size; }
  std::uintptr_t seal_of(const void* cell) const { return reinterpret_cast<std::uintptr_t>(cell) ^ secret_; }
  bool make_room(std::size_t grains);
  void release_deferred();
  [[noreturn]] static void stop_at_second_release();

  std::uintptr_t secret_ = 0;  // Keeps a script from spelling a seal in a string of its own.
  std::size_t capacity_ = 0;
  std::byte* memory_ = nullptr;
  Page* pages_ = nullptr;
  std::size_t pages_begun_ = 0;
  std::array<Pages, largest / grain + 1> with_room_;  // By the size of their objects, in grains.
  Pages empty_;                                       // The most recently used first.
  std::atomic<FreeCell*> deferred_ = nullptr;
};

// Defined here so that they are compiled into `new` and `delete`.
inline void* SmallObjects::allocate(std::size_t size) {
  if (size == 0 || size > largest) return nullptr;
  const std::size_t grains = (size + grain - 1) / grain;
  Pages& pages = with_room_[grains];
  if (pages.empty() && !make_room(grains)) return nullptr;
  Page& page = pages.front();
  FreeCell* cell = page.free;
  page.free = cell->next;
  cell->seal = 0;
  ++page.used;
  if (page.free == nullptr) pages.pop_front();
  return cell;
}

inline void SmallObjects::release(void* object) {
  Page& page = pages_[offset_of(object) / page_size];
  std::uintptr_t seal = 0;
  std::memcpy(&seal, static_cast<const std::byte*>(object) + offsetof(FreeCell, seal), sizeof seal);
  if (page.used == 0 || seal == seal_of(object)) [[unlikely]]
    stop_at_second_release();
  Pages& pages = with_room_[page.grains];
  if (page.free == nullptr) pages.push_back(page);
  page.free = new (object) FreeCell{page.free, seal_of(object)};
  // The page in use stays, or an object that comes and goes would have one divided up each time.
  if (--page.used != 0 || &page == &pages.front()) return;
  pages.erase(pages.iterator_to(page));
  page.grains = 0;
  empty_.push_front(page);
}

}  // namespace vproc

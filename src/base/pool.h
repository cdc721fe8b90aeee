// Keeps the objects of one type side by side, in slabs.
//
// A launch makes a process's lasting records in among many things that are soon freed. On the common heap
// they would pin nearly every page that the launch touched. Slabs are also quicker, when thousands go at
// once.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <type_traits>

namespace vproc {

class Pool {
 public:
  static constexpr std::size_t slab_size = 16 << 10;
  static constexpr std::size_t alignment = alignof(void*);

  explicit Pool(std::size_t object_size);

  void* allocate();
  void release(void* object);
  std::size_t slabs() const { return slabs_; }

 private:
  // Ahead of each object: its slab. In a free cell: the next free one.
  union Header;
  struct Slab : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    Header* free = nullptr;
    std::size_t used = 0;
    std::size_t fresh = sizeof(Slab);  // The offset of the first cell that has never been used.
  };
  bool is_full(const Slab& slab) const { return slab.free == nullptr && slab.fresh + cell_size_ > slab_size; }

  std::size_t cell_size_;
  std::size_t slabs_ = 0;
  boost::intrusive::list<Slab> with_room_;
};

// A base that makes `new T` use a pool. Each T must be deleted by the thread that made it.
template <class T>
struct Pooled {
#ifndef VPROC_SANITIZED  // A sanitizer must see each object by itself.
  static void* operator new(std::size_t /*size*/) { return pool().allocate(); }
  static void operator delete(void* object) { pool().release(object); }

 private:
  static Pool& pool() {
    static_assert(std::is_final_v<T> && alignof(T) <= Pool::alignment && sizeof(T) < Pool::slab_size / 8);
    thread_local Pool pool(sizeof(T));
    return pool;
  }
#endif
};

}  // namespace vproc

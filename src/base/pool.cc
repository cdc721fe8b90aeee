#include "base/pool.h"

#include <new>

namespace vproc {

union Pool::Header {
  Slab* slab;
  Header* next_free;
};

Pool::Pool(std::size_t object_size)
    : cell_size_(sizeof(Header) + (object_size + alignment - 1) / alignment * alignment) {}

void* Pool::allocate() {
  if (with_room_.empty()) {
    with_room_.push_back(*new (::operator new(slab_size)) Slab);
    ++slabs_;
  }
  Slab& slab = with_room_.front();
  Header* cell = slab.free;
  if (cell != nullptr) {
    slab.free = cell->next_free;
  } else {
    cell = new (reinterpret_cast<std::byte*>(&slab) + slab.fresh) Header;
    slab.fresh += cell_size_;
  }
  cell->slab = &slab;
  ++slab.used;
  if (is_full(slab)) with_room_.pop_front();
  return cell + 1;
}

void Pool::release(void* object) {
  Header* cell = static_cast<Header*>(object) - 1;
  Slab& slab = *cell->slab;
  if (is_full(slab)) with_room_.push_back(slab);
  cell->next_free = slab.free;
  slab.free = cell;
  // The last one with room stays, or a process that comes and goes could cost a slab each time.
  if (--slab.used != 0 || with_room_.size() == 1) return;
  with_room_.erase(with_room_.iterator_to(slab));
  ::operator delete(&slab);
  --slabs_;
}

}  // namespace vproc

// For the buffers that bulk data passes through, and that are given back whenever they are empty.
#pragma once

#include <algorithm>
#include <string>

namespace vproc {

// Call before appending `more` bytes. Several such pieces usually follow one another, and growing by doubling
// would copy each of them once more.
inline void make_bulk_room(std::string& buffer, std::size_t more) {
  constexpr std::size_t large_piece = 32 << 10, usual_burst = 600 << 10;
  if (more >= large_piece && buffer.capacity() < buffer.size() + more)
    buffer.reserve(std::max(buffer.size() + more, usual_burst));
}

}  // namespace vproc

// Lets a kernel pipe hold as much of other nodes' output as it would of a neighbour's.
//
// The kernel adds a write to a pipe's last page only if all of it fits. Many small writes reach us as one
// piece, which we cannot cut without tearing one of them, so pages may stay half empty. A pipe that has run
// out of pages for that reason gets twice as many for a while, and we then keep it to its capacity in bytes.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>

namespace vproc::files {

class PipeRoom {
 public:
  void note_piece(std::size_t size);
  // For a write of that size which the kernel has refused. True if it is worth making again.
  bool widen_for(int fd, std::size_t size);
  void narrow(int fd);  // If it no longer needs the extra pages.
  // How much of a write may be offered to the kernel. One of up to PIPE_BUF is not cut.
  std::size_t admit(int fd, std::size_t size);
  bool is_widened() const { return capacity_ != 0; }  // Then the kernel cannot tell when there is room.
  std::chrono::milliseconds next_look();              // For room. It grows while there is none.

 private:
  bool has_loose_pages_ = false;
  std::atomic<int> capacity_ = 0;  // The program's own, while the kernel has twice that.
  std::atomic<int> fruitless_looks_ = 0;
};

// What the pipe would still take if each of its pages were left half empty.
std::size_t sure_room_in(int fd);
// Whether the pipe is full, or has no sure room and holds as much as a full one of the usual size.
bool is_well_filled(int write_end);

}  // namespace vproc::files

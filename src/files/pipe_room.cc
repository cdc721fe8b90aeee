#include "files/pipe_room.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <climits>

namespace vproc::files {
namespace {

constexpr int usual_capacity = 64 << 10;

std::size_t room_in(int fd, int capacity) {
  int held = capacity;
  ioctl(fd, FIONREAD, &held);
  return std::max(capacity - held, 0);
}

}  // namespace

void PipeRoom::note_piece(std::size_t size) { has_loose_pages_ |= size % PIPE_BUF != 0; }

bool PipeRoom::widen_for(int fd, std::size_t size) {
  if (!has_loose_pages_ || is_widened()) return false;
  const int capacity = fcntl(fd, F_GETPIPE_SZ);
  if (capacity < usual_capacity || room_in(fd, capacity) < std::min<std::size_t>(size, PIPE_BUF))
    return false;
  if (fcntl(fd, F_SETPIPE_SZ, 2L * capacity) < 0) return false;
  capacity_ = capacity;
  return true;
}

// The program may have set another size meanwhile. The kernel refuses to take away pages that are in use.
void PipeRoom::narrow(int fd) {
  const int capacity = capacity_;
  if (capacity != 0 && (fcntl(fd, F_GETPIPE_SZ) != 2L * capacity || fcntl(fd, F_SETPIPE_SZ, capacity) >= 0))
    capacity_ = 0;
}

std::size_t PipeRoom::admit(int fd, std::size_t size) {
  if (!is_widened()) return size;
  const std::size_t room = room_in(fd, capacity_);
  if (room < std::min<std::size_t>(size, PIPE_BUF)) {
    pollfd broken{.fd = fd};
    return poll(&broken, 1, 0) > 0 ? size : 0;
  }
  fruitless_looks_ = 0;
  return std::min(size, room);
}

std::chrono::milliseconds PipeRoom::next_look() {
  constexpr int longest = 50;
  fruitless_looks_ = std::min(fruitless_looks_ + 1, longest);
  return std::chrono::milliseconds(fruitless_looks_);
}

std::size_t sure_room_in(int fd) { return room_in(fd, fcntl(fd, F_GETPIPE_SZ) / 2 - PIPE_BUF); }

bool is_well_filled(int write_end) {
  pollfd room{.fd = write_end, .events = POLLOUT};
  if (poll(&room, 1, 0) == 0 || room.revents != POLLOUT) return true;
  return sure_room_in(write_end) == 0 && room_in(write_end, usual_capacity) < PIPE_BUF;
}

}  // namespace vproc::files

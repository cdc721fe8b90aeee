#include "native/move/pages.h"

#include <sys/uio.h>

#include <climits>

#include "native/bridge/messages.h"

namespace vproc::native {
namespace {

// Many extents go in one call. That stops at a page whose protection forbids it, and /proc/PID/mem, which is
// slower, then takes the rest of that extent.
template <class Quickly, class Slowly>
bool copy(std::span<const Extent> extents, char* bytes, Quickly quickly, Slowly slowly) {
  std::vector<iovec> there;
  while (!extents.empty()) {
    const auto some = extents.first(std::min<std::size_t>(extents.size(), IOV_MAX));
    there.clear();
    for (const Extent& extent : some) there.push_back({reinterpret_cast<void*>(extent.start), extent.size});
    std::uint64_t done = std::max<ssize_t>(quickly(iovec{bytes, size_of(some)}, there), 0);
    for (const Extent& extent : some) {
      const std::uint64_t left = extent.size - std::min(done, extent.size);
      done -= extent.size - left;
      bytes += extent.size;
      extents = extents.subspan(1);
      if (left == 0) continue;
      if (std::cmp_not_equal(left, slowly(bytes - left, left, static_cast<off_t>(extent.end() - left))))
        return false;
      break;
    }
  }
  return true;
}

}  // namespace

std::uint64_t size_of(std::span<const Extent> extents) {
  std::uint64_t size = 0;
  for (const Extent& extent : extents) size += extent.size;
  return size;
}

Memory::Memory(pid_t pid, Window window)
    : pid_(pid), file_(RealFd::open(procfs::path(pid, "mem"), O_RDWR)), window_(std::move(window)) {}

bool Memory::read(std::span<const Extent> extents, char* into) const {
  const auto is_in_window = [this](const Extent& extent) {
    return extent.start - window_.place.start < window_.place.size;
  };
  while (!extents.empty()) {
    const std::span own(extents.begin(), std::ranges::find_if(extents, is_in_window));
    if (own.empty() ? !read_window(extents.front(), into) : !read_own(own, into)) return false;
    const std::size_t done = std::max<std::size_t>(own.size(), 1);
    into += size_of(extents.first(done));
    extents = extents.subspan(done);
  }
  return true;
}

// A file's last piece is filled out with zeros.
bool Memory::read_window(Extent extent, char* into) const {
  const std::vector<Window::Piece>& pieces = window_.pieces;
  const std::uint64_t end = extent.end() - window_.place.start;
  for (std::uint64_t at = extent.start - window_.place.start; at < end;) {
    const auto next = std::ranges::upper_bound(pieces, at, {}, &Window::Piece::offset);
    const Window::Piece& piece = *std::prev(next);
    const Extent part{piece.from + (at - piece.offset),
                      (next == pieces.end() ? end : std::min(next->offset, end)) - at};
    if (piece.file == nullptr) {
      if (!read_own({&part, 1}, into)) return false;
    } else {
      const ssize_t got = pread(piece.file->get(), into, part.size, static_cast<off_t>(part.start));
      if (got < 0 || part.size - got >= page_size) return false;
      std::fill(into + got, into + part.size, '\0');
    }
    into += part.size;
    at += part.size;
  }
  return true;
}

bool Memory::read_own(std::span<const Extent> extents, char* into) const {
  const auto quickly = [this](const iovec& here, std::span<const iovec> there) {
    return process_vm_readv(pid_, &here, 1, there.data(), there.size(), 0);
  };
  return copy(extents, into, quickly, std::bind_front(pread, file_.get()));
}

bool Memory::write(std::span<const Extent> extents, const char* bytes) const {
  const auto quickly = [this](const iovec& here, std::span<const iovec> there) {
    return process_vm_writev(pid_, &here, 1, there.data(), there.size(), 0);
  };
  return copy(extents, const_cast<char*>(bytes), quickly, std::bind_front(pwrite, file_.get()));
}

ChunkBuffers::Buffer ChunkBuffers::take() {
  if (spare_.empty()) return std::make_shared_for_overwrite<char[]>(bridge::chunk_size);
  Buffer buffer = std::move(spare_.back());
  spare_.pop_back();
  return buffer;
}

}  // namespace vproc::native

// The memory of a moving process, in the chunks that go from the source's agent to the destination's. No
// agent or daemon ever holds more than a few.
#pragma once

#include <memory>
#include <vector>

#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

struct Extent {
  Address start = 0;
  std::uint64_t size = 0;

  Address end() const { return start + size; }
};

using Mappings = std::vector<procfs::Mapping>;

// What the destination is to do with a chunk, in the order of these fields.
struct ChunkHead {
  bool has_failed = false;
  bool begins_round = false;  // No page is in two chunks of one round, so those may be written in any order.
  Mappings mappings;          // Some of a new layout,
  bool ends_layout = false;   // which is now complete.
  std::vector<Extent> dropped;
  std::vector<Extent> extents;  // Where the chunk's bytes go.
  bool is_last = false;
  std::uint64_t number = 0;  // From 0, in each move.

  bool rearranges() const { return !mappings.empty() || ends_layout || !dropped.empty(); }
};

// Addresses at which a process has nothing, but its image has the contents of its nameless files.
struct Window {
  struct Piece {               // It reaches to the next.
    std::uint64_t offset = 0;  // In the window.
    std::shared_ptr<const RealFd> file;
    std::uint64_t from = 0;  // An offset in the file, or an address if there is none.
  };
  Extent place;
  std::vector<Piece> pieces;
};

// A process's pages, whatever their protection. Any thread may use it.
class Memory {
 public:
  explicit Memory(pid_t pid, Window window = {});

  // The bytes of the extents lie end to end.
  bool read(std::span<const Extent> extents, char* into) const;
  bool write(std::span<const Extent> extents, const char* bytes) const;

 private:
  bool read_own(std::span<const Extent> extents, char* into) const;
  bool read_window(Extent extent, char* into) const;

  pid_t pid_;
  RealFd file_;
  Window window_;
};

std::uint64_t size_of(std::span<const Extent> extents);

// Room for one chunk's bytes. These are used again, since fresh memory costs more than filling it.
class ChunkBuffers {
 public:
  using Buffer = std::shared_ptr<char[]>;
  Buffer take();
  void give(Buffer buffer) { spare_.push_back(std::move(buffer)); }

 private:
  std::vector<Buffer> spare_;
};

}  // namespace vproc::native

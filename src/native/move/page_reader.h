// Reads a moving process's memory into chunks, a round at a time, and remembers what the destination has. A
// round sends what has changed since the last. One thread at a time may use it, and that may have to wait.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "native/move/pages.h"
#include "native/trace/write_tracker.h"

namespace vproc::native {

class PageReader {
 public:
  // Of a frozen process, for a single round.
  PageReader(pid_t pid, Mappings mappings, Window window, std::span<const Extent> pages);
  // Of a running one.
  PageReader(pid_t pid, WriteTracker tracker);

  // Each of these begins a round, and gives up what is left of the last. `is_thorough`: there is time for
  // /proc/PID/smaps. It protects the round's pages: read none until the calls that were under way have ended.
  void begin_round(bool is_thorough);
  // For when the process is frozen.
  void begin_last_round(Mappings mappings, Window window);

  std::uint64_t bytes_left() const { return boost::icl::length(needed_); }
  bool is_round_over() const;
  bool is_last_round() const { return is_last_round_; }
  bool has_told_layout() const { return !mappings_told_; }
  const Mappings& locked() const { return locked_; }  // As the last thorough round found them.

  // Puts the chunk's bytes, of which there may be none, into `buffer`.
  ChunkHead read_chunk(char* buffer);

 private:
  using Interval = boost::icl::right_open_interval<Address>;
  using PageSet = boost::icl::interval_set<Address, std::less, Interval>;

  void watch_new_mappings();
  void change_layout(Mappings mappings);
  void survey();
  void add_rearrangements(ChunkHead& head);
  void protect();
  std::vector<Extent> take_needed(std::uint64_t most);
  void read_into(ChunkHead& head, std::span<const Extent> extents, char* buffer, std::uint64_t& filled);
  const procfs::Mapping& mapping_at(Address at) const;

  pid_t pid_;
  Memory memory_;
  std::optional<WriteTracker> tracker_;
  Mappings layout_, locked_;
  std::uint64_t chunks_ = 0;

  PageSet sent_;     // The destination has pages of its own here.
  PageSet current_;  // What it has here is right, unless the tracker says that the page has been written.
  PageSet doubted_;  // The tracker may be wrong here.

  // The round.
  bool is_last_round_ = false, has_begun_ = true, has_failed_ = false, has_ended_ = false;
  std::optional<std::size_t> mappings_told_;  // While the layout is being sent.
  PageSet dropped_, needed_;
};

}  // namespace vproc::native

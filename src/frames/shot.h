// What `need --each` stands for: one need for each frame, or for each chunk of them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>

#include "room/need.h"

namespace vproc::frames {

struct Shot {
  room::NeedOptions options;      // With their placeholders, and with a name.
  std::vector<FrameSpan> chunks;  // One for each need, in order.

  // `options` has --each. The error shows the mistake.
  static room::Parsed<Shot> plan(room::NeedOptions options, std::span<const std::string_view> command);

  const std::string& name() const { return options.labels->name; }
  room::NeedOptions options_for(FrameSpan chunk) const;
};

// Those above a need's -o and --log.
std::set<std::string> folders_of(const room::NeedOptions& options);

// Finds two needs of a shot that have the same -o. It takes one at a time, since there may be 100,000.
class OutputCheck {
 public:
  std::size_t done() const { return done_; }
  std::size_t footprint() const { return writers_.capacity() * sizeof(Writers::value_type); }
  // Gives how many bytes of names it has looked at.
  room::Parsed<std::size_t> check_next(const Shot& shot, const std::string& folder);

 private:
  using Writers = absl::flat_hash_map<std::uint64_t, FrameNumber>;

  Writers writers_;  // By the hash of a path: the first frame of the need that has it.
  std::size_t done_ = 0;
};

}  // namespace vproc::frames

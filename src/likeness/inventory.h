// What one user's jobs have asked about a machine, in the order in which they first did. Programs use their
// files in much the same order each time, so the lines near a question's answer the next questions too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timers.h"
#include "likeness/marks.h"

namespace vproc::likeness {

struct Line {
  Item item;
  std::uint64_t version = 0;  // Of the thing that has the mark. Unless it is 0, the mark lasts as long.
  Mark mark = no_mark;
  std::string link_text;  // Only for a model's log.
};

// For an agent, which gives these lines as they are now, and then any for the neighbours.
struct Stocktaking {
  static constexpr std::uint32_t most_neighbours = 4096;

  std::vector<Line> lines;
  Item newcomer;
  std::uint32_t neighbours = 0;  // All in the newcomer's folder are wanted, unless they are more than this.
  // Unless it is 0, they are for a model's log, and what the job may have changed since then has no mark.
  std::int64_t log_since_ns = 0;
};

class Inventory {
 public:
  static constexpr std::uint32_t least_reach = 16, most_reach = 1024;

  // What must be looked at before `lines_near`, since it has not been since that time. It adds a new item.
  Stocktaking plan(const Item& item, std::uint32_t reach, Instant since);
  void note(std::vector<Line> lines, Instant looked_at);
  // The item's own, and those of up to twice `reach` others.
  std::vector<const Line*> lines_near(const Item& item, std::uint32_t reach, Instant since) const;
  std::size_t bytes() const { return bytes_; }

 private:
  struct Entry {
    Line line;
    std::optional<Instant> looked_at;
  };

  Entry& entry_for(const Item& item);
  std::span<const Entry> near(const Item& item, std::uint32_t reach) const;

  std::vector<Entry> entries_;
  absl::flat_hash_map<ItemKey, std::size_t> places_;
  absl::flat_hash_map<ItemKey, std::uint32_t> newcomers_;  // By their folder and facet.
  std::size_t bytes_ = 0;
};

}  // namespace vproc::likeness

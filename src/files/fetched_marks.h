// The marks that an agent, or a kept frame's watch, has had from its job's model: see likeness/marks.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timers.h"
#include "files/walk.h"
#include "likeness/changes.h"
#include "likeness/marks.h"

namespace vproc::files {

class FetchedMarks {
 public:
  static constexpr Duration life = 5s;
  static constexpr std::uint32_t first_reach = 32;

  // With tags, another machine decides what the model lacks: see likeness::Question::tags.
  explicit FetchedMarks(bool has_tags) : has_tags_(has_tags) {}

  // It may read a small file on the machine's own disk.
  likeness::Match match(const likeness::Way& way, const Reached& walked, const likeness::Changes& changes,
                        std::int64_t job_began_ns);
  // What to fetch for an item that `match` wanted. It reaches further if many marks were used before.
  likeness::MarksWanted want(const likeness::Item& item);
  void take(const likeness::Marks& marks, bool are_for_tags, Instant now);
  void forget_if_old(Instant now);
  std::size_t size() const { return models_.size() + for_tags_.size(); }

 private:
  struct Fetched {
    likeness::Mark mark = likeness::no_mark;
    std::optional<bool> is_same;  // As this machine's.
  };
  using Table = absl::flat_hash_map<likeness::ItemKey, Fetched>;

  Table& table_for(likeness::ItemKey item);

  bool has_tags_;
  Table models_, for_tags_;
  Instant good_until_;
  std::uint32_t used_ = 0;  // Since the last that was lacking.
};

}  // namespace vproc::files

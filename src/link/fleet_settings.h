// What views and records say of machines that come and go. See docs/changing-farm.md.
#pragma once

#include "link/roster.h"

namespace vproc {

// Its value is the last view that forgot a node or changed a node's tags.
inline constexpr const char* last_edit_key = "edited";
// With a tag that `vp tag` has taken from its last node, until it gives that to any.
inline constexpr std::string_view removed_tag_prefix = "removed:";
inline constexpr std::string_view expected_prefix = "expected:";
inline constexpr std::size_t most_expected_tags = 32;  // Each view carries them all to every node.

inline std::set<std::string> expected_tags_in(const View& view) {
  std::set<std::string> tags;
  for (auto each = view.settings.lower_bound(std::string(expected_prefix));
       each != view.settings.end() && each->first.starts_with(expected_prefix); ++each)
    tags.insert(each->first.substr(expected_prefix.size()));
  return tags;
}

// A forgotten node's record stays until its number is taken again, but belongs to no machine.
inline bool is_forgotten(const Member& on_record) { return on_record.machine.empty(); }

}  // namespace vproc

#include "room/known_nodes.h"

#include "link/fleet_settings.h"

namespace vproc::room {

bool KnownNodes::could_meet(const Demand& demand, bool has_waited) {
  const auto is_removed = [this](const std::string& tag) {
    return roster_.view().settings.contains(std::string(removed_tag_prefix) + tag);
  };
  const bool awaits_tag = !demand.reach.machine && std::ranges::any_of(demand.need.tags, is_removed);
  return (has_waited && (awaits_tag || exceptions_.contains(demand.need))) || is_expected(demand) ||
         any_suits(demand, has_waited);
}

bool KnownNodes::any_suits(const Demand& demand, bool counts_forgotten) {
  for (std::uint16_t tried = 0; tried < max_node; ++tried) {
    const NodeId node{last_suitable_};
    const Member* member = member_of_(node);
    if (member != nullptr && member->is_meant_to_work() && demand.suits(*member) &&
        (counts_forgotten || roster_.is_up(node) || !is_forgotten(*member)))
      return true;
    last_suitable_ = last_suitable_ % max_node + 1;
  }
  return false;
}

// Nothing is known of an expected machine's size. But a tag that is neither expected nor known is a mistake.
bool KnownNodes::is_expected(const Demand& demand) {
  if (demand.need.tags.empty() || demand.reach.machine) return false;
  const std::set<std::string> expected = expected_tags_in(roster_.view());
  const auto is_listed = [&](const std::string& tag) { return expected.contains(tag); };
  const auto is_real = [&](const std::string& tag) {
    return is_listed(tag) || any_suits({.need = {.tags = {tag}}}, false);
  };
  return std::ranges::any_of(demand.need.tags, is_listed) && std::ranges::all_of(demand.need.tags, is_real);
}

bool KnownNodes::were_edited() {
  const View& view = roster_.view();
  const std::set<std::string> before = std::exchange(expected_, expected_tags_in(view));
  const std::string edit = view.settings.contains(last_edit_key) ? view.settings.at(last_edit_key) : "";
  return std::exchange(last_edit_, edit) != edit || !std::ranges::includes(expected_, before);
}

}  // namespace vproc::room

#include "link/machines.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

namespace vproc {

Machines::Machines(const Machines& before, std::span<const NodeId> members, const NodeSet& changed,
                   const std::function<std::optional<std::string_view>(NodeId)>& name_of) {
  if (members.empty()) return;
  machine_of_.resize(number_of(members.back()) + 1);
  absl::flat_hash_map<std::string_view, std::size_t> named;
  const auto look_up = [&](NodeId node) {
    const std::optional<std::string_view> name = name_of(node);
    return name ? named.try_emplace(*name, count()).first->second : count();
  };
  std::vector<std::optional<std::size_t>> renumbered(before.count());  // One look serves all of a machine.
  for (const NodeId node : members) {
    const bool is_known = !changed[number_of(node)];
    if (is_known && !renumbered[before.of(node)]) renumbered[before.of(node)] = look_up(node);
    const std::size_t machine = is_known ? *renumbered[before.of(node)] : look_up(node);
    if (machine == count()) starts_.push_back(0);
    machine_of_[number_of(node)] = static_cast<std::uint16_t>(machine);
    ++starts_[machine + 1];
  }
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());

  nodes_.resize(members.size());
  std::vector<std::uint16_t> next = starts_;
  for (const NodeId node : members) nodes_[next[of(node)]++] = node;
}

std::span<const NodeId> Machines::nodes_beside(NodeId node) const {
  return {nodes_.data() + starts_[of(node)], nodes_.data() + starts_[of(node) + 1]};
}

}  // namespace vproc

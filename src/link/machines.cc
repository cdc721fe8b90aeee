#include "link/machines.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "link/roster.h"

namespace vproc {

Machines::Machines(const View& view, bool share_memory) {
  if (view.members.empty()) return;
  machine_of_.resize(number_of(view.members.back().node) + 1);
  absl::flat_hash_map<std::string_view, std::size_t> named;
  for (const Member& member : view.members) {
    const std::size_t machine =
        share_memory ? named.try_emplace(member.machine, count()).first->second : count();
    if (machine == count()) starts_.push_back(0);
    machine_of_[number_of(member.node)] = static_cast<std::uint16_t>(machine);
    ++starts_[machine + 1];
  }
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());

  nodes_.resize(view.members.size());
  std::vector<std::uint16_t> next = starts_;
  for (const Member& member : view.members) nodes_[next[of(member.node)]++] = member.node;
}

std::span<const NodeId> Machines::nodes_beside(NodeId node) const {
  return {nodes_.data() + starts_[of(node)], nodes_.data() + starts_[of(node) + 1]};
}

}  // namespace vproc

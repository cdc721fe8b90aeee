#include "vproc/routing/relays.h"

namespace vproc {
namespace {

NodeId relay_for(const Roster& roster, std::size_t block, std::size_t fanout) {
  for (std::size_t number = block * fanout; number < (block + 1) * fanout && number <= max_node; ++number) {
    const auto node = static_cast<NodeId>(number);
    if (roster.accepts_work(node)) return node;
  }
  return no_node;
}

}  // namespace

std::vector<Branch> branches_for(const Roster& roster, const NodeSet& targets, std::size_t fanout) {
  const std::vector<NodeId> nodes = nodes_in(targets);
  std::vector<Branch> branches;
  for (auto first = nodes.begin(), last = first; first != nodes.end(); first = last) {
    const std::size_t block = number_of(*first) / fanout;
    while (last != nodes.end() && number_of(*last) / fanout == block) ++last;
    const bool worth_a_hop = nodes.size() > fanout && last - first > 1;
    if (const NodeId relay = worth_a_hop ? relay_for(roster, block, fanout) : no_node; relay != no_node) {
      branches.push_back({relay, {first, last}});
    } else {
      for (auto node = first; node != last; ++node) branches.push_back({*node, {*node}});
    }
  }
  return branches;
}

std::vector<NodeId> nodes_in(const NodeSet& set) {
  std::vector<NodeId> nodes;
  for (std::size_t number = set._Find_first(); number < set.size(); number = set._Find_next(number)) {
    nodes.push_back(static_cast<NodeId>(number));
  }
  return nodes;
}

NodeSet set_of(const std::vector<NodeId>& nodes) {
  NodeSet set;
  for (const NodeId node : nodes) {
    if (is_valid(node)) set.set(number_of(node));
  }
  return set;
}

NodeSet all_members(const Roster& roster) {
  NodeSet set;
  for (const Member& member : roster.view().members) set.set(number_of(member.node));
  return set;
}

}  // namespace vproc

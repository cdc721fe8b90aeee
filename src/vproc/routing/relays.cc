#include "vproc/routing/relays.h"

#include <algorithm>

#include "link/gateways.h"
#include "link/grid.h"

namespace vproc {
namespace {

class Districts {  // The sets of nodes that share a relay.
 public:
  Districts(const Roster& roster, std::size_t fanout, std::size_t most_machines)
      : roster_(roster),
        by_row_(Grid().is_used(roster)),
        fanout_(by_row_ ? Grid().width_for(roster) : fanout),
        by_machine_(roster.machines().count() <= most_machines) {}

  // A machine and a block, either of which is 0 where it does not matter.
  std::pair<std::size_t, std::size_t> of(NodeId node) const {
    const std::size_t block = number_of(node) / fanout_ + 1;
    if (!by_machine_ || !roster_.is_up(node)) return {0, block};
    const Machines& machines = roster_.machines();
    return {machines.of(node) + 1, machines.nodes_beside(node).size() > fanout_ ? block : 0};
  }

  // None if the sender should write to each node of the district itself.
  NodeId relay_for(NodeId node) const {
    const auto district = of(node);
    if (district.second == 0)
      return roster_.machines().are_together(node, roster_.here()) ? no_node : gateway_for(roster_, node);
    const std::size_t first = number_of(node) / fanout_ * fanout_;
    if (by_row_) {
      const auto corner = static_cast<NodeId>(first + number_of(roster_.here()) % fanout_);
      return is_valid(corner) && roster_.accepts_work(corner) ? corner : no_node;
    }
    for (std::size_t number = first; number < first + fanout_ && number <= max_node; ++number) {
      const auto relay = static_cast<NodeId>(number);
      if (roster_.accepts_work(relay) && of(relay) == district) return relay;
    }
    return no_node;
  }

 private:
  const Roster& roster_;
  bool by_row_;  // Of the grid. A relay outside our own column would cost another crossing.
  std::size_t fanout_;
  bool by_machine_;
};

}  // namespace

std::vector<Branch> branches_for(const Roster& roster, const NodeSet& targets, std::size_t fanout,
                                 std::size_t most_machines) {
  const Districts districts(roster, fanout, most_machines);
  const auto district_of = [&](NodeId node) { return districts.of(node); };
  std::vector<NodeId> nodes = nodes_in(targets);
  if (!std::ranges::is_sorted(nodes, {}, district_of)) std::ranges::stable_sort(nodes, {}, district_of);
  std::vector<Branch> branches;
  for (auto first = nodes.begin(), last = first; first != nodes.end(); first = last) {
    const auto district = district_of(*first);
    while (last != nodes.end() && district_of(*last) == district) ++last;
    const bool worth_a_hop = nodes.size() > fanout && last - first > 1;
    if (const NodeId relay = worth_a_hop ? districts.relay_for(*first) : no_node; relay != no_node) {
      branches.push_back({relay, {first, last}});
    } else {
      for (auto node = first; node != last; ++node) branches.push_back({*node, {*node}});
    }
  }
  return branches;
}

NodeSet set_of(const std::vector<NodeId>& nodes) {
  NodeSet set;
  for (const NodeId node : nodes) {
    if (is_valid(node)) set.set(number_of(node));
  }
  return set;
}

}  // namespace vproc

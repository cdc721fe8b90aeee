// Which members of a view are on one machine, and so reach each other through its memory.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "link/node_set.h"

namespace vproc {

class Machines {
 public:
  // Up to so many, every pair has a connection, and one machine writes to all others itself. A crossing of
  // the network costs as much as a thousand more packets.
  static constexpr std::size_t most_in_mesh = 256;

  Machines() = default;
  // The machines of `members`, of whom all but the `changed` are as they were in `before`. A node whose
  // machine has no name sends all its packets by the network, and so counts as a machine.
  Machines(const Machines& before, std::span<const NodeId> members, const NodeSet& changed,
           const std::function<std::optional<std::string_view>(NodeId)>& name_of);

  std::size_t count() const { return starts_.size() - 1; }
  // These take members only. Machines are numbered from 0, in the order of their first nodes.
  std::size_t of(NodeId node) const { return machine_of_[number_of(node)]; }
  bool are_together(NodeId one, NodeId other) const { return of(one) == of(other); }
  std::span<const NodeId> nodes_beside(NodeId node) const;  // In order, and with `node` itself.

 private:
  std::vector<std::uint16_t> machine_of_;  // By node.
  std::vector<NodeId> nodes_;              // Machine by machine,
  std::vector<std::uint16_t> starts_{0};   // and where each machine's begin. The last is their end.
};

}  // namespace vproc

// The child's side of the family: telling the parent how we are, and noticing that it has gone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "vproc/process/resident.h"
#include "vproc/routing/requests.h"

namespace vproc {

class Parents {
 public:
  explicit Parents(Core& core);

  // Counts the residents that have this parent, and keeps one hint of its node for them all.
  void link(Pid parent, NodeId node);
  void unlink(Pid parent);
  NodeId node_of(Pid parent) const;

  // `done` runs once the parent has the report or is known to be gone, which may be at once.
  void report(Resident& child, std::function<void()> done = nullptr);
  request::Report describe(Resident& child) const;
  void learn(Resident& child, const Kin& parent);

  // A parent has moved here. Its children's nodes are told, so that exits need no look-up.
  void announce(const Resident& parent);
  void check_alive(Pid parent);
  std::size_t size() const { return parents_.size(); }

 private:
  struct ParentMoved;
  struct Link {
    NodeId node = no_node;
    std::uint32_t children = 0;
  };
  void saw(Pid parent, NodeId node);
  void on(const ViewChange& change);
  void check_some();

  Core& core_;
  absl::flat_hash_map<Pid, Link> parents_;
  std::vector<Pid> unchecked_;
  Timer timer_;
};

}  // namespace vproc

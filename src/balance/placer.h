// Where a background child starts. Asked once for every fork, so each answer takes constant time.
//
// Children go in runs to one node, since a run costs one batch out and one batch of exit reports back.
// Runs are as short as it takes for a family to cover its parent's share of the farm, so a few busy
// workers get a node each, and a large job uses few pairs of nodes.
#pragma once

#include <array>
#include <random>
#include <vector>

#include "link/roster.h"
#include "vproc/types.h"

namespace vproc::balance {

class Placer {
 public:
  Placer(Roster& roster, std::uint64_t seed);

  NodeId place(PlacePolicy policy, const Birth& birth);
  // Another node that can take work, a different one each time, or no_node.
  NodeId next_peer();

  // Nodes that carry well over their share. They are passed over while others are at hand.
  void set_crowded(const NodeSet& crowded) { crowded_ = crowded; }

 private:
  // A tour of the open nodes in a shuffled order, which visits each once before it repeats any.
  struct Tour {
    std::uint32_t position = 0;
    std::uint32_t stride = 0;
  };
  struct Run {
    Pid parent;
    Tour tour;
    NodeId node = no_node;
    std::uint16_t left = 0;
    std::uint32_t placed = 0;
  };

  Tour new_tour();
  NodeId advance(Tour& tour);
  Run& run_of(Pid parent);
  std::uint32_t run_length(const Birth& birth) const;
  NodeId place_automatically(const Birth& birth);
  void list_open_nodes();

  const Roster& roster_;
  std::minstd_rand random_;
  std::vector<NodeId> open_peers_;  // Other members that are not draining.
  NodeSet crowded_;
  Tour own_tour_;
  // A cache by parent: one that is pushed out only starts a new run.
  std::array<Run, 128> runs_{};
};

}  // namespace vproc::balance

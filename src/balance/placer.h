// Where a background child starts. Asked once for every fork, so each answer takes constant time.
//
// Children go in runs to one node, since a run costs one batch out and one batch of exit reports back.
// A young job has runs of one, so that a few busy workers get a node each. Runs lengthen as the job
// comes to cover the farm, when spreading it further gains nothing.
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

  NodeId place(Pid parent, PlacePolicy policy, const Birth& birth);
  // Another node that can take work, a different one each time, or no_node.
  NodeId next_peer();

  // Nodes that carry well over their share. They are passed over while others are at hand.
  void set_crowded(const NodeSet& crowded) { crowded_ = crowded; }
  // After a job's first few children, makes every run this long. 0 lets the length follow the job.
  void set_fixed_run(std::uint16_t length) { fixed_run_ = length; }
  bool accepts_work(NodeId node) const;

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
    std::uint16_t earlier_runs = 0;
  };

  Tour new_tour();
  NodeId advance(Tour& tour);
  Run& run_of(Pid parent);
  std::uint32_t run_length(const Run& run, const Birth& birth) const;
  NodeId place_automatically(Pid parent, const Birth& birth);
  void list_open_nodes();

  const Roster& roster_;
  std::minstd_rand random_;
  std::vector<NodeId> open_peers_;  // Other members that are not draining.
  NodeSet crowded_;
  std::uint16_t fixed_run_ = 0;
  Tour own_tour_;
  // A cache by parent: one that is pushed out only starts a new run.
  std::array<Run, 128> runs_{};
};

}  // namespace vproc::balance

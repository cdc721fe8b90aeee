// Where a background child starts. Asked once for every fork, so each answer takes constant time.
//
// Children go in runs to one node, since a run costs one batch out and one batch of exit reports back.
// Runs are as short as it takes for a family to cover its parent's share of the farm, so a few busy
// workers get a node each, and a large job uses few pairs of nodes.
//
// On a large farm, the many parents of a launch are told where to place theirs (vproc/moves/launch_plan.h),
// and a job's one large family goes round as many nodes as such a launch would use.
//
// A first and only child stays beside a worker whose generation already covers the farm several times. To
// send it away would spread nothing, and would cost a batch each way for one process.
//
// A parent that gets through short-lived children one at a time has no run to batch. It sends them to one of
// this node's two partners, so that they share packets with other parents' however large the farm is.
//
// Real programs gain nothing by runs. Each follows the one that it succeeds, or else takes the next node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <random>
#include <vector>

#include "base/timers.h"
#include "link/roster.h"
#include "vproc/types.h"

namespace vproc::balance {

class Placer {
 public:
  Placer(Roster& roster, const Timers& timers, std::uint64_t seed);

  NodeId place(PlacePolicy policy, const Birth& birth);
  // Another node that can take work, a different one each time, or no_node.
  NodeId next_peer();

  // Nodes that carry well over their share. They are passed over while others are at hand.
  void set_crowded(const NodeSet& crowded) { crowded_ = crowded; }
  const NodeSet& crowded() const { return crowded_; }

 private:
  struct Ring {
    std::vector<NodeId> nodes;
    std::vector<std::uint32_t> strides;  // By which a tour may step through them. Chosen at its first step.
    std::size_t size() const { return nodes.size(); }
  };
  // A tour of a ring in a shuffled order, which visits each once before it repeats any.
  struct Tour {
    std::uint32_t position = 0;
    std::uint32_t stride = 0;  // Picks one of its strides.
  };
  struct Run {
    Tour tour;
    NodeId node = no_node;
    std::uint16_t left = 0;
    std::uint16_t hurried = 0;       // How many only children in a row have come soon after the one before.
    std::uint16_t taken_beside = 0;  // Runs that went to the nodes that follow this one on its machine.
    std::uint16_t taken_in_line = 0;
    std::uint16_t runs_in_lap = 0;
    std::uint32_t lap_start = 0;  // A position of the tour.
    std::uint32_t placed = 0;
    Instant last_birth{};
  };

  Tour new_tour();
  NodeId advance(Tour& tour) { return advance(tour, open_peers_); }
  NodeId advance(Tour& tour, Ring& ring);
  NodeId next_in_line(Run& run, const Birth& birth);
  std::uint32_t lap_of(const Birth& birth) const;
  NodeId next_in_lap(Run& run, const Birth& birth);
  Run& run_of(Pid parent);
  NodeId next_beside(Run& run, const Birth& birth) const;
  double nodes_in_share(const Birth& birth) const;
  std::uint32_t run_length(const Birth& birth) const;
  NodeId place_automatically(const Birth& birth);
  NodeId place_program(const Birth& birth);
  bool is_churning(Run& run, const Birth& birth);
  NodeId partner_for(Pid parent);
  bool has_room(NodeId node) const { return roster_.accepts_work(node) && !crowded_.test(number_of(node)); }
  void list_open_nodes();

  const Roster& roster_;
  const Timers& timers_;
  std::minstd_rand random_;
  Ring open_peers_;               // Other members that are open to work, machine by machine.
  Ring in_line_;                  // Those of them in this node's row or column, if the farm uses the grid.
  std::uint32_t most_cores_ = 1;  // That any of them has.
  std::optional<std::array<NodeId, 2>> partners_;
  ViewNumber listed_in_ = 0;
  NodeSet crowded_;
  Tour own_tour_;
  // A cache by parent: one that is forgotten only starts a new run.
  absl::flat_hash_map<Pid, Run> runs_;
};

}  // namespace vproc::balance

// Which nodes the children of a launch's many parents go to.
//
// A Ctrl-C costs a few packets for each node of the job, and a failure holds up each group that has a member
// on that node. So each node gets one parent's children only, in a *plot*, and a family's first plot is its
// parent's own node. Plots are as large as they can be while the launch still covers a little over half of
// its part of the farm.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <vector>

#include "link/roster.h"
#include "vproc/types.h"

namespace vproc {

class LaunchPlan {
 public:
  struct Plot {
    NodeId node;
    std::uint32_t children;
  };
  struct Deal {
    Pid parent;
    Incarnation home;
    std::vector<Plot> plots;
  };

  static constexpr std::size_t least_nodes = 257;  // A smaller farm is used whole, with no plan.
  static constexpr std::size_t nodes_to_use(std::size_t of_farm) { return of_farm * 9 / 16; }

  // The `avoided` nodes are used only when all others have been.
  LaunchPlan(const Roster& roster, const NodeSet& avoided, std::uint32_t seed);

  // `share` is the parent's, as in Birth.
  void add(Pid parent, Incarnation home, std::uint16_t share, std::uint32_t children);
  bool has_most_parents() const { return shares_ >= whole_farm / 8 * 7; }
  // Plots for all the children that have none yet.
  std::vector<Deal> deal();

 private:
  struct Family {
    Incarnation home;
    std::uint32_t waiting = 0, at_home = 0;  // Children.
    std::uint32_t plots_beside = 0;          // On its own machine.

    std::uint32_t staying_in(std::uint32_t room) const {
      return std::min(waiting, room - std::min(room, at_home));
    }
  };
  // For a node with the mean number of cores.
  struct Sizes {
    std::uint32_t plot, at_home;
  };

  Sizes choose_sizes() const;
  std::uint32_t scaled_to(NodeId node, std::uint32_t size) const;
  std::vector<Plot> plots_for(Family& family, Sizes sizes);
  void list_free_nodes();

  const Roster& roster_;
  std::uint32_t seed_;
  std::size_t nodes_ = 0, cores_ = 0;  // Of the open members.
  absl::btree_map<Pid, Family> families_;
  std::uint64_t children_ = 0, shares_ = 0;
  NodeSet used_;
  NodeSet taken_;             // Used or avoided, since the last time that all were.
  std::vector<NodeId> free_;  // Shuffled. Some may have been taken since.
};

}  // namespace vproc

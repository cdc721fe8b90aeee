// One user's waiting work, in the order in which it is to be served.
#pragma once

#include "base/box.h"
#include "room/job_settings.h"
#include "room/protocol.h"

namespace vproc::room {

// All the waiting processes that have one demand.
struct Backlog {
  struct Source {
    std::uint32_t count = 0;    // As that node last said.
    std::uint32_t offered = 0;  // Grants that it has yet to answer.
    Seniority first;
  };

  const Demand* asked = nullptr;   // As its processes know it.
  const Demand* demand = nullptr;  // What they are to be given: `asked`, or else `adjusted`,
  Box<Demand> adjusted;            // which has the memory that the job's settings give.
  Priority priority = 0;           // Its job's.
  std::map<NodeId, Source> sources;
  std::vector<NodeId> kept;        // Nodes that are being emptied for it.
  std::uint64_t cores_passed = 0;  // To its user's later work, since it was last served.
  // How often it has left each counted thing idle, since its user was last given any of that.
  Counts idle_claims;
  // How much of each counted thing its user's later work has taken, since it was served or left that idle.
  Counts counts_passed;
  // As of the last Turns::contenders.
  std::uint32_t available = 0;            // No more than its job's limit leaves room for.
  std::uint64_t cores_left = UINT64_MAX;  // Under that limit, for all of the job's backlogs together.
  bool is_held_back = false;              // That limit leaves room for none.
  NodeId next_source = no_node;
  // These give its place in a lineup, and must not change while it is in one.
  double share_of_job = 0;
  Seniority first;

  // No process can move to a draining node.
  bool may_run_on(const Member& node, const View& view) const {
    if (node.takes_needs()) return demand->suits(node);
    return next_source == node.node && demand->is_stuck_on(node, view);
  }
};

// Backlogs with the same need and reach are of one *kind*: where the first does not fit, none does. So a
// lineup shows only the first few of each kind, and a search of it takes no longer with 20,000 jobs than
// with 20.
class Lineup {
 public:
  void enter(Backlog& backlog);
  void leave(Backlog& backlog);  // It need not have entered.

  bool empty() const { return shown_.empty(); }
  auto begin() const { return shown_.begin(); }
  auto end() const { return shown_.end(); }

 private:
  struct InTurn {
    bool operator()(const Backlog* one, const Backlog* other) const;
  };
  using Backlogs = std::set<Backlog*, InTurn>;
  struct Kind {
    Backlogs shown, behind;
  };

  Backlogs shown_;
  std::map<std::pair<Need, Reach>, Kind> kinds_;
};

}  // namespace vproc::room

// How often the whole farm may go round trackers by writing to every node.
//
// A tracker that is late may be silent, or only as slow as everybody else. In the second case all its callers
// would broadcast, and so keep the farm slow. Every node hears every broadcast, so each can keep the farm's
// account by itself. A call that is refused still has its answer from the tracker, or after its verdict.
#pragma once

#include "link/ration.h"
#include "link/roster.h"

namespace vproc {

class Broadcasts {
 public:
  Broadcasts(const Roster& roster, const Timers& timers) : roster_(roster), ration_(timers, deliveries) {}

  void note_one() {
    if (ration_.share_left() > 0) ration_.spend(roster_.view().members.size());
  }
  // Half of the ration is kept for trackers that are known to be silent.
  bool may_go_round(NodeId tracker) { return ration_.share_left() > (roster_.is_suspect(tracker) ? 0 : 0.5); }
  bool may_go_round_for_ctrl_c(NodeId tracker) {
    return roster_.is_suspect(tracker) || ration_.share_left() > 0.25;
  }

 private:
  // On 4,000 nodes, that is 16 broadcasts at once and then two a second.
  static constexpr Ration::Size deliveries{64'000, std::chrono::microseconds(125)};

  const Roster& roster_;
  Ration ration_;
};

}  // namespace vproc

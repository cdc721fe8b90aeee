// Hands a file to the only node that holds it, when a real program there writes it much. The program then
// gets the kernel's own descriptor. Any doubt leaves the file where it is, which costs only time.
#pragma once

#include "streams/holder/holdings.h"
#include "streams/home/handover.h"

namespace vproc::streams {

class SoleHolders {
 public:
  SoleHolders(Roster& roster, Timers& timers, Post& post, Homes& homes, Handover& handover);

  void ask_for(const std::shared_ptr<Holding>& file);  // It does so ever more seldom.

 private:
  struct Want;
  struct Wish {
    StreamId file;
    Incarnation asker;
  };
  struct Asked {
    std::weak_ptr<Holding> holding;
    Instant first, next;
  };

  std::shared_ptr<Home> home_if_ready(const Wish& wish) const;
  void look_for_watchers(const Wish& wish);
  void look_for_programs(const Wish& wish);
  void hand_over(const Wish& wish);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Homes& homes_;
  Handover& handover_;
  absl::btree_map<StreamId, Asked> asked_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams

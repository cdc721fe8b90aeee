// Brings the processes that wait for a need, such as a wrapper or a recipe's shell, back to their script. A
// need sleeps beside its parent, so the loss of any other machine would otherwise end frames that have not
// begun.
//
// Of those on this node, the eldest goes first, to its own parent's node. When the need has followed them,
// that node does the same, until the eldest is the job's first process or an orphan.
#pragma once

#include "vproc/kernel.h"

namespace vproc::room {

class Ancestors {
 public:
  Ancestors(const Roster& roster, Timers& timers, Post& post, Kernel& kernel);

  // For a process that holds no room. It goes on for as long as any process here waits for a need.
  void gather_for(const Vproc& need);

 private:
  struct Offer;
  struct Outcome;
  struct Errand {
    Incarnation to;
    std::set<Pid> parents;              // That are to be looked at again after it.
    Instant retry_at = Instant::max();  // Once it has been refused.
  };

  void look_at(Pid parent);
  void on(Incarnation from, const Offer& offer);
  void on(const Outcome& outcome);
  void review();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  std::set<Pid> waiting_;
  std::map<Pid, Errand> errands_;  // By the ancestor that is to leave.
  std::set<Pid> programs_taken_;
  std::size_t programs_coming_ = 0;
  Timer review_timer_;
};

}  // namespace vproc::room

// Lets the many parents of a launch on a large farm place their children by one LaunchPlan.
//
// Each counts its newborns to the job's tracker, which answers with plots when the counts have stopped
// coming. Plots are only advice: a parent that hears nothing soon goes on without them.
#pragma once

#include <deque>
#include <map>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/moves/launch_plan.h"
#include "vproc/process/resident.h"
#include "vproc/tracking/hand_offs.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class Launches {
 public:
  Launches(const Roster& roster, Timers& timers, Post& post, const KernelHooks& hooks, const Tracker& tracker,
           HandOffs& hand_offs);

  // It has just been placed here. If it is one of a launch's parents, it will need no answer from the
  // tracker.
  void expect_children_of(const Resident& process);
  void count_child_of(const Resident& parent);
  void send_counts();
  bool is_awaited_by(Pid parent) const;
  // Whether a parent here awaits plots from that node. What waits lazily leaves when they come.
  bool awaits(NodeId tracker) const;
  NodeId take_plot(Pid parent);              // For one child, or no_node.
  void forget_counts() { broods_.clear(); }  // Every child here has been placed.

  Event<> wait_ended;

 private:
  struct Count;
  struct Plots;
  struct Brood {
    JobId job;
    std::uint16_t share = 0;
    std::uint32_t untold = 0, unanswered = 0;
    std::deque<LaunchPlan::Plot> plots;
    std::vector<HandOffs::Name> names;  // Of their nodes.
    Instant awaited_until{};
  };
  struct Tally {
    Tally(LaunchPlan fresh, Timers& timers, std::function<void()> on_timer)
        : plan(std::move(fresh)), began(timers.now()), timer(timers, std::move(on_timer)) {}
    LaunchPlan plan;
    Instant began;
    Timer timer;
  };

  bool is_planned(const Resident& parent) const;
  void on(Incarnation from, const Count& count);
  void on(const Plots& answer);
  void answer(JobId job);
  void end_waits();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const KernelHooks& hooks_;
  const Tracker& tracker_;
  HandOffs& hand_offs_;
  std::map<Pid, Brood> broods_;  // By parent.
  std::map<JobId, Tally> tallies_;
  std::map<Pid, HandOffs::Name> expected_;  // The parents that have had no plots yet.
  Timer patience_;
  Timer expectation_{timers_, [this] { expected_.clear(); }};
};

}  // namespace vproc

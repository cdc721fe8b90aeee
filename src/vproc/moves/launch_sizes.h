// Tells each parent of a large launch how large that is, so that placement knows what a node's fair part is.
//
// One of many parents counts its newborns to the job's tracker. The tracker adds the counts up, and answers
// when they have stopped coming. The sum is only a hint: a parent that hears nothing soon goes on without it.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/resident.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class LaunchSizes {
 public:
  LaunchSizes(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker);

  void count_child_of(const Resident& parent);
  void send_counts();
  bool is_awaited_by(Pid parent) const;
  std::uint32_t known_to(Pid parent) const;  // 0 if it has heard nothing.
  void forget_counts() { broods_.clear(); }  // Every child here has been placed.

  Event<> wait_ended;

 private:
  struct Count;
  struct Sum;
  struct Brood {
    JobId job;
    std::uint32_t children = 0, told = 0, sum = 0;
    Instant awaited_until{};
  };
  struct Tally {
    Tally(Timers& timers, std::function<void()> on_timer)
        : began(timers.now()), timer(timers, std::move(on_timer)) {}
    Instant began;
    std::uint32_t sum = 0;
    absl::btree_map<Pid, Incarnation> unanswered;  // The parents, and their nodes.
    Timer timer;
  };

  void on(Incarnation from, const Count& count);
  void answer(JobId job);
  void end_waits();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Tracker& tracker_;
  absl::btree_map<Pid, Brood> broods_;  // By parent.
  std::map<JobId, Tally> tallies_;
  Timer patience_;
};

}  // namespace vproc

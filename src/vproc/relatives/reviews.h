// At a group's tracker: finds out whether the group is orphaned, and hangs it up if that is owed.
//
// Claims come at leisure, so they only say where to look. "Anchored" takes an anchor that has just heard from
// its parent, and "orphaned" a wave that finds none. A group has one review at a time, and an answer travels
// ahead of the next review's wave, which therefore sees every member that was let stop.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "base/timers.h"
#include "link/barrier.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/reports/review_messages.h"
#include "vproc/tracking/claim.h"
#include "vproc/tracking/tracker.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/wave_sender.h"

namespace vproc {

class Reviews {
 public:
  Reviews(const Roster& roster, Timers& timers, Post& post, const Barrier& barrier, Tracker& tracker,
          const ActiveWaves& active_waves, WaveSender& wave_sender);

  void on_claimed(const Claim& claim);
  void on_emptied(const Claim& claim);
  void on_hang_up(Pgid group);  // Its wave has reached this node.
  std::size_t size() const { return reviews_.size() + with_stopped_.size(); }

  void on_view();

 private:
  using Asker = std::pair<Incarnation, review::Ask>;
  struct Review {
    Review(Timers& timers, std::function<void()> look) : retry(timers, std::move(look)) {}
    std::vector<Asker> askers;
    std::vector<Asker> latecomers;  // What this review has seen so far is too old for them.
    bool again = false;
    bool met_hang_up = false;  // Of an earlier view, which may pay the debt that this look has seen.
    bool anchored = false;
    bool had_anchor = false;  // The stopped members have yet to hear that it did, however briefly.
    std::size_t unnoted = 0;  // Nodes that have yet to answer `Anchored`.
    unsigned retries = 0;
    Timer retry;
  };

  bool is_claimed(Pgid group, Role role) const;
  void once_stops_are_known(Pgid group, ViewNumber view, std::function<void()> then);
  void begin_unasked(Pgid group);
  void on(const Asker& asker);
  void begin(Pgid group, std::vector<Asker> askers);
  void look(Pgid group);
  void on(const review::Vouched& reply);
  void announce_anchor(Pgid group);
  void on(const review::Noted& reply);
  void on_announced(Pgid group);
  Review* find(Pgid group, ViewNumber view);
  static void retry(Review& review);
  void end(Pgid group, bool orphaned);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Barrier& barrier_;
  Tracker& tracker_;
  const ActiveWaves& active_waves_;
  WaveSender& wave_sender_;
  std::map<Pgid, Review> reviews_;  // Of this view.
  absl::btree_set<Pgid> with_stopped_;
};

}  // namespace vproc

// While one node after another fails no view settles, but every muster ends.
//
// The muster for a view is over when each of its members has answered this node, in that view or a later one,
// or has died. An answer follows all that the member sent this node on installing the view. The present
// coordinators must have answered since the seats last changed too, since they inherit a dead one's duties.
//
// Musters overlap, and no new view abandons one. Members are called only for a muster that is awaited, and
// only if the view is slow to settle: a settled view ends every muster.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "link/post.h"

namespace vproc {

class Musters {
 public:
  Musters(Roster& roster, Timers& timers, Post& post);

  bool is_over(ViewNumber view) const { return view <= over_; }
  // Calls `done`, perhaps at once, when the muster for that view is over. It must not be a future view.
  void await(ViewNumber view, std::function<void()> done);
  // For a table that the members have been filling since that view. One muster brings what they hold. A node
  // that died without answering may have passed something on, so a second is held for the view in which the
  // first ended.
  void rebuild(ViewNumber since, std::function<void()> done);

  // For the Barrier.
  void let_answer(ViewNumber view);
  void on_settled();

 private:
  struct Call;
  struct Answer;
  struct Attendance {
    ViewNumber called_for = 0, answered_for = 0;
  };

  ViewNumber owed_by(const Member& member, ViewNumber muster) const;
  bool is_answered(ViewNumber muster);
  void call_soon();
  void call();
  void review();
  void end(ViewNumber view);
  void on_view(const ViewChange& change);

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  Instant view_began_;
  std::vector<NodeId> coordinators_;
  ViewNumber seats_changed_in_ = 0;

  std::multimap<ViewNumber, std::function<void()>> waiters_;
  absl::flat_hash_map<NodeId, Attendance> attendance_;
  ViewNumber over_ = 0;      // The latest muster that is over,
  ViewNumber ended_in_ = 0;  // and the view in which it ended.
  Timer call_timer_, review_timer_;

  ViewNumber may_answer_for_ = 0;
  std::multimap<ViewNumber, Incarnation> callers_;  // Those that wait for a later answer than that.
};

}  // namespace vproc

// While one node after another fails no view settles, but every muster ends.
//
// The muster for a view is over when each of its members has answered, in that view or a later one, or has
// died. An answer follows all that the member sent this node on installing the view. The present coordinators
// must have answered since the seats last changed too, since they inherit a dead one's duties.
//
// Most members answer the Marshal, which serves all nodes. This one calls only those that then still had
// something on its way here, the coordinators, and itself.
//
// Musters overlap, and no new view abandons one. Members are called only for a muster that is awaited, and
// only if the view is slow to settle: a settled view ends every muster.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "link/marshal.h"

namespace vproc {

class Musters {
 public:
  Musters(Roster& roster, Timers& timers, Post& post);

  bool is_over(ViewNumber view) const { return view <= over_; }
  // Calls `done`, perhaps at once, when the muster for that view is over. It must not be a future view.
  void await(ViewNumber view, std::function<void()> done);
  // The same, but only those members, the coordinators and this node need have answered. It is never at once.
  void await_some(ViewNumber view, std::vector<NodeId> members, std::function<void()> done);
  // For a table that the members have been filling since that view. One muster brings what they hold. A node
  // that died without answering may have passed something on, so a second is held for the view in which the
  // first ended.
  void rebuild(ViewNumber since, std::function<void()> done);

  // For the Barrier.
  void let_answer(ViewNumber view) { attendance_.let_answer(view); }
  void on_begun() { attendance_.on_begun(); }
  void on_settled();

 private:
  struct Partial {
    ViewNumber view;
    std::vector<NodeId> members;
    std::function<void()> done;
  };

  ViewNumber owed_by(NodeId node, ViewNumber muster) const;
  std::vector<NodeId> to_call(const std::vector<NodeId>& named) const;
  void call_each(const std::vector<NodeId>& named, ViewNumber muster);
  bool have_answered(const std::vector<NodeId>& named, ViewNumber muster) const;
  bool is_answered(ViewNumber muster) const;
  void review_partial();
  Incarnation choose_marshal() const;
  void call_soon();
  void call();
  void on(const MarshalsReport& report);
  void review();
  void end(ViewNumber view);
  void on_view(const ViewChange& change);

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  Attendance attendance_;
  Marshal marshal_;
  Instant view_began_;
  std::vector<NodeId> coordinators_;
  ViewNumber seats_changed_in_ = 0;

  std::multimap<ViewNumber, std::function<void()>> waiters_;
  std::vector<Partial> partial_;
  std::map<ViewNumber, Incarnation> asked_;             // The marshal that was last asked about each view.
  std::map<ViewNumber, std::vector<NodeId>> reported_;  // The members that it has named.
  ViewNumber over_ = 0;                                 // The latest muster that is over,
  ViewNumber ended_in_ = 0;                             // and the view in which it ended.
  Timer call_timer_, review_timer_;
};

}  // namespace vproc

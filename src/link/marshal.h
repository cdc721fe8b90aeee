// Calls the roll for all the nodes that await a muster, so that a view costs each member one call however
// many those are. Any node can do it, and a coordinator is asked to.
#pragma once

#include <map>
#include <vector>

#include "link/attendance.h"

namespace vproc {

struct AskMarshal {
  static constexpr std::string_view name = "AskMarshal";
  ViewNumber view;
};
// Each member of that view has died, or has answered for it with nothing on its way to the asker,
struct MarshalsReport {
  static constexpr std::string_view name = "MarshalsReport";
  ViewNumber view;
  std::vector<NodeId> except;  // but for these.
};

class Marshal {
 public:
  Marshal(Roster& roster, Timers& timers, Post& post, Attendance& attendance);

  void on_answer(NodeId member);
  void on_settled();

 private:
  void ask(Incarnation asker, ViewNumber view);
  void review();
  void report(ViewNumber view);

  const Roster& roster_;
  Post& post_;
  Attendance& attendance_;
  std::map<ViewNumber, std::vector<Incarnation>> askers_;
  ViewNumber counted_for_ = 0;  // The members that have yet to answer for this view
  NodeSet missing_;             // are these.
  ViewNumber settled_ = 0;
  Timer review_timer_;
};

}  // namespace vproc

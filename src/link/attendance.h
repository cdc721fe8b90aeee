// Calls members, and keeps their answers. Every muster on this node, and every one that it holds for another
// node, uses the same answers.
//
// A member has one call to answer at a time, and answers for its latest view. So one that is behind gets no
// more work from views that it will skip.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "link/post.h"

namespace vproc {

class Attendance {
 public:
  Attendance(Roster& roster, Post& post, std::function<void(NodeId)> on_answer);

  // Sees to it that the member answers for that view, or a later one.
  void call(NodeId member, ViewNumber view);
  bool has_answered(NodeId member, ViewNumber view) const;
  // For each of `nodes`, the members whose messages to it were still on their way when they answered.
  std::map<NodeId, std::vector<NodeId>> senders_to(const NodeSet& nodes) const;

  // This node's own answers. It gives none between a new view and `on_begun`, which may bring a better one.
  void let_answer(ViewNumber view);
  void on_begun();

 private:
  struct Call;
  struct Answer;
  struct Entry {
    ViewNumber wanted = 0, called_for = 0, answered_for = 0;
    bool owes_answer = false;
    std::vector<NodeId> receivers;
  };
  struct Caller {
    ViewNumber wants = 0;
    bool is_owed_answer = false;
  };

  void call_if_due(NodeId member, Entry& entry);
  void answer_callers();

  const Roster& roster_;
  Post& post_;
  std::function<void(NodeId)> on_answer_;
  absl::flat_hash_map<NodeId, Entry> entries_;

  ViewNumber may_answer_for_ = 0, volunteered_for_ = 0;
  bool has_begun_ = false;
  std::map<Incarnation, Caller> callers_;
};

}  // namespace vproc

#include "link/attendance.h"

#include <algorithm>

namespace vproc {
namespace {

// Answers for a view, to nodes that have not called. A node with more receivers is busy, or the farm is.
constexpr std::size_t most_volunteered = 4;

}  // namespace

struct Attendance::Call {
  static constexpr std::string_view name = "MusterCall";
  ViewNumber view;
};
struct Attendance::Answer {
  static constexpr std::string_view name = "MusterAnswer";
  ViewNumber view;
  std::vector<NodeId> receivers;  // Every other node has all that this one has sent it.
};

Attendance::Attendance(Roster& roster, Post& post, std::function<void(NodeId)> on_answer)
    : roster_(roster), post_(post), on_answer_(std::move(on_answer)) {
  roster.on_change([this](const ViewChange& change) {
    has_begun_ = false;
    for (const NodeId node : nodes_in(change.died)) entries_.erase(node);
    std::erase_if(callers_, [&](const auto& caller) { return change.has_died(caller.first.node); });
  });
  post.on<Call>([this](Incarnation from, Call call) {
    callers_[from] = {call.view, true};
    answer_callers();
  });
  post.on<Answer>([this](Incarnation from, Answer&& answer) {
    Entry& entry = entries_[from.node];
    entry.owes_answer = false;
    entry.answered_for = answer.view;
    entry.receivers = std::move(answer.receivers);
    call_if_due(from.node, entry);
    on_answer_(from.node);
  });
}

void Attendance::call(NodeId member, ViewNumber view) {
  Entry& entry = entries_[member];
  entry.wanted = std::max(entry.wanted, view);
  call_if_due(member, entry);
}

void Attendance::call_if_due(NodeId member, Entry& entry) {
  if (entry.owes_answer || entry.wanted <= std::max(entry.called_for, entry.answered_for)) return;
  entry.owes_answer = true;
  entry.called_for = entry.wanted;
  post_.send(member, Call{entry.wanted}, Urgency::prompt, Bearing::none());
}

bool Attendance::has_answered(NodeId member, ViewNumber view) const {
  const auto entry = entries_.find(member);
  return (entry != entries_.end() ? entry->second.answered_for : 0) >= view;
}

std::map<NodeId, std::vector<NodeId>> Attendance::senders_to(const NodeSet& nodes) const {
  std::map<NodeId, std::vector<NodeId>> senders;
  for (const auto& [member, entry] : entries_) {
    for (const NodeId node : entry.receivers) {
      if (is_valid(node) && nodes.test(number_of(node))) senders[node].push_back(member);
    }
  }
  for (auto& [node, members] : senders) std::ranges::sort(members);
  return senders;
}

// A caller that asked about a later view may be waiting for this one too.
void Attendance::let_answer(ViewNumber view) {
  if (view <= may_answer_for_) return;
  may_answer_for_ = view;
  for (auto& [node, caller] : callers_) caller.is_owed_answer = true;
  answer_callers();
}

void Attendance::on_begun() {
  has_begun_ = true;
  answer_callers();
}

void Attendance::answer_callers() {
  const auto is_owed = [](const auto& caller) { return caller.second.is_owed_answer; };
  if (!has_begun_ || std::ranges::none_of(callers_, is_owed)) return;
  const Answer answer{may_answer_for_, post_.receivers()};
  // These would call only after the marshal's report, by when this node too might be silent.
  if (std::exchange(volunteered_for_, answer.view) != answer.view &&
      answer.receivers.size() <= most_volunteered) {
    for (const NodeId node : answer.receivers) {
      if (roster_.is_up(node)) callers_[roster_.incarnation_of(node)].is_owed_answer = true;
    }
  }
  for (auto& [node, caller] : callers_) {
    if (std::exchange(caller.is_owed_answer, false))
      post_.send(node, answer, Urgency::prompt, Bearing::none());
  }
  std::erase_if(callers_, [this](const auto& caller) { return caller.second.wants <= may_answer_for_; });
}

}  // namespace vproc

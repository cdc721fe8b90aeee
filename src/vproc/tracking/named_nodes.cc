#include "vproc/tracking/named_nodes.h"

#include "base/invariant.h"

namespace vproc {

void NamedNodes::apply(NodeId holder, const HandOff& hand_off) {
  if (hand_off.to.empty()) {
    named_.erase({holder, hand_off.id});
  } else {
    named_[{holder, hand_off.id}] = hand_off;
  }
}

void NamedNodes::call(ViewNumber verdict) {
  if (have_answered(verdict) || !called_.insert(verdict).second) return;
  std::vector<NodeId> nodes;
  for (const auto& [view, node] : named_by_dead_) {
    if (view <= verdict) nodes.push_back(node);
  }
  const auto answered = [this, verdict] {
    called_.erase(verdict);
    answered_ = std::max(answered_, verdict);
    on_answered_();
  };
  if (std::ranges::count(nodes, no_node) != 0) return musters_.await(verdict, answered);
  musters_.await_some(verdict, std::move(nodes), answered);
}

void NamedNodes::on_view(ViewNumber view, const NodeSet& died,
                         const std::function<bool(NodeId)>& is_tracked) {
  absl::erase_if(named_by_dead_, [this](const auto& entry) { return have_answered(entry.first); });
  absl::erase_if(named_, [&](const auto& entry) {
    if (!is_tracked(entry.second.origin)) return true;
    if (!died.test(number_of(entry.first.first))) return false;
    RARE("a node dies in the middle of a hand-off");
    for (const NodeId node : entry.second.to) named_by_dead_.emplace(view, node);
    return true;
  });
}

}  // namespace vproc

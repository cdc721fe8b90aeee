// The tracker's side of named hand-offs: the nodes to which each holder may be passing a process on.
//
// A node that has died can have hidden a process only on a node that it had named. So those alone must answer
// before a job is known to be over, or a parent to be gone, and no other silent node holds that up.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <vector>

#include "link/musters.h"

namespace vproc {

struct HandOff {
  struct Id {
    Incarnation issuer;
    std::uint64_t number = 0;
    auto operator<=>(const Id&) const = default;
  };
  static constexpr std::string_view name = "HandOff";
  Id id;
  NodeId origin{};         // Of the process's PID, or of its job's.
  std::vector<NodeId> to;  // None: the hand-off is over. no_node stands for any.
  ViewNumber view = 0;
};

class NamedNodes {
 public:
  NamedNodes(Musters& musters, std::function<void()> on_answered)
      : musters_(musters), on_answered_(std::move(on_answered)) {}

  void apply(NodeId holder, const HandOff& hand_off);
  // Whether all that were named by those who have died, up to that view, have answered since.
  bool have_answered(ViewNumber verdict) const { return verdict <= answered_ || musters_.is_over(verdict); }
  void call(ViewNumber verdict);  // Sees to that.

  void on_view(ViewNumber view, const NodeSet& died, const std::function<bool(NodeId origin)>& is_tracked);
  std::size_t size() const { return named_.size(); }

 private:
  Musters& musters_;
  std::function<void()> on_answered_;
  absl::btree_map<std::pair<NodeId, HandOff::Id>, HandOff> named_;  // By holder.
  absl::btree_set<std::pair<ViewNumber, NodeId>> named_by_dead_;    // By verdict.
  absl::btree_set<ViewNumber> called_;
  ViewNumber answered_ = 0;
};

}  // namespace vproc

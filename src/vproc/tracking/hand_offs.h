// The holder's side of named hand-offs. See NamedNodes.
//
// Invariant: a process leaves only for a node that has been named to the trackers of its PID and its job, and
// the name stays until the process has landed. A name counts as a claim, and is confirmed and repeated as
// one.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>

#include "vproc/tracking/claims.h"

namespace vproc {

class HandOffs {
  struct Entry;

 public:
  using Name = std::shared_ptr<const Entry>;  // It is withdrawn with the last copy. Null if none is needed.
  using Names = std::array<Name, 2>;

  HandOffs(const Roster& roster, Post& post, Tracker& tracker, Claims& claims)
      : roster_(roster), post_(post), tracker_(tracker), claims_(claims) {}

  // Those that exist already are shared.
  Names name(Pid process, JobId job, NodeId to);
  // While this lasts, the job's newborns need no names, and this node's death needs a whole muster.
  Name name_any_node(JobId job) { return name(job.origin(), no_node); }
  bool are_confirmed(const Names& names) const;
  NodeSet unconfirmed_origins(const Names& names) const;

  // A tracker that chooses the nodes names them for the holder, which so saves a round trip.
  std::optional<HandOff> name_for(Incarnation holder, NodeId origin, std::vector<NodeId> to);
  Name take(const HandOff& named);

  void on_view();
  std::size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    HandOff hand_off;
    Claims::Sequence sequence = 0;
  };

  Name name(NodeId origin, NodeId to);
  Name find(NodeId origin, NodeId to) const;
  bool is_confirmed(const Entry& entry) const;
  Name add(Entry entry);
  Claims::Sequence tell(HandOff hand_off);
  void withdraw(const Entry& entry);

  const Roster& roster_;
  Post& post_;
  Tracker& tracker_;
  Claims& claims_;
  absl::btree_map<HandOff::Id, const Entry*> entries_;
  absl::btree_map<std::pair<NodeId, NodeId>, std::weak_ptr<const Entry>> by_origin_and_node_;
  std::uint64_t last_number_ = 0;
  ViewNumber last_view_ = 0;
};

}  // namespace vproc

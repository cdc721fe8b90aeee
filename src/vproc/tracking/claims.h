// The claimant's side of tracking: this node's claims, kept known to whoever tracks each ID.
//
// Invariant: a node that passes something on keeps its claims until the receiver's are confirmed, or the
// receiver has died. So a tracker never sees a gap, in which it would free the ID or call the group empty.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <memory>

#include "vproc/tracking/tracker.h"

namespace vproc {

class Claims {
 public:
  Claims(const Roster& roster, Post& post, Barrier& barrier, Tracker& tracker);

  // Counted: the tracker hears of the first hold and the last release.
  void hold(const Claim& claim);
  void release(const Claim& claim, Urgency urgency = Urgency::lazy);
  void release_reaped(const Claim& claim);
  // For a claim that was passed to a node which has died before it was confirmed there.
  void haunt(const Claim& claim) { tell(claim, ClaimChange::Op::haunt, Urgency::lazy); }
  bool holds(const Claim& claim) const { return counts_.contains(claim); }

  // Stands for all claims made so far on IDs of this origin.
  using Sequence = std::uint64_t;
  Sequence sequence(NodeId origin) const;
  Sequence count_one(NodeId origin) { return ++accounts_[origin].claimed; }  // That another part has sent.
  bool is_confirmed(NodeId origin, Sequence sequence) const;
  // Calls `done`, perhaps at once, when the trackers of these origins have all the claims made so far.
  void confirm(const NodeSet& origins, std::function<void()> done);
  void confirm(NodeId origin, std::function<void()> done);
  // The same for all origins, but it promises only that the trackers have them. So unlike a confirmation, it
  // may come before whatever a tracker has sent us in return.
  void await_receipt(std::function<void()> done);

  void on_view();

  std::size_t size() const { return counts_.size(); }
  void shrink_to_fit() { counts_.rehash(0); }

 private:
  struct Confirm;
  struct Confirmed;
  struct Waiter {
    std::size_t origins_left;
    std::function<void()> done;
  };
  // Our dealings with one origin's tracker.
  struct Account {
    Sequence claimed = 0, asked = 0, confirmed = 0;
    std::vector<std::pair<Sequence, std::shared_ptr<Waiter>>> waiters;
  };

  bool count_down(const Claim& claim);  // True at the last release.
  void tell(const Claim& claim, ClaimChange::Op op, Urgency urgency);
  void ask(NodeId origin, Account& account);
  void on_confirmed(NodeId origin, Sequence sequence);

  const Roster& roster_;
  Post& post_;
  Tracker& tracker_;
  absl::flat_hash_map<Claim, std::uint32_t, ClaimHash> counts_;
  absl::btree_map<NodeId, Account> accounts_;
  ViewNumber last_view_ = 0;
};

}  // namespace vproc

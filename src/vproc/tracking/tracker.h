// The tracker's side of tracking: which nodes have a stake in each ID of the origins that we track.
//
// Nothing here is stored. The truth is the claims that other nodes hold, and they repeat them to a new
// tracker. So "found" is always safe to say, and "absent" only in a settled view.
//
// The node set of a job, session or group can be known sooner. No process leaves a node before the tracker
// has that node's claim, and the node keeps it until the tracker has the next one's. So the set is whole
// unless one of its nodes has died, or the tracker is new, and then musters make it whole again.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/event.h"
#include "base/timers.h"
#include "link/barrier.h"
#include "vproc/tracking/claim.h"

namespace vproc {

class Tracker {
 public:
  Tracker(const Roster& roster, Timers& timers, Post& post, Barrier& barrier, std::uint32_t serials,
          std::uint64_t serial_offset);

  // The origin itself while it is up, and otherwise a surrogate.
  NodeId tracker_of(NodeId origin) const;
  // The view since which that tracker has had the origin. Claims made before it must be made again.
  ViewNumber term_of(NodeId origin) const;

  bool can_allocate() const { return recovered_; }
  // Next-fit. The caller must claim the PID before allocating another. A user may take nine tenths of the
  // PIDs that the others leave, wherever its processes have gone.
  Result<Pid> allocate(Uid user, const std::function<bool(std::uint32_t)>& avoids = {});

  void apply(NodeId from, const ClaimChange& change);

  // The ID with its birth filled in, if some node claims it in this role.
  std::optional<Pid> resolve(Pid id, Role role) const;
  // The live nodes that do.
  std::vector<NodeId> holders(Pid id, Role role) const;
  // Who has the scope's number, and for a process, the nodes that may have it or its status.
  struct Location {
    Pid id;
    std::vector<NodeId> nodes;
  };
  // Calls `answer` at once if it is found. If not, once that is certain, in `view`; its birth is then
  // `never_born`. A user's question also waits for the subreapers that may adopt what a node failure has left
  // with nobody. The questions by which they find out must not.
  enum class Asker : std::uint8_t { core, user };
  void locate(Scope scope, ViewNumber view, Asker asker, const std::function<void(Location)>& answer);
  // Runs `answer` once this view is settled, if it is `view`. An asker asks again in each new view.
  void when_settled(ViewNumber view, std::function<void()> answer);
  // The same, and once no subreaper is in doubt about a deposit that names this ID.
  void when_adopted(ViewNumber view, Pid id, std::function<void()> answer);
  // As when_settled, or as soon as that node set is known to be whole.
  void when_whole(ViewNumber view, Scope scope, std::function<void()> answer);

  Event<const Claim&, NodeId> claimed;  // A node has made a claim on a group, session or job.
  Event<const Claim&> emptied;          // The last claim in such a role has gone.

  std::size_t size() const {
    return records_.size() + deferred_.size() + awaiting_whole_.size() + awaiting_adoption_.size();
  }

  void on_view(const ViewChange& change);
  void on_settled();

 private:
  struct Holder {
    Role role;
    NodeId node;  // no_node once it has died, until the view settles: it may have been passing this on.
    auto operator<=>(const Holder&) const = default;
  };
  struct Record {
    absl::InlinedVector<Holder, 4> holders;  // Sorted.
    bool reaped = false;
    bool is_counted = false;  // This incarnation gave the PID out,
    Uid user{};               // to this user.
    bool has(Role role) const;
  };

  // The views, none of them skipped, in which this node has tracked an origin.
  struct Tenure {
    ViewNumber since = 0;
    // The first muster brings the claims. A node that died without answering it may have passed a process on,
    // and the second finds that.
    int musters_owed = 0;
  };

  Tenure& tenure_of(NodeId origin);
  bool is_whole(Scope scope);
  std::vector<Claim> dead_claims() const;
  void muster();
  void end_muster();
  std::optional<Location> find(Scope scope) const;
  NodeId choose_surrogate(NodeId origin) const;

  const Roster& roster_;
  Barrier& barrier_;
  absl::btree_map<Pid, Record> records_;
  mutable absl::flat_hash_map<NodeId, NodeId> surrogates_;  // For this view.
  std::vector<std::function<void()>> deferred_;
  std::vector<std::pair<Scope, std::function<void()>>> awaiting_whole_;
  absl::btree_map<Pid, std::vector<std::function<void()>>> awaiting_adoption_;
  absl::btree_map<NodeId, Tenure> tenures_;  // Each is made when it is first needed.
  ViewNumber last_view_ = 0;
  // As they were when the muster began.
  absl::btree_map<NodeId, Tenure> mustered_tenures_;
  std::vector<Claim> mustered_claims_;
  bool is_mustering_ = false;
  Timer muster_timer_;
  std::pair<Pid, Uid> unclaimed_;  // The latest allocation.
  absl::btree_map<Uid, std::uint32_t> given_to_;
  std::uint32_t given_ = 0;
  bool recovered_ = false;
  bool has_dead_holders_ = false;
  std::uint32_t serials_, next_serial_, lap_ = 0;
};

}  // namespace vproc

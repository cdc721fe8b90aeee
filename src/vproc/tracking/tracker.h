// The tracker's side of tracking: which nodes have a stake in each ID of the origins that we track.
//
// Nothing here is stored. The truth is the claims that other nodes hold, and they repeat them to a new
// tracker, which has them all once it has *rebuilt* its table by two musters.
//
// Nothing leaves a node before the tracker has that node's claim, and the node keeps it until the tracker has
// the next one's. So only a node that has died can have hidden something. Its claim stays, as a *ghost*,
// until the muster for its verdict is over, or for a job, until the nodes that it had named have answered. An
// ID with neither claim nor ghost is absent.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "base/event.h"
#include "base/timers.h"
#include "link/barrier.h"
#include "vproc/tracking/claim.h"
#include "vproc/tracking/named_nodes.h"

namespace vproc {

class Tracker {
 public:
  Tracker(const Roster& roster, Timers& timers, Post& post, Barrier& barrier, std::uint32_t serials,
          std::uint64_t serial_offset);

  // The origin itself while it is up, and otherwise a surrogate.
  NodeId tracker_of(NodeId origin) const;
  static NodeId choose_surrogate(const View& view, NodeId origin);
  // The view since which that tracker has had the origin. Claims made before it must be made again.
  ViewNumber term_of(NodeId origin) const;

  bool can_allocate() const { return recovered_; }
  void recover() { rebuild(roster_.here()); }  // Sooner than a view would settle.
  // Next-fit. The caller must claim the PID before allocating another. A user may take nine tenths of the
  // PIDs that the others leave, wherever its processes have gone.
  Result<Pid> allocate(Uid user, const std::function<bool(std::uint32_t)>& avoids = {});
  std::uint32_t pids_left_for(Uid user) const;  // By that rule.

  void apply(NodeId from, const ClaimChange& change);
  void apply(NodeId holder, const HandOff& hand_off);

  // The ID with its birth filled in, if some node or ghost claims it in this role.
  std::optional<Pid> resolve(Pid id, Role role) const;
  // The live nodes that do.
  std::vector<NodeId> holders(Pid id, Role role) const;
  // Who has the scope's number, and for a process, the nodes that may have it or its status.
  struct Location {
    Pid id;
    std::vector<NodeId> nodes;
  };
  // Calls `answer` at once if it is found. If not, once that is certain, in `view`; its birth is then
  // `never_born`. Only a user's question ends with its view: any other stands for the rest of the term.
  // A user's question also waits for the subreapers that may adopt what a node failure has left
  // with nobody. The questions by which they find out must not. A parent that is ending is not told of its
  // own node's claim as a parent, which would keep a lost child in being. A child needs to know only that its
  // parent runs nowhere.
  struct Asker {
    bool is_user = false;
    bool is_child = false;
    NodeId ending_parent = no_node;
  };
  void locate(Scope scope, ViewNumber view, Asker asker, const std::function<void(Location)>& answer);
  // Runs `answer`, in `view` or never, once the table is built and hides nothing that a node passed on before
  // dying in view `up_to` or earlier. An asker asks again in each new view.
  void when_mustered(ViewNumber view, Claim claim, ViewNumber up_to, std::function<void()> answer);
  // The same, once no subreaper can be in doubt about a deposit that names this ID.
  void when_adopted(ViewNumber view, Pid id, std::function<void()> answer);
  // The latest verdict among the claim's ghosts, or 0 if it has none.
  ViewNumber haunted_in(Claim claim) const;
  // A view since which this node has tracked the origin. It stays the same for as long as the table does.
  ViewNumber tracked_since(NodeId origin) { return tenure_of(origin).since; }

  Event<const Claim&, NodeId> claimed;  // A node has made a claim on a group, session or job.
  Event<const Claim&> emptied;          // The last claim in such a role has gone.
  Event<> recovered;                    // This node may give out PIDs from now on.

  std::size_t size() const {
    return records_.size() + deferred_.size() + deferred_for_term_.size() + ghosts_.size() +
           awaiting_adoption_.size() + named_nodes_.size();
  }

  void on_view(const ViewChange& change);
  void on_settled();

 private:
  struct Holder {
    Role role;
    NodeId node;  // no_node for the ghost, which stands for all that have died.
    auto operator<=>(const Holder&) const = default;
  };
  struct Record {
    absl::InlinedVector<Holder, 4> holders;  // Sorted.
    bool reaped = false;
    bool is_counted = false;  // This incarnation gave the PID out,
    Uid user{};               // to this user.
    bool has(Role role) const;
    void insert(Holder holder);
  };

  struct Tenure {
    enum class Table : std::uint8_t { partial, rebuilding, built };
    ViewNumber since = 0;
    Table table = Table::partial;
  };

  struct Surrogate {
    NodeId node = no_node;
    ViewNumber term = 0;
  };

  const Surrogate& surrogate_of(NodeId origin) const;
  void forget_surrogates(const NodeSet& amended);
  Tenure& tenure_of(NodeId origin);
  void rebuild(NodeId origin);
  // Who must have answered after a verdict.
  enum class Witnesses : std::uint8_t { everybody, the_named };
  static Witnesses witnesses_of(Role role) {
    return role == Role::job ? Witnesses::the_named : Witnesses::everybody;
  }
  bool have_answered(Witnesses witnesses, ViewNumber verdict) const;
  bool is_for_our_term(NodeId origin, ViewNumber sent_in);
  bool is_sure(NodeId origin, Witnesses witnesses, ViewNumber verdict);
  using Questions = std::vector<std::function<void()>>;
  static void defer(Questions& questions, std::function<void()> question);
  void await_muster(ViewNumber view);
  void reconsider();
  void add(NodeId from, const Claim& claim);
  void drop(NodeId from, const Claim& claim, bool reaped = false);
  void haunt(const Claim& claim, ViewNumber verdict);
  void muster_if_deserted(const Claim& claim);
  void lay_ghosts();
  std::optional<Pid> find_deposit(Pid id) const;
  std::optional<Location> find(Scope scope, Asker asker) const;

  const Roster& roster_;
  Barrier& barrier_;
  absl::btree_map<Pid, Record> records_;
  mutable absl::flat_hash_map<NodeId, Surrogate> surrogates_;  // By origin.
  Questions deferred_, deferred_for_term_;
  absl::btree_map<Pid, std::vector<std::function<void()>>> awaiting_adoption_;
  absl::btree_map<NodeId, Tenure> tenures_;  // Each is made when it is first needed.
  ViewNumber last_view_ = 0;
  absl::btree_map<Claim, ViewNumber> ghosts_;  // With the latest verdict that each stands for.
  std::array<absl::btree_set<std::pair<ViewNumber, Claim>>, 2> ghosts_by_verdict_;  // By their Witnesses.
  NamedNodes named_nodes_;
  absl::btree_set<ViewNumber> awaited_musters_;
  Timer reconsider_timer_;
  std::pair<Pid, Uid> unclaimed_;  // The latest allocation.
  absl::btree_map<Uid, std::uint32_t> given_to_;
  std::uint32_t given_ = 0;
  bool recovered_ = false;
  std::uint32_t serials_, next_serial_, lap_ = 0;
};

}  // namespace vproc

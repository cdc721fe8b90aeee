// One daemon's membership of the cluster: joining, its lease, its views, and a coordinator's duties when
// they fall to it. It outlives incarnations, and touches no socket, clock or thread. See
// docs/internals/membership.md.
#pragma once

#include <memory>

#include "membership/store.h"
#include "membership/types.h"

namespace vproc {

class Membership {
 public:
  static constexpr std::size_t max_datagram = 1300;

  // Starts to join at the next Timers::fire_due. The timers are membership's own: they must run while the
  // node is frozen, and be given the time before every call here and every answer from the store.
  Membership(MembershipOptions options, Timers& timers, Store& store, MembershipHooks hooks);
  ~Membership();

  // An authenticated datagram or probe. Damaged, late, repeated and replayed ones do no harm.
  void receive(std::string_view datagram);
  // `peer` has shown that it has `view`. Fetches it, rather than wait for the next heartbeat to bring it.
  void catch_up(ViewNumber view, NodeId peer);

  // The incarnation may run, and send, only while this holds. Ask on every turn.
  bool holds_lease() const;
  Instant lease_end() const;
  Instant next_heartbeat() const;  // When `load` will next be asked.

  // Shows in a later view. A draining coordinator is replaced, if any node can replace it.
  void set_draining(bool draining);
  void prove_folders(FolderProof proof);  // Member::takes_work follows it in a later view.
  // While it has a reason, the node is draining in every incarnation. An empty one removes it. Call it until
  // it returns true: a view then has it.
  bool set_drain_reason(const std::string& reason);
  // Asks for an entry of View::settings, having seen view `seen`. Together they have at most 500 bytes. Call
  // it at least once a second until it returns true: a view has then set that value since the first call.
  // An empty value removes the entry.
  bool set_setting(std::string key, std::string value, ViewNumber seen);
  // Changes the record that a node has as one of `machine`. Call it at least once a second until it gives a
  // view, which has the change, and not 0. The errors are Charter::objection_to's.
  Result<ViewNumber> edit_record(const RecordEdit& edit, const std::string& machine);
  // The driver is about to stop giving it time, so that it is declared dead. No brake puts that off.
  void announce_standstill();
  // Every member has recovered from the change to that view.
  void note_settled(ViewNumber view);
  // The incarnation has heard from every other member, and can take work.
  void note_ready(Incarnation self);
  // Gives up the lease for good, and asks to be dropped from the view at once. `done` follows `expelled`;
  // without the store or the coordinators that never happens, so do not wait long. A transient node is
  // forgotten too, unless it `comes_back`.
  void leave(std::function<void()> done, bool comes_back = false);

  // The node's latest incarnation, alive or not. Null if it never joined. See also is_forgotten.
  const Member* on_record(NodeId node) const;
  std::string drain_reason() const;  // This node's, as it is on record.
  // Whether this node was removed for having no data path, and has not come back.
  bool is_cut_off() const;
  // Whether it is checking its data path, and so may yet be removed.
  bool doubts_its_path() const;

  NodeSet lossy() const;  // The nodes that keep losing heartbeats. Only a coordinator knows.
  const LoadHints& load_hints() const;
  // Every node that has joined and not been forgotten, in order. Only a coordinator knows the loads: see
  // NodeDirectory.
  std::vector<NodeRow> table() const;

 private:
  class Agent;
  std::unique_ptr<Agent> agent_;
};

}  // namespace vproc

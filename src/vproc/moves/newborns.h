// Sends new children off to start elsewhere, in one message a node.
//
// They wait for the end of the turn, by when their parent has usually forked all that it is going to. So
// placement knows how large the family is, and the images of a batch share what the children share.
#pragma once

#include <absl/container/btree_set.h>
#include <deque>

#include "base/timers.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/moves/departures.h"
#include "vproc/moves/full_nodes.h"
#include "vproc/moves/large_images.h"
#include "vproc/moves/launches.h"
#include "vproc/moves/messages.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/debts.h"
#include "vproc/process/family_links.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/tracking/claims.h"
#include "vproc/tracking/hand_offs.h"
#include "vproc/tracking/tracker.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/row_gate.h"

namespace vproc {

class Newborns {
 public:
  Newborns(const Roster& roster, Timers& timers, const KernelHooks& hooks, const Tracker& tracker,
           Claims& claims, HandOffs& hand_offs, const Presences& presences, Scheduler& scheduler,
           const Residents& residents, const ChildTables& child_tables, const InFlight& in_flight,
           Debts& debts, const ActiveWaves& active_waves, RowGate& row_gate, LargeImages& large_images,
           const FullNodes& full_nodes, Launches& launches, FamilyLinks& family_links,
           Departures& departures);

  void add(Resident& child, const Resident& parent, const ForkOptions& options);
  void send();
  void keep(const Resident& child);  // It is about to die, so it must not leave.
  // A long burst of forks ends the turn, and its children wait here for the rest of it. A signal that has
  // come meanwhile is then taken before they are sent away, and stops the burst.
  bool is_bursting() const { return added_ >= burst; }
  void look_again() { has_news_ = true; }
  bool has_news() const { return has_news_; }
  std::size_t size() const { return waiting_.size() + shipments_.size(); }

 private:
  static constexpr std::size_t burst = 128, most_held = 4096, most_placed = 512;
  // Nothing leaves before the turn ends. With few batches a turn, the first are running while we save the
  // rest.
  static constexpr std::size_t most_batches = 24;
  static constexpr Duration landing_poll = 20ms;  // The images under way may be those of moves.
  static constexpr Duration watch_interval = 100ms;
  static constexpr Duration gate_patience = 1s;

  struct Newborn {
    Pid pid;
    Birth birth;
    NodeId to;  // no_node until chosen.
    // Once the keeper of ties has been asked, and holding a value once it has answered.
    std::shared_ptr<std::optional<bool>> is_tied;
    bool follows_sibling = false;
    bool has_been_shown = false;  // See RowGate.
    // While it awaits word from its streams' homes or from listers, this says since when.
    std::shared_ptr<std::optional<Instant>> gated_since;
    HandOffs::Names names;  // Of `to`.

    bool is_gated() const { return gated_since && gated_since->has_value(); }
  };

  using Batch = std::vector<std::pair<Resident*, Birth>>;
  // A batch whose images are being sent ahead. Its children are still here, and have not run.
  struct Shipment {
    Incarnation to;
    std::vector<Newborn> children;
    std::vector<Charge> charges;
  };

  std::function<void()> close_gate(Newborn& newborn);
  bool waits_at_gate(const Resident& child, Newborn& newborn);
  void start_here(Resident& child, NodeId instead_of);
  bool awaits_release(Resident& child, Newborn& newborn);
  bool awaits_debt(Resident& child);
  NodeId choose_node(Resident& child, Newborn& newborn);
  bool name(const Resident& child, Newborn& newborn, NodeId to);
  bool can_leave(const Resident& child, NodeId to) const;
  bool is_hopeless(const NodeSet& origins) const;
  void send(NodeId to, const Batch& batch);
  bool put_off_for_debt(NodeId to, const Batch& batch, const std::vector<Resident*>& saved);
  void depart(Incarnation to, move::Commit commit, const std::vector<Resident*>& children,
              std::vector<Charge> charges);
  void conclude(LargeImages::Number number);
  void recall(LargeImages::Number number, NodeId next_choice);
  void give_up_on_silent_nodes();
  Resident* find_newborn(Pid pid) const;
  void await_confirmation(const NodeSet& origins);

  const Roster& roster_;
  const Timers& timers_;
  const KernelHooks& hooks_;
  const Tracker& tracker_;
  Claims& claims_;
  HandOffs& hand_offs_;
  const Presences& presences_;
  Scheduler& scheduler_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  const InFlight& in_flight_;
  Debts& debts_;
  const ActiveWaves& active_waves_;
  RowGate& row_gate_;
  LargeImages& large_images_;
  const FullNodes& full_nodes_;
  Launches& launches_;
  FamilyLinks& family_links_;
  Departures& departures_;
  std::deque<Newborn> waiting_;
  std::pair<Pid, NodeId> last_choice_;  // For a child of that parent.
  std::map<LargeImages::Number, Shipment> shipments_;
  bool has_news_ = false;  // Since `send` last looked at them.
  absl::btree_set<Debt> awaited_debts_;
  std::size_t added_ = 0;  // In this turn.
  Timer retry_, watch_;
};

}  // namespace vproc

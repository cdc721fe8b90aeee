// The source's side of a move, up to the commit. Until then it may give up alone, at any time.
//
// The process runs on until the destination has agreed, the parent has recorded both ends, and this node is
// known to be in the process's node sets. Only then is it frozen, so a silent node costs it nothing. A
// large process is frozen twice, for a moment each, and runs in between while its host copies its memory
// ahead.
//
// Invariant (the gate): nothing leaves a node until each claim and hold that travels with it is confirmed. So
// a process is never more than one hop beyond a node that its trackers and its streams' homes know of.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/moves/departures.h"
#include "vproc/moves/large_images.h"
#include "vproc/moves/messages.h"
#include "vproc/moves/move_queue.h"
#include "vproc/process/debts.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/parent_links.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/tracking/claims.h"
#include "vproc/tracking/hand_offs.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/row_gate.h"

namespace vproc {

class Moves {
 public:
  Moves(const Roster& roster, Timers& timers, Post& post, const KernelHooks& hooks, Claims& claims,
        HandOffs& hand_offs, const Presences& presences, Scheduler& scheduler,
        const ParentLinks& parent_links, const Residents& residents, const InFlight& in_flight, Debts& debts,
        Courier& courier, Parents& parents, const ActiveWaves& active_waves, RowGate& row_gate,
        LargeImages& large_images, Departures& departures);

  void begin(Resident& process, const request::Move& request, ReturnAddress back);
  // The pproc may have finished freezing.
  void advance(Resident& process);
  // Both give up the process's move, if it has one. After `postpone` the asker tries again.
  void abandon(Resident& process, const request::Answer& answer);
  void postpone(Resident& process);
  // Its pproc is about to be replaced, so what has been copied ahead is of no use.
  void on_exec(Resident& process);

  std::size_t size() const { return moves_.size(); }

  void on_view();

 private:
  struct Move {
    enum class Step : std::uint8_t { asking, copying, freezing, releasing, preparing };
    ReturnAddress back;
    Incarnation to;
    move::Attempt attempt;
    Step step = Step::asking;
    int consents_left = 3;
    Charge image;
    LargeImages::Number sent_ahead = 0;
    bool heeds_ties = false;  // It is to leave its machine, and not by force.
    MovePurpose purpose = MovePurpose::asked;
    bool is_to_thing = false;
    bool has_outline = false;  // The destination has been sent one.
    bool has_caught_up = false;
    bool has_shown_rows = false;
    HandOffs::Names names;
    KernelHooks::OnAbort on_abort;
    absl::btree_set<Pid> deposit_claims;  // A subreaper's deposits are claimed only while they travel.
  };

  std::optional<request::Answer> objection(const Resident& process, const request::Move& request) const;
  void move_with_need(Resident& tenant, const request::Move& request, ReturnAddress back);
  NodeSet unconfirmed_origins(const Resident& process) const;
  Resident* moving(Pid pid, move::Attempt attempt) const;
  void consent(Pid pid, move::Attempt attempt);
  TieKeeper::OnChecked unless_tied(Pid pid, std::function<void(Resident&)> go_on);
  void freeze(Resident& process);
  void send_image(Resident& process);
  void copy_ahead(Resident& process);
  void on_copying(Pid pid, move::Attempt attempt, Pproc::Copying how);
  void freeze_after_copy(Resident& process);
  void on(const move::Reply& reply);
  void post_image(const Resident& process, std::string_view image);
  void commit_once_confirmed(Pid pid, move::Attempt attempt);
  void commit(Resident& process);
  void release_deposit_claims(const Move& move);
  void refuse(Resident& process, const std::string& reason);
  std::optional<ReturnAddress> undo(Resident& process);
  void give_up_on_silent_nodes();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  const KernelHooks& hooks_;
  Claims& claims_;
  HandOffs& hand_offs_;
  const Presences& presences_;
  Scheduler& scheduler_;
  const ParentLinks& parent_links_;
  const Residents& residents_;
  const InFlight& in_flight_;
  Debts& debts_;
  Courier& courier_;
  Parents& parents_;
  const ActiveWaves& active_waves_;
  RowGate& row_gate_;
  LargeImages& large_images_;
  Departures& departures_;
  absl::btree_map<Pid, Move> moves_;
  move::Attempt last_attempt_ = 0;
  MoveQueue queue_;
  Timer watch_;
};

}  // namespace vproc

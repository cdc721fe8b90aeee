// The source's side of a move, up to the commit. Until then it may give up alone, at any time.
//
// The process runs on until the destination has agreed, the parent has recorded both ends, and this node is
// known to be in the process's node sets. Only then is it frozen, so a silent node costs it nothing. A
// large process is frozen twice, for a moment each, and runs in between while its host copies its memory
// ahead.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/moves/messages.h"
#include "vproc/moves/turns.h"
#include "vproc/process/resident.h"
#include "vproc/routing/courier.h"

namespace vproc {

class Moves {
 public:
  explicit Moves(Core& core);

  void begin(Resident& process, const request::Move& request, ReturnAddress back);
  // The pproc may have finished freezing.
  void advance(Resident& process);
  // Both give up the process's move, if it has one. After `postpone` the asker tries again.
  void abandon(Resident& process, const request::Answer& answer);
  void postpone(Resident& process);
  // Its pproc is about to be replaced, so what has been copied ahead is of no use.
  void on_exec(Resident& process);

  Incarnation destination_of(const Resident& process) const;
  std::size_t size() const { return moves_.size(); }

 private:
  struct Move {
    enum class Stage : std::uint8_t { asking, copying, freezing, releasing, preparing };
    ReturnAddress back;
    Incarnation to;
    move::Attempt attempt;
    Stage stage = Stage::asking;
    int consents_left = 3;
    Charge image;
    LargeImages::Number sent_ahead = 0;
    bool heeds_ties = false;  // It is to leave its machine, and not by force.
    MovePurpose purpose = MovePurpose::asked;
    bool has_outline = false;  // The destination has been sent one.
    bool has_caught_up = false;
  };

  std::optional<request::Answer> objection(const Resident& process, const request::Move& request) const;
  void move_with_need(Resident& tenant, const request::Move& request, ReturnAddress back);
  NodeSet unconfirmed_origins(const Resident& process) const;
  Resident* moving(Pid pid, move::Attempt attempt) const;
  void consent(Pid pid, move::Attempt attempt);
  TieKeeper::Verdict unless_tied(Pid pid, std::function<void(Resident&)> go_on);
  void freeze(Resident& process);
  void send_image(Resident& process);
  void copy_ahead(Resident& process);
  void on_copying(Pid pid, move::Attempt attempt, Pproc::Copying how);
  void freeze_after_copy(Resident& process);
  void on(const move::Verdict& verdict);
  void post_image(const Resident& process, std::string_view image);
  void commit(Resident& process);
  void refuse(Resident& process, const std::string& reason);
  std::optional<ReturnAddress> undo(Resident& process);
  void give_up_on_silent_nodes();

  Core& core_;
  absl::btree_map<Pid, Move> moves_;
  move::Attempt last_attempt_ = 0;
  Turns turns_;
  Timer watch_;
};

}  // namespace vproc

// Moves a need that is running here, with all its tenants.
//
// Room is booked at the destination first, and kept here until the end. If there are several tenants, each
// is frozen and thawed once, to see that it could go. Then they go one at a time. Should one be refused even
// so, the destination sends the others back.
#pragma once

#include "room/holds.h"
#include "vproc/kernel.h"

namespace vproc::room {

class Mover {
 public:
  using Done = std::function<void(std::optional<MoveResult>)>;  // As for RoomKeeper::move.

  Mover(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Liaison& liaison, Holds& holds);

  // To that node, or with no_node to any that has room soon. If a user has named one tenant, a failure means
  // that this one has not left, or is back.
  void move(HoldId id, NodeId to, bool force, Done done, Pid named = {}, bool is_to_thing = false);
  // Waits for room there for as long as `waiter` lives, if some node of the machine could ever have it.
  void move_within(HoldId id, Reach reach, Pid waiter, Done done);
  // Room has been booked, because this node asked or because the matcher wants this node emptied.
  void on(Incarnation from, const Grant& grant);
  void send_back(HoldId id, NodeId to);

  // A tenant has left this node alive.
  void on_departed(HoldId id);
  void on_entered(Pid tenant);

  bool is_moving(HoldId id) const { return moves_.contains(id); }
  bool has_destination(HoldId id) const { return is_moving(id) && moves_.at(id).to != Incarnation{}; }
  void stop_seeking(HoldId id);  // Gives up a move that has no destination yet.
  std::set<std::string> inner_tags(const Hold& hold) const;
  std::size_t size() const { return moves_.size() + retreats_.size(); }

 private:
  struct Move {
    Reach reach;
    bool force = false;
    bool is_return = false;
    Done done = [](const std::optional<MoveResult>&) {};
    Incarnation to;  // Once room has been booked there.
    std::vector<Pid> untried;
    std::size_t tenants_at_start = 0, moved = 0;
    Pid named;
    bool waits = false;  // For room.
    bool has_named_left = false;
  };
  // A move that has failed after its named tenant had left, which is now being sent back.
  struct Retreat {
    Move move;
    MoveResult failure;
    Instant until;
    bool is_back = false;  // It may have ended since.
  };

  void begin(HoldId id, Move move);
  bool is_worth_waiting(HoldId id) const;
  void ask(HoldId id);
  void step(HoldId id);
  void finish(HoldId id, const MoveResult& result);
  void review_retreats();
  bool is_tied(const Hold& hold) const;
  // Of a need that a move has parted, or else no_node.
  NodeId node_of_the_rest(const Hold& hold) const;
  bool is_parked(const Hold& hold) const;
  bool would_outgrow(const Hold& hold) const;

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Liaison& liaison_;
  Holds& holds_;
  std::map<HoldId, Move> moves_;
  std::vector<HoldId> due_;  // Steps are taken from a timer, since a move may be answered inside its call.
  Timer step_timer_;
  std::vector<Retreat> retreats_;
  Timer retreat_timer_{timers_, [this] { review_retreats(); }};
};

}  // namespace vproc::room

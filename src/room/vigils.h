// The kept frames of the needs that are on this node: see keeping.h.
//
// Invariants:
// - A frame's counts are under a lien until it has ended, its keeper has run out of patience, or the
//   operator has forgotten its machine. That holds even if its need has ended.
// - A vigil that has ended is never taken up again, so no frame goes on after another run has begun. A heir's
//   is begun only from a note (frames/kept_notes.h), and has no lien.
#pragma once

#include "room/holds.h"
#include "room/keeping.h"

namespace vproc::room {

struct Vigil {
  enum class State : std::uint8_t {
    watching,  // Its host lives, and its attempt may.
    absent,    // Its host has died.
    claiming,  // Its host is back, and has been asked.
    found,
  };
  State state = State::watching;
  HoldId hold;
  Claimant claimant;
  Incarnation host;
  std::string machine;
  Keeping keeping;
  Instant began;              // By its running time, and no later.
  Instant until;              // For its host to be back, and then to admit the attempt.
  Duration ran{};             // Once it is found.
  Pid turned_away;            // That attempt, which is to try again.
  bool is_inherited = false;  // Until the frame has gone on.
  bool is_transient = false;  // Its host, which is forgotten by itself when its daemon is stopped.
  bool is_forsaken = false, is_left_to_heir = false;
};

class Vigils {
 public:
  Vigils(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Holds& holds);

  // Null unless the need has a frame that could go on, or could still write. It is woken at each change.
  const Vigil* of(Pid need) const;
  // `why` is a clause for the job's user, or empty.
  void forsake(Pid need, std::string_view why);
  // For a heir, with what its note says. It is forsaken at once if there is an `objection`, which is a
  // clause. False while an earlier vigil is in the way.
  bool inherit(Vigil vigil, std::string_view objection);
  // Gives an attempt the room of the frame that it is to go on with, and moves it there. If that cannot be
  // done, the attempt ends.
  void send_to_frame(Vproc& attempt, const Keeping::Left& left);

  std::function<void(Vproc& process, Incarnation host)> on_sent;
  std::function<bool(NodeId)> is_forgotten = [](NodeId) { return false; };
  // For a need whose vigil has ended: whether its frame was evicted, which uses up no retry.
  bool was_evicted(Pid need) const { return evicted_.contains(need); }
  bool take_eviction(Pid need) { return evicted_.erase(need) != 0; }
  std::optional<FrameUnfit> take_unfit(Pid need);  // For a need whose attempt has ended.
  std::size_t size() const { return vigils_.size() + evicted_.size() + unfit_.size(); }

 private:
  void on(Incarnation from, const FrameKept& news);
  void on(Incarnation from, const FrameGone& news);
  Vigil& put(Vigil vigil);
  void review();
  bool may_try_again(HoldId hold, Pid attempt, const MoveError& why);
  void miss_host(Vigil& vigil);
  void follow_host(Vigil& vigil);
  void note_eviction(const Vigil& vigil);
  void give_up(Vigil& vigil, std::string_view why);
  void tell_host(const Vigil& vigil);
  void unlist(const Vigil& vigil);
  void remove(HoldId hold);
  void wake(const Vigil& vigil);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Holds& holds_;
  std::map<HoldId, Vigil> vigils_;
  std::map<Pid, HoldId> latest_;  // By need.
  std::set<Pid> evicted_;
  std::map<Pid, FrameUnfit> unfit_;
  Timer timer_;
};

}  // namespace vproc::room

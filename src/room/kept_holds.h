// The kept frames on this node, as far as room and attempts go: see keeping.h.
//
// Invariants:
// - A frame that has no attempt has its room, from before any matcher has heard from this incarnation.
// - Such a frame is ended unless a living node awaits it, or may be about to say so, or a heir may yet come.
// - One that has counts goes on only if the farm was within their totals when it was found.
#pragma once

#include "base/lifetime.h"
#include "room/holds.h"
#include "room/keeping.h"

namespace vproc::room {

class KeptHolds {
 public:
  // A frame that an earlier incarnation has left.
  struct Found {
    HoldId hold;
    Claimant claimant;
    Demand demand;
    Devices devices;
    Duration ran{};
    Duration patience{};
  };

  KeptHolds(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Liaison& liaison, Holds& holds);

  static Claimant claimant_of(const Vproc& attempt);

  void allow_for_lease(Duration lease);  // The farm's, if it may be longer than usual.
  void add_found(Found frame);           // Before this node's first view.
  void vouch();  // Whatever this machine had to discard has been, so those can be offered.

  // For the attempt that a frame runs under, at first and then from time to time. It gives who would await
  // the frame if this node died.
  enum class Awaiter : std::uint8_t { nobody, heir, need };
  Awaiter attend(const Vproc& attempt, Duration ran);
  void abandon(HoldId hold);    // Nobody is to await it from now on, though it runs on.
  void set_aside(HoldId hold);  // Its attempt is about to end, since this node is stopping.
  // The need's later attempts are to keep off this machine. `why` is a sentence.
  void tell_need_to_avoid(const Vproc& attempt, std::string why);
  void on_ended(HoldId hold);

  // Those that have room and no attempt, and that this node would lose by stopping.
  std::vector<HoldId> frozen() const;
  void evict_frozen(HoldId hold);  // It does nothing to any other hold.
  void leave_all_to_next_life() { is_stopping_ = true; }

  // The frame has no attempt and will get none. `on_ended` follows, in a later turn.
  std::function<void(HoldId)> end = [](HoldId) {};
  // Calls that once the job has ended, and will not be run again by itself.
  std::function<void(JobId, std::function<void()>)> await_last_attempt = [](JobId, const auto&) {};
  std::function<void(std::function<void(Result<Occupancy>)>)> survey;  // As Room's.

  bool is_unclaimed(HoldId hold) const { return is(hold, State::unclaimed); }  // For a few seconds.
  bool is_claimed(HoldId hold) const { return is(hold, State::claimed); }
  bool is_left_to_heir(HoldId hold) const { return is(hold, State::left_to_heir); }
  std::size_t size() const { return frames_.size(); }

 private:
  enum class State : std::uint8_t {
    attended,
    abandoned,
    unclaimed,
    left_to_heir,
    claimed,
    set_aside,
    ending
  };
  enum class Counted : std::uint8_t { within_total, unknown, beyond_total };
  struct Frame {
    State state = State::attended;
    Claimant claimant;  // The latest.
    Duration ran{}, patience{};
    Counted counted = Counted::within_total;
    Instant until{};  // While it is unclaimed, or left to a heir.
    std::optional<Incarnation> vigil;
    bool is_pinned = false, is_offered = false, is_evicted = false;
  };

  bool is(HoldId hold, State state) const {
    return frames_.contains(hold) && frames_.at(hold).state == state;
  }
  bool is_frozen(HoldId hold, const Frame& frame) const;
  Frame* find_for(Incarnation from, HoldId hold, const Claimant& claimant);
  void on(Incarnation from, const AwaitFrame& claim);
  void on(Incarnation from, const ForsakeFrame& order);
  void on(const ViewChange& change);
  void book_found();
  void check_counts();
  void on_surveyed(const Occupancy& occupancy);
  void offer(HoldId hold, Frame& frame);
  void review_waits();
  void leave_to_heir(HoldId hold, Frame& frame);
  void end_frame(HoldId hold, Frame& frame);
  void dismiss_vigil(HoldId hold, Frame& frame);
  void unpin(HoldId hold, Frame& frame);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Holds& holds_;
  Duration time_for_claims_;
  std::vector<Found> unbooked_;
  std::map<HoldId, Frame> frames_;
  bool is_vouched_ = false, is_stopping_ = false;
  Timer waits_timer_, counts_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::room

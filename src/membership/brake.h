// Puts off a coordinator's votes while silence may be load. A freeze can be undone and a verdict cannot, and
// safety needs only the freeze. See journal/brakes.md.
#pragma once

#include "membership/types.h"

namespace vproc::membership {

// What a coordinator has lately heard of one member.
struct Signs {
  Instant heard_at;                  // In any way. Or when the watch began.
  Instant late_at = Instant::min();  // When it last spoke after a silence, or said that our answers are late.
  bool is_deaf = false;              // By its last heartbeat.
  bool stands_still = false;         // Likewise.
  bool hears_late = false;           // It is deaf only because our answers come too late.
};

// Made anew for each tick. Count every member, and then ask.
class Brake {
 public:
  // `is_behind` if the coordinator itself is short of processor.
  Brake(const MembershipTiming& timing, Instant now, std::size_t largest_machine, bool is_behind)
      : timing_(timing), now_(now), largest_machine_(largest_machine), is_behind_(is_behind) {}

  void count(const Signs& signs, bool is_suspect);

  // Whether nearly all that are heard are heard in time.
  bool is_calm() const { return is_few(late_); }
  // For a member that has had no grant for long enough to be voted on. `silence` is what is held against it.
  bool holds_back(const Signs& signs, Duration silence) const;

 private:
  bool is_few(std::size_t late) const;
  bool is_within_budget(std::size_t nodes) const;

  MembershipTiming timing_;
  Instant now_;
  std::size_t largest_machine_;
  bool is_behind_;
  std::size_t members_ = 0, suspects_ = 0, late_ = 0, late_suspects_ = 0, unheard_ = 0;
};

}  // namespace vproc::membership

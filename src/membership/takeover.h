// When a coordinator that hears no majority of the coordinators may replace the others.
//
// Until it does, no lease is renewed and no vote carried. But if it hears under half of the members, it is
// more likely to be the one that is cut off, and its verdicts would then destroy most of the farm's work. So
// it never takes over while another coordinator writes to the store, and otherwise only after a long wait.
#pragma once

#include "base/lifetime.h"
#include "membership/watch.h"

namespace vproc::membership {

class Takeover {
 public:
  Takeover(Context& context, const Watch& watch)
      : context_(context), watch_(watch), looked_at_(context.now()) {}

  // Call at each tick, after the Watch.
  void advance(Duration ran, bool has_store);
  bool is_due() const;

 private:
  void look_for_rivals();
  bool may_have_outlived_the_others() const;
  void keep_note(bool is_wanted);

  Context& context_;
  const Watch& watch_;
  Duration alone_{};       // While it hears half of the members, and has the store.
  Duration unrivalled_{};  // While it hears fewer, and the store shows no other coordinator at work.
  Store::Entries rivals_;  // Their latest proofs of a mandate.
  bool is_looking_ = false;
  bool is_noted_ = false;  // The store says that a coordinator of this term was left alone while it ran.
  bool is_noting_ = false;
  Instant looked_at_;
  Lifetime lifetime_;
};

}  // namespace vproc::membership

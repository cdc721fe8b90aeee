// When a daemon may take over a charter of an earlier protocol, whose farm it can neither hear nor join.
//
// It may if that farm has stopped. A daemon at a coordinator's address knows that this one has. The others
// then lack its word, so for as long as they run they write to the store, to prove their mandates and to
// replace it. No lease depends on this judgement, since the next view fences those writes.
#pragma once

#include "base/lifetime.h"
#include "membership/context.h"

namespace vproc::membership {

class EarlierFarm {
 public:
  explicit EarlierFarm(Context& context) : context_(context) {}

  // Call with each read of its charter.
  bool has_stopped(const Charter& charter);

 private:
  void look_at_proofs();

  Context& context_;
  ViewNumber view_ = 0;
  Store::Entries proofs_;
  Duration unchanged_{};  // For so long the store has answered, with that view and those proofs.
  std::optional<Instant> looked_at_;
  Lifetime lifetime_;
};

}  // namespace vproc::membership

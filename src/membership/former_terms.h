// What a coordinator knows of the leases that the coordinators of earlier terms may have granted.
#pragma once

#include "membership/context.h"

namespace vproc::membership {

// Each term is timed by itself, from when this coordinator learnt of its end.
class FormerTerms {
 public:
  explicit FormerTerms(const Context& context) : context_(context) {}

  void on_new_charter();
  // That live incarnation has `view`, so it grants nothing more in the terms that had ended by then.
  void note_view_of(Incarnation member, ViewNumber view);

  Duration time_since(const FormerTerm& term) const;
  // Whether all its mandates have ended, and with them all its leases.
  bool has_expired(const FormerTerm& term) const;
  // Whether that coordinator stopped granting in the term so long ago that its grants have run out.
  bool have_grants_lapsed(const FormerTerm& term, NodeId coordinator) const;
  // No grant that may still run was for longer.
  Duration longest_lease() const;

 private:
  struct Known {
    Instant ended;
    std::map<NodeId, Instant> stopped;
  };

  const Context& context_;
  std::map<ViewNumber, Known> known_;  // By the view that ended each.
};

}  // namespace vproc::membership

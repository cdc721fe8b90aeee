#include "membership/former_terms.h"

#include <algorithm>

namespace vproc::membership {

void FormerTerms::on_new_charter() {
  const Charter& charter = context_.charter;
  std::erase_if(known_, [&](const auto& entry) {
    return std::ranges::count(charter.former, entry.first, &FormerTerm::ended_by) == 0;
  });
  for (const FormerTerm& term : charter.former) {
    Known& known = known_.try_emplace(term.ended_by, Known{context_.now(), {}}).first->second;
    for (const NodeId node : term.coordinators) {
      // A verdict for silence proves nothing: that coordinator may be granting on the far side of a cut.
      const Enrolment& enrolment = charter.nodes.at(node);
      if (enrolment.fate == Enrolment::Fate::daemon_died && enrolment.member.since < term.ended_by)
        known.stopped.try_emplace(node, context_.now());
    }
  }
}

void FormerTerms::note_view_of(Incarnation member, ViewNumber view) {
  for (const FormerTerm& term : context_.charter.former) {
    // A later incarnation may be another daemon than the one that had the seat.
    const bool served =
        member.since < term.ended_by && std::ranges::count(term.coordinators, member.node) != 0;
    if (served && view >= term.ended_by)
      known_.at(term.ended_by).stopped.try_emplace(member.node, context_.now());
  }
}

Duration FormerTerms::time_since(const FormerTerm& term) const {
  return context_.now() - known_.at(term.ended_by).ended;
}

bool FormerTerms::has_expired(const FormerTerm& term) const {
  const Duration mandate = MembershipTiming::with_lease(term.lease).mandate;
  return time_since(term) >= MembershipTiming::outlasting(mandate);
}

bool FormerTerms::have_grants_lapsed(const FormerTerm& term, NodeId coordinator) const {
  const auto& stopped = known_.at(term.ended_by).stopped;
  const auto found = stopped.find(coordinator);
  return found != stopped.end() && context_.now() - found->second >= MembershipTiming::outlasting(term.lease);
}

Duration FormerTerms::longest_lease() const {
  Duration longest = context_.charter.lease;
  for (const FormerTerm& term : context_.charter.former) {
    if (!has_expired(term)) longest = std::max(longest, term.lease);
  }
  return longest;
}

}  // namespace vproc::membership

#include "vproc/waves/findings.h"

#include <algorithm>
#include "base/callbacks.h"

namespace vproc {

void WaveOutcome::merge(const WaveOutcome& other) {
  reached |= other.reached;
  denied |= other.denied;
  full |= other.full;
  burdens |= other.burdens;
}

void JoinFindings::merge(JoinFindings&& other) {
  if (other.session) session = other.session;
  marks.merge(other.marks);
  held |= other.held;
}

void AnchorFindings::merge(AnchorFindings&& other) {
  anchored |= other.anchored;
  owed_hang_up |= other.owed_hang_up;
}

void ListFindings::merge(ListFindings&& other) {
  std::ranges::move(other.rows, std::back_inserter(rows));
  std::ranges::move(other.siblings, std::back_inserter(siblings));
  std::ranges::move(other.wards, std::back_inserter(wards));
  std::ranges::copy(other.ended, std::back_inserter(ended));
  std::ranges::copy(other.finished, std::back_inserter(finished));
}

void Findings::merge(Findings&& other) {
  outcome.merge(other.outcome);
  most_members = std::max(most_members, other.most_members);
  std::visit(Overloaded{[](std::monostate&) {},
                        [this]<class Details>(Details& found) { as<Details>().merge(std::move(found)); }},
             other.details);
}

}  // namespace vproc

#include "vproc/waves/findings.h"

#include <algorithm>
#include "base/callbacks.h"

namespace vproc {
namespace {

constexpr auto by_number = [](const ProcessRow& row) { return row.pid.number; };

}  // namespace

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

void ListFindings::sort_rows() {
  std::ranges::stable_sort(rows, {}, by_number);
  const auto repeats = std::ranges::unique(rows, {}, by_number);
  rows.erase(repeats.begin(), repeats.end());
}

ProcessRow* ListFindings::row_of(Pid pid) {
  const auto row = std::ranges::lower_bound(rows, pid.number, {}, by_number);
  return row != rows.end() && row->pid == pid ? &*row : nullptr;
}

bool ListFindings::has_row_for(std::uint32_t number) const {
  return std::ranges::binary_search(rows, number, {}, by_number);
}

bool ListFindings::is_listed_alive(Pid pid) {
  const ProcessRow* row = row_of(pid);
  return row != nullptr && row->state != RunState::zombie;
}

bool ListFindings::may_be_orphans(const Siblings& children, bool has_seen_loss) {
  if (children.succession.empty() || children.succession.front() == init_pid) return false;
  return (children.is_in_doubt || has_seen_loss) && !is_listed_alive(children.succession.front());
}

void Findings::merge(Findings&& other) {
  outcome.merge(other.outcome);
  most_members = std::max(most_members, other.most_members);
  std::visit(Overloaded{[](std::monostate&) {},
                        [this]<class Details>(Details& found) { as<Details>().merge(std::move(found)); }},
             other.details);
}

}  // namespace vproc

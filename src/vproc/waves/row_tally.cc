#include "vproc/waves/row_tally.h"

#include <algorithm>

namespace vproc {

void RowTally::add(ListFindings&& found) {
  for (ProcessRow& row : found.rows) add(std::move(row));
  std::ranges::move(found.siblings, std::back_inserter(siblings));
  std::ranges::move(found.wards, std::back_inserter(wards));
  for (const auto& ward : found.ended) ended.emplace(ward.pid, ward);
  finished.insert(found.finished.begin(), found.finished.end());
}

void RowTally::add(ProcessRow&& row) {
  if (places_.emplace(row.pid.number, rows_.size()).second) rows_.push_back(std::move(row));
}

void RowTally::remove(Pid pid) {
  if (row_of(pid) != nullptr) places_.erase(pid.number);
}

ProcessRow* RowTally::row_of(Pid pid) {
  const auto place = places_.find(pid.number);
  return place != places_.end() && rows_[place->second].pid == pid ? &rows_[place->second] : nullptr;
}

bool RowTally::is_listed_alive(Pid pid) {
  const ProcessRow* row = row_of(pid);
  return row != nullptr && row->state != RunState::zombie;
}

bool RowTally::may_be_orphans(const ListFindings::Siblings& children, bool has_seen_loss) {
  if (children.succession.empty() || children.succession.front() == init_pid) return false;
  return (children.is_in_doubt || has_seen_loss) && !is_listed_alive(children.succession.front());
}

ProcessRow RowTally::take_lowest() { return std::move(rows_[places_.extract(places_.begin()).mapped()]); }

bool RowTally::shed_one() {
  const auto shed_from = [](auto& entries) {
    if (entries.empty()) return false;
    entries.erase(std::prev(entries.end()));
    return true;
  };
  return shed_from(rows_) || shed_from(siblings) || shed_from(wards) || shed_from(ended) ||
         shed_from(finished);
}

}  // namespace vproc

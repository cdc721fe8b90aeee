// The condition that KilledWrites sets at the gate.
#include <fmt/core.h>

#include <algorithm>

#include "jobs/killed_writes.h"

namespace vproc {
namespace {

constexpr Duration patience_with_record = 10s;

}  // namespace

std::optional<Gate::Bar> KilledWrites::bar_to(const Gate::Entrant& entrant) {
  while (const std::optional<JobId> killed = find_obstacle(entrant.uid, entrant.command, entrant.directory)) {
    if (may_have_writes_out(*killed)) {
      return Gate::Bar{fmt::format(
          "the writes of job {0}, which had the same command or directory, and could spoil this one's, "
          "since they still wait for a file server: 'vp jobs {0}' names the node",
          killed->number)};
    }
    forget(*killed);
  }
  if (entrant.record == nullptr || entrant.kind == Gate::Entrant::Kind::queued) return std::nullopt;
  const auto has_left_writes = [this](JobId earlier) {
    const JobRecord* record = ledger_.find_as_first(earlier);
    return record != nullptr && record->ended && hold_back_successor(*record);
  };
  if (std::ranges::any_of(entrant.record->overlapped, has_left_writes) ||
      hold_back_successor(*entrant.record))
    return Gate::Bar{"its last attempt's writes to reach their file server"};
  return std::nullopt;
}

// Its record names the nodes to ask, once it has ended.
bool KilledWrites::may_have_writes_out(JobId killed) {
  Suspect& suspect = suspects_[killed];
  if (suspect.is_unlisted || (suspect.record && !hold_back_successor(*suspect.record))) return false;
  if ((suspect.record && suspect.record->ended) || std::exchange(suspect.is_being_read, true)) return true;
  ledger_.get(killed, patience_with_record, lifetime_.guard([this, killed](const Result<JobRecord>& record) {
    const auto asked = suspects_.find(killed);
    if (asked == suspects_.end()) return;
    asked->second.is_being_read = false;
    asked->second.is_unlisted = !record && !is_retryable(record.error());
    if (record) asked->second.record = *record;
  }));
  return true;
}

}  // namespace vproc

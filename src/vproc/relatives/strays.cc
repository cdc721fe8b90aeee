#include "vproc/relatives/strays.h"

#include <algorithm>

namespace vproc {
namespace {

constexpr Duration listing_patience = 30s;
constexpr Duration search_interval = 100ms;

}  // namespace

Strays::Strays(const Roster& roster, Timers& timers, Scheduler& scheduler, const Residents& residents,
               const ChildTables& child_tables, WaveSender& wave_sender)
    : roster_(roster),
      timers_(timers),
      scheduler_(scheduler),
      residents_(residents),
      child_tables_(child_tables),
      wave_sender_(wave_sender) {}

bool Strays::may_come_to(const Resident& process) {
  const auto& extras = process.extras;
  if (!extras || !extras->is_subreaper) return false;
  const auto is_in_doubt = [&](const auto& each) { return each.second.seen_in < roster_.last_loss(); };
  if (std::ranges::any_of(extras->deposits, is_in_doubt)) return true;
  if (extras->no_strays_in >= roster_.last_loss()) return false;
  const Pid pid = process.pv.pid;
  if (!searches_.try_emplace(pid, timers_, [this, pid] { end_search(pid); }).second) return true;
  const auto listed = [this, pid, view = roster_.view().number](const Result<Listing>& listing) {
    Resident* subreaper = residents_.find(pid);
    if (subreaper == nullptr || !listing || has_stray(*subreaper, listing->rows))
      return searches_.at(pid).set(search_interval);
    subreaper->ensure_extras().no_strays_in = view;
    end_search(pid);
  };
  // A census would not wait for the statuses that are on their way to the subreaper.
  wave_sender_.list(Scope::of(process.pv.job), {.is_census = false}, listing_patience, false, listed);
  return true;
}

// A listing names the next parent of a living stray. One that is in the middle of its exit still names the
// parent that was lost. The rows are in order.
bool Strays::has_stray(const Resident& subreaper, const std::vector<ProcessRow>& rows) const {
  const auto number = [](const ProcessRow& row) { return row.pid.number; };
  return std::ranges::any_of(rows, [&](const ProcessRow& row) {
    if (row.ppid == subreaper.pv.pid.number) return child_tables_.entry_of(subreaper, number(row)) == nullptr;
    return row.state == RunState::zombie && row.ppid != init_pid.number &&
           !std::ranges::binary_search(rows, row.ppid, {}, number);
  });
}

void Strays::end_search(Pid subreaper) {
  searches_.erase(subreaper);
  if (Resident* process = residents_.find(subreaper)) scheduler_.wake(*process);
}

}  // namespace vproc

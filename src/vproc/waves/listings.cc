#include "vproc/waves/listings.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr auto by_number = [](const ProcessRow& row) { return row.pid.number; };

// The row of a process that has not ended, among rows that are in order.
ProcessRow* find_living(std::vector<ProcessRow>& rows, Pid pid) {
  const auto row = std::ranges::lower_bound(rows, pid.number, {}, by_number);
  return row != rows.end() && row->pid == pid && row->state != RunState::zombie ? &*row : nullptr;
}

void give_to(Pid heir, std::vector<ProcessRow>& rows, const std::vector<Pid>& children) {
  RARE("listing finds that a parent is gone");
  for (const Pid child : children) {
    if (ProcessRow* row = find_living(rows, child)) row->ppid = heir.number;
  }
}

bool is_in(Scope scope, const ProcessRow& row) {
  const Scope whoever_has_its_number{scope.kind, Pid{scope.id.number}};
  return whoever_has_its_number.includes(row.pid, Pgid{row.pgid}, Sid{row.sid}, JobId{row.job});
}

}  // namespace

Listings::Listings(Courier& courier, Parents& parents) : courier_(courier), parents_(parents) {}

std::vector<ProcessRow> Listings::once_each(std::vector<ProcessRow> rows) {
  std::ranges::stable_sort(rows, {}, by_number);
  const auto repeats = std::ranges::unique(rows, {}, by_number);
  rows.erase(repeats.begin(), repeats.end());
  return rows;
}

void Listings::complete(Scope scope, bool has_seen_loss, const Found& found, std::function<void()> done) {
  found()->rows = once_each(std::move(found()->rows));
  const WaitGroup answers([found, done = std::move(done)] {
    if (found() != nullptr) done();
  });
  if (has_seen_loss) seek_unlisted(scope, found, answers);
  settle_doubts(has_seen_loss, found, answers);
  answers.close();
}

// A process that was lost before it gave its row may have become a zombie after its parent gave its last.
void Listings::seek_unlisted(Scope scope, const Found& found, const WaitGroup& answers) {
  absl::btree_set<Pid> unlisted;
  ListFindings& so_far = *found();
  for (const Pid pid : std::exchange(so_far.expected, {})) {
    if (!std::ranges::binary_search(so_far.rows, pid.number, {}, by_number)) unlisted.insert(pid);
  }
  for (const Pid pid : unlisted) {
    const auto heard = [scope, found, answered = answers.add()](const request::Answer& answer, NodeId) {
      const auto* row = std::get_if<ProcessRow>(&answer.detail);
      if (ListFindings* listing = found(); listing != nullptr && row != nullptr && is_in(scope, *row)) {
        RARE("listing finds a process that its wave missed");
        const auto place = std::ranges::lower_bound(listing->rows, row->pid.number, {}, by_number);
        listing->rows.insert(place, *row);
      }
      answered();
    };
    courier_.send(pid, request::Inspect{}, heard);
  }
}

// A lost process is reported before its children hear of it. So a parent that is in doubt, and is not itself
// listed, is asked after.
void Listings::settle_doubts(bool has_seen_loss, const Found& found, const WaitGroup& answers) {
  absl::btree_map<std::vector<Pid>, std::vector<Pid>> families;
  ListFindings& so_far = *found();
  for (const auto& [succession, is_in_doubt, pids] : std::exchange(so_far.siblings, {})) {
    if (!(is_in_doubt || has_seen_loss) || succession.empty() || succession.front() == init_pid) continue;
    if (find_living(so_far.rows, succession.front()) == nullptr)
      std::ranges::copy(pids, std::back_inserter(families[succession]));
  }
  for (const auto& [succession, children] : families) {
    parents_.find_living(succession, [found, answered = answers.add(), parent = succession.front(),
                                      children = children](Pid living) {
      if (ListFindings* listing = found(); listing != nullptr && living != parent)
        give_to(living, listing->rows, children);
      answered();
    });
  }
}

}  // namespace vproc

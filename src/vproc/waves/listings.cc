#include "vproc/waves/listings.h"

#include <algorithm>

#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc {
namespace {

constexpr auto by_number = [](const ProcessRow& row) { return row.pid.number; };

// Among rows that are in order.
bool is_listed_alive(const std::vector<ProcessRow>& rows, Pid pid) {
  const auto row = std::ranges::lower_bound(rows, pid.number, {}, by_number);
  return row != rows.end() && row->pid == pid && row->state != RunState::zombie;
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
  ListFindings& so_far = *found();
  so_far.rows = once_each(std::move(so_far.rows));
  const auto fresh = std::make_shared<Fresh>();
  const WaitGroup answers([found, fresh, done = std::move(done)] {
    ListFindings* listing = found();
    if (listing == nullptr) return;
    if (fresh->empty()) return done();
    std::erase_if(listing->rows, [&](const ProcessRow& row) { return fresh->contains(row.pid); });
    for (auto& [pid, row] : *fresh) {
      if (row) listing->rows.push_back(std::move(*row));
    }
    listing->rows = once_each(std::move(listing->rows));
    done();
  });

  // A process that was lost before it gave its row may have become a zombie after its parent gave its last.
  for (const Pid pid : so_far.expected) {
    if (has_seen_loss && !std::ranges::binary_search(so_far.rows, pid.number, {}, by_number))
      ask_after(pid, scope, fresh, answers.add());
  }

  // A lost process is reported before its children hear of it. Only they can say who has them now.
  absl::btree_map<Pid, std::vector<Pid>> families;
  for (const auto& [parent, is_in_doubt, pids] : so_far.siblings) {
    if ((is_in_doubt || has_seen_loss) && parent != init_pid && !is_listed_alive(so_far.rows, parent))
      std::ranges::copy(pids, std::back_inserter(families[parent]));
  }
  for (const auto& [parent, children] : families) {
    parents_.check_alive(parent, [=, this, children = children, checked = answers.add()](bool alive) {
      if (!alive) {
        RARE("listing finds that a parent is gone");
        for (const Pid child : children) ask_after(child, scope, fresh, answers.add());
      }
      checked();
    });
  }
  answers.close();
}

void Listings::ask_after(Pid pid, Scope scope, const std::shared_ptr<Fresh>& fresh,
                         std::function<void()> done) {
  if (!fresh->try_emplace(pid).second) return done();
  courier_.send(pid, request::Inspect{}, [=, done = std::move(done)](const request::Answer& answer, NodeId) {
    const auto* row = std::get_if<ProcessRow>(&answer.detail);
    if (row != nullptr && is_in(scope, *row)) fresh->at(pid) = *row;
    done();
  });
}

}  // namespace vproc

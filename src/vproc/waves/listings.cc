#include "vproc/waves/listings.h"

#include <algorithm>

#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc {
namespace {

bool is_in(Scope scope, const ProcessRow& row) {
  const Scope whoever_has_its_number{scope.kind, Pid{scope.id.number}};
  return whoever_has_its_number.includes(row.pid, Pgid{row.pgid}, Sid{row.sid}, JobId{row.job});
}

}  // namespace

Listings::Listings(Timers& timers, Courier& courier, Parents& parents)
    : courier_(courier), parents_(parents), chores_(timers) {}

void Listings::put_in_order(const std::shared_ptr<RowTally>& tally, Chores::Steps first,
                            std::function<void(std::vector<ProcessRow>)> done) {
  const auto rows = std::make_shared<std::vector<ProcessRow>>();
  first.emplace_back([tally, rows]() -> std::size_t {
    if (tally->size() == 0) return 0;
    if (rows->empty()) rows->reserve(tally->size());
    rows->push_back(tally->take_lowest());
    return 1;
  });
  first.emplace_back([tally]() -> std::size_t { return tally->shed_one() ? 1 : 0; });
  chores_.run(std::move(first), [rows, done = std::move(done)] { done(std::move(*rows)); });
}

void Listings::clear_doubts(Scope scope, bool has_seen_loss, const Found& found, std::function<void()> done) {
  RowTally& so_far = *found();
  const auto fresh = std::make_shared<Fresh>();
  const WaitGroup answers([found, fresh, done = std::move(done)] {
    RowTally* tally = found();
    if (tally == nullptr) return;
    for (const auto& [pid, row] : *fresh) tally->remove(pid);
    for (auto& [pid, row] : *fresh) {
      if (row) tally->add(std::move(*row));
    }
    done();
  });

  // A process that was lost before it gave its row may have become a zombie after its parent gave its last.
  for (const auto& wards : so_far.wards) {
    for (const auto& ward : wards.members) {
      if (has_seen_loss && !so_far.has_row_for(ward.pid.number))
        ask_after(ward.pid, scope, fresh, answers.add());
    }
  }

  // Only orphans themselves can say who has them now.
  absl::btree_map<Pid, std::vector<Pid>> families;
  for (const auto& siblings : so_far.siblings) {
    if (so_far.may_be_orphans(siblings, has_seen_loss))
      std::ranges::copy(siblings.pids, std::back_inserter(families[siblings.succession.front()]));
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

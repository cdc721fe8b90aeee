#include "vproc/waves/listings.h"

#include <algorithm>

#include "base/invariant.h"
#include "base/wait_group.h"
#include "vproc/waves/census.h"

namespace vproc {
namespace {

bool is_in(Scope scope, const ProcessRow& row) {
  const Scope whoever_has_its_number{scope.kind, Pid{scope.id.number}};
  return whoever_has_its_number.includes(row.pid, Pgid{row.pgid}, Sid{row.sid}, JobId{row.job});
}

}  // namespace

Listings::Listings(Courier& courier, Parents& parents) : courier_(courier), parents_(parents) {}

void Listings::complete(const Wave& wave, bool has_seen_loss, const Found& found,
                        std::function<void()> done) {
  ListFindings& so_far = *found();
  so_far.sort_rows();
  if (wave.is_census()) {
    conclude_census(so_far, has_seen_loss);
    return done();
  }
  const Scope scope = wave.scope;
  const auto fresh = std::make_shared<Fresh>();
  const WaitGroup answers([found, fresh, done = std::move(done)] {
    ListFindings* listing = found();
    if (listing == nullptr) return;
    if (fresh->empty()) return done();
    std::erase_if(listing->rows, [&](const ProcessRow& row) { return fresh->contains(row.pid); });
    for (auto& [pid, row] : *fresh) {
      if (row) listing->rows.push_back(std::move(*row));
    }
    listing->sort_rows();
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

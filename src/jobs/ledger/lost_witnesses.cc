#include "jobs/ledger/lost_witnesses.h"

#include "base/invariant.h"

namespace vproc::ledger {

void LostWitnesses::on_view_change(ViewNumber previous) {
  const Roster& roster = context_.roster;
  Musters& musters = context_.barrier.musters();
  Seating present;
  for (const NodeId node : context_.coordinators())
    present.coordinators.push_back(roster.incarnation_of(node));
  if (previous == 0) {
    // A daemon that has taken its seat back knows nothing of what it knew.
    const ViewNumber born = roster.self().since;
    seatings_.push_back({present.coordinators, born - 1});
    std::erase_if(seatings_.back().coordinators, [born](Incarnation node) { return node.since >= born; });
  } else if (musters.is_over(previous)) {
    seatings_.erase(seatings_.begin(), seatings_.end() - 1);
  }
  if (context_.term() > previous) seatings_.push_back(std::move(present));
  seatings_.back().last_view = context_.view();

  const auto has_survivor = [&](const Seating& seating) {
    return std::ranges::any_of(seating.coordinators, std::bind_front(&Roster::is_alive, &roster));
  };
  const auto lost = std::ranges::stable_partition(seatings_.begin(), seatings_.end() - 1, has_survivor);
  if (!lost.empty() && context_.has_seat(roster.here())) {
    doubts_[context_.view()] = {lost.front().last_view};
    musters.await(context_.view(), [this, view = context_.view()] { doubts_.erase(view); });
  }
  seatings_.erase(lost.begin(), lost.end());
}

void LostWitnesses::review() {
  for (auto& [view, doubt] : doubts_) {
    if (!doubt.jobs) doubt.jobs = record_table_.current();
    std::erase_if(*doubt.jobs, [this, last_view = doubt.last_view](JobId job) {
      const Member* origin = context_.roster.find(job.origin());
      if (origin != nullptr && origin->since <= last_view) return false;
      if (record_table_.find_unfinished(job) == nullptr) return true;
      RARE("a job has lost every witness");
      submitter_.submit_notice(
          job, {.text = std::string(witnesses_lost), .forbids_success = false, .nodes = {job.origin()}});
      return true;
    });
  }
}

}  // namespace vproc::ledger

#include "ties/registrars.h"

#include <algorithm>
#include <utility>

namespace vproc::ties {
namespace {

std::vector<Incarnation> seats_in(const Roster& roster) {
  std::vector<Incarnation> seats;
  for (const NodeId node : roster.view().coordinators) {
    if (const Member* member = roster.find(node)) seats.push_back({node, member->since});
  }
  const std::vector<Member>& members = roster.view().members;
  if (seats.empty() && !members.empty()) seats.push_back({members.front().node, members.front().since});
  return seats;
}

}  // namespace

Registrars::Registrars(Roster& roster, Musters& musters) : roster_(roster), musters_(musters) {
  roster.on_change([this](const ViewChange&) { on_view(); });
  on_view();
}

NodeId Registrars::of_path(std::string_view shared_path) const {
  return seats_.at(std::hash<std::string_view>()(shared_path) % seats_.size()).node;
}

NodeId Registrars::of_job(JobId job) const { return successor_of(job.origin()); }

NodeId Registrars::successor_of(NodeId origin) const {
  const std::vector<Member>& members = roster_.view().members;
  const auto next = std::ranges::lower_bound(members, origin, {}, &Member::node);
  return (next != members.end() ? *next : members.front()).node;
}

ViewNumber Registrars::tenure_for(JobId job) {
  if (job == farm) return seats_since_;
  if (job.origin() == roster_.here()) return roster_.self().since;
  return inherited_.try_emplace(job.origin(), roster_.view().number).first->second;
}

void Registrars::await_all_entries_for(JobId job, std::function<void()> done) {
  musters_.await(tenure_for(job), lifetime_.guard(std::move(done)));
}

// In a view that this node has skipped, another may have been the registrar.
void Registrars::on_view() {
  const ViewNumber view = roster_.view().number;
  const bool has_skipped = std::exchange(last_view_, view) + 1 != view;
  const std::vector<Incarnation> before = std::exchange(seats_, seats_in(roster_));
  if (has_skipped || seats_ != before) seats_since_ = view;
  std::erase_if(inherited_, [&](const auto& tenure) {
    return has_skipped || successor_of(tenure.first) != roster_.here();
  });
}

}  // namespace vproc::ties

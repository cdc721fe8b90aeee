#include "vproc/process/job_sizes.h"

namespace vproc {
namespace {

constexpr std::uint32_t step = 64;

}  // namespace

struct JobSizes::Share {
  static constexpr std::string_view name = "JobShare";
  JobId job;
  std::uint32_t members, limit;
  ViewNumber view;
};
struct JobSizes::Full {
  static constexpr std::string_view name = "JobFull";
  JobId job;
  bool full;
  ViewNumber view;
};

JobSizes::JobSizes(const Roster& roster, Post& post, const Tracker& tracker, const Presences& presences)
    : roster_(roster), post_(post), tracker_(tracker), presences_(presences) {
  post.on<Share>([this](Incarnation from, const Share& share) { on(from.node, share); });
  post.on<Full>([this](Incarnation, const Full& news) {
    Presence* job = presences_.find(Scope::of(news.job));
    if (job != nullptr && news.view == roster_.view().number) job->full = news.full;
  });
}

// What is reported never exceeds the truth for long, so no job is refused a fork below its limit.
void JobSizes::changed(Presence& job) {
  const auto members = static_cast<std::uint32_t>(job.members());
  if (members >= job.reported_members && members < job.reported_members + 2 * step) return;
  job.reported_members = members < step ? 0 : members - step;
  const Share share{job.job->id, job.reported_members, job.job->max_processes, roster_.view().number};
  post_.send(tracker_.tracker_of(share.job.origin()), share, Urgency::lazy, Bearing::none());
}

void JobSizes::on(NodeId from, const Share& share) {
  if (share.view != roster_.view().number || !tracker_.resolve(leader_of(share.job), Role::job)) return;
  Tally& tally = tallies_[share.job];
  tally.total += share.members;
  tally.total -= std::exchange(tally.shares[from], share.members);
  const bool full = tally.total > share.limit;
  if (tally.full == full) return;
  tally.full = full;
  for (const NodeId node : tracker_.holders(leader_of(share.job), Role::job)) {
    post_.send(node, Full{share.job, full, share.view});
  }
}

void JobSizes::on_joined(JobId job, NodeId node) {
  const auto tally = tallies_.find(job);
  if (tally != tallies_.end() && tally->second.full) post_.send(node, Full{job, true, roster_.view().number});
}

void JobSizes::on_view() {
  tallies_.clear();
  for (const auto& [scope, presence] : presences_.all()) {
    if (scope.kind != Scope::Kind::job) continue;
    presence->full = false;
    presence->reported_members = 0;
    changed(*presence);
  }
}

}  // namespace vproc

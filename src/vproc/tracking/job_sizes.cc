#include "vproc/tracking/job_sizes.h"

#include "vproc/core.h"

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

JobSizes::JobSizes(Core& core) : core_(core) {
  core.post.on<Share>([this](Incarnation from, const Share& share) { on(from.node, share); });
  core.post.on<Full>([this](Incarnation, const Full& news) {
    Presence* job = core_.presences.find(Scope::of(news.job));
    if (job != nullptr && news.view == core_.roster.view().number) job->full = news.full;
  });
  core.roster.on_change([this](const ViewChange&) {
    tallies_.clear();
    for (const auto& [scope, presence] : core_.presences.all()) {
      if (scope.kind != Scope::Kind::job) continue;
      presence->full = false;
      presence->reported_members = 0;
      changed(*presence);
    }
  });
}

// What is reported never exceeds the truth for long, so no job is refused a fork below its limit.
void JobSizes::changed(Presence& job) {
  const auto members = static_cast<std::uint32_t>(job.members());
  if (members >= job.reported_members && members < job.reported_members + 2 * step) return;
  job.reported_members = members < step ? 0 : members - step;
  const Share share{job.job->id, job.reported_members, job.job->max_processes, core_.roster.view().number};
  core_.post.send(core_.tracker.tracker_of(share.job.origin()), share, Urgency::lazy, Bearing::none());
}

void JobSizes::on(NodeId from, const Share& share) {
  if (share.view != core_.roster.view().number || !core_.tracker.resolve(leader_of(share.job), Role::job))
    return;
  Tally& tally = tallies_[share.job];
  tally.total += share.members;
  tally.total -= std::exchange(tally.shares[from], share.members);
  const bool full = tally.total > share.limit;
  if (std::exchange(tally.full, full) == full) return;
  for (const NodeId node : core_.tracker.holders(leader_of(share.job), Role::job)) {
    core_.post.send(node, Full{share.job, full, share.view});
  }
}

void JobSizes::on_joined(JobId job, NodeId node) {
  const auto tally = tallies_.find(job);
  if (tally != tallies_.end() && tally->second.full)
    core_.post.send(node, Full{job, true, core_.roster.view().number});
}

}  // namespace vproc

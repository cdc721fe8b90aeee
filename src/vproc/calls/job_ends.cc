#include "vproc/calls/job_ends.h"
#include "base/invariant.h"

namespace vproc {

struct JobEnds::Watch {
  static constexpr std::string_view name = "WatchJobEnd";
  JobId job;
  bool leader_gone;
  ViewNumber view;
};
struct JobEnds::Closing {
  static constexpr std::string_view name = "JobClosing";
  JobId job;
};
struct JobEnds::Ended {
  static constexpr std::string_view name = "JobNodesGone";
  JobId job;
};

JobEnds::JobEnds(const Roster& roster, Post& post, Tracker& tracker, Presences& presences)
    : roster_(roster), post_(post), tracker_(tracker), presences_(presences) {
  post.on<Watch>([this](Incarnation from, const Watch& request) {
    tracker_.when_mustered(request.view, {leader_of(request.job), Role::job}, 0,
                           [this, from, request] { on(from, request); });
  });
  post.on<Closing>([this](Incarnation, const Closing& news) { presences_.close(news.job); });
  post.on<Ended>([this](Incarnation, const Ended& news) {
    const auto waiters = awaited_.extract(news.job);
    if (!waiters) return;
    const Presence* here = presences_.find(Scope::of(news.job));
    PROTOCOL_INVARIANT(here == nullptr || here->members() == 0,
                       "job {} is said to have ended, but has processes here", news.job.number);
    for (const auto& done : waiters.mapped().all) done();
  });
}

void JobEnds::await(JobId job, bool leader_gone, std::function<void()> done) {
  auto& waiters = awaited_[job];
  if (waiters.all.empty() || (leader_gone && !waiters.leader_gone)) send_watch(job, leader_gone);
  waiters.leader_gone |= leader_gone;
  waiters.all.push_back(std::move(done));
}

void JobEnds::send_watch(JobId job, bool leader_gone) {
  post_.send(tracker_.tracker_of(job.origin()), Watch{job, leader_gone, roster_.view().number},
             Urgency::prompt, Bearing::none());
}

void JobEnds::on(Incarnation from, const Watch& request) {
  const Claim claim{leader_of(request.job), Role::job};
  if (tracker_.resolve(claim.id, claim.role) != claim.id) return post_.send(from, Ended{request.job});
  watched_[request.job].push_back(from);
  if (!request.leader_gone) return;
  if (closing_.try_emplace(request.job, tracker_.tracked_since(request.job.origin())).second) {
    for (const NodeId node : tracker_.holders(claim.id, claim.role))
      post_.send(node, Closing{request.job}, Urgency::prompt, Bearing::none());
  }
  tracker_.when_mustered(request.view, claim, request.view, [] {});  // Its ghosts go while the living leave.
}

void JobEnds::on_joined(JobId job, NodeId node) {
  if (closing_.contains(job)) post_.send(node, Closing{job}, Urgency::prompt, Bearing::none());
}

void JobEnds::on_emptied(JobId job) {
  closing_.erase(job);
  const auto watchers = watched_.extract(job);
  if (!watchers) return;
  for (const Incarnation watcher : watchers.mapped()) post_.send(watcher, Ended{job});
}

void JobEnds::on_view() {
  watched_.clear();
  absl::erase_if(closing_, [this](const auto& entry) {
    const NodeId origin = entry.first.origin();
    return tracker_.tracker_of(origin) != roster_.here() || tracker_.tracked_since(origin) != entry.second;
  });
  for (const auto& [job, waiters] : awaited_) send_watch(job, waiters.leader_gone);
}

}  // namespace vproc

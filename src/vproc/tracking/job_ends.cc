#include "vproc/tracking/job_ends.h"

#include "vproc/core.h"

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

JobEnds::JobEnds(Core& core) : core_(core) {
  core.post.on<Watch>([this](Incarnation from, const Watch& request) {
    core_.tracker.when_settled(request.view, [this, from, request] { on(from, request); });
  });
  core.post.on<Closing>([this](Incarnation, const Closing& news) { core_.presences.close(news.job); });
  core.post.on<Ended>([this](Incarnation, const Ended& news) {
    const auto waiters = awaited_.extract(news.job);
    if (!waiters) return;
    for (const auto& done : waiters.mapped().all) done();
  });
  core.roster.on_change([this](const ViewChange&) {
    watched_.clear();
    for (const auto& [job, waiters] : awaited_) send_watch(job, waiters.leader_gone);
  });
}

void JobEnds::await(JobId job, bool leader_gone, std::function<void()> done) {
  auto& waiters = awaited_[job];
  if (waiters.all.empty() || (leader_gone && !waiters.leader_gone)) send_watch(job, leader_gone);
  waiters.leader_gone |= leader_gone;
  waiters.all.push_back(std::move(done));
}

void JobEnds::send_watch(JobId job, bool leader_gone) {
  core_.post.send(core_.tracker.tracker_of(job.origin()),
                  Watch{job, leader_gone, core_.roster.view().number});
}

void JobEnds::on(Incarnation from, const Watch& request) {
  const std::vector<NodeId> nodes = core_.tracker.holders(leader_of(request.job), Role::job);
  if (nodes.empty()) return core_.post.send(from, Ended{request.job});
  auto& watchers = watched_[request.job];
  watchers.all.push_back(from);
  if (!request.leader_gone || std::exchange(watchers.leader_gone, true)) return;
  for (const NodeId node : nodes)
    core_.post.send(node, Closing{request.job}, Urgency::prompt, Bearing::none());
}

void JobEnds::on_joined(JobId job, NodeId node) {
  const auto watchers = watched_.find(job);
  if (watchers != watched_.end() && watchers->second.leader_gone) core_.post.send(node, Closing{job});
}

void JobEnds::on_emptied(JobId job) {
  const auto watchers = watched_.extract(job);
  if (!watchers) return;
  for (const Incarnation watcher : watchers.mapped().all) core_.post.send(watcher, Ended{job});
}

}  // namespace vproc

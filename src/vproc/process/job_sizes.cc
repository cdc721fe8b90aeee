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
  bool full, is_nearly_full;
  ViewNumber view;
};
struct JobSizes::Ask {
  static constexpr std::string_view name = "RecountJob";
  JobId job;
  std::uint64_t recount;
};
struct JobSizes::Answer {
  static constexpr std::string_view name = "JobRecounted";
  JobId job;
  std::uint64_t recount;
};

JobSizes::JobSizes(const Roster& roster, Post& post, const Tracker& tracker, const Presences& presences)
    : roster_(roster), post_(post), tracker_(tracker), presences_(presences) {
  post.on<Share>([this](Incarnation from, const Share& share) { on(from.node, share); });
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    post_.send(from, Answer{ask.job, ask.recount}, Urgency::prompt, Bearing::none());
  });
  post.on<Answer>([this](Incarnation from, const Answer& answer) { on(from.node, answer); });
  post.on<Full>([this](Incarnation, const Full& news) {
    Presence* job = presences_.find(Scope::of(news.job));
    if (job == nullptr || news.view != roster_.view().number) return;
    job->full = news.full;
    job->is_nearly_full = news.is_nearly_full;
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
  tally.limit = share.limit;
  if (const auto asked = tally.recount.unanswered.find(from); asked != tally.recount.unanswered.end())
    asked->second = std::min(asked->second, share.members);
  review(share.job, tally);
}

void JobSizes::on(NodeId from, const Answer& answer) {
  const auto tally = tallies_.find(answer.job);
  if (tally == tallies_.end() || tally->second.recount.number != answer.recount) return;
  Recount& recount = tally->second.recount;
  if (const auto asked = recount.unanswered.extract(from)) recount.certain += asked.mapped();
  review(answer.job, tally->second);
}

void JobSizes::review(JobId job, Tally& tally) {
  const bool is_over = tally.total > tally.limit;
  const bool full = is_over && (tally.full || tally.recount.certain > tally.limit);
  // A silent node never answers, and the job must not run away on the others meanwhile.
  const bool is_outgrown = tally.total > tally.recount.total + tally.limit / 8;
  if (full || !is_over) {
    tally.recount = {};
  } else if (tally.recount.unanswered.empty() || is_outgrown) {
    tally.recount = {++recounts_, tally.total, tally.shares};
    absl::erase_if(tally.recount.unanswered, [](const auto& share) { return share.second == 0; });
    for (const auto& [node, share] : tally.recount.unanswered)
      post_.send(node, Ask{job, recounts_}, Urgency::prompt, Bearing::none());
  }
  const bool is_nearly = is_nearly_full(tally.total, tally.limit);
  if (tally.full == full && tally.is_nearly_full == is_nearly) return;
  tally.full = full;
  tally.is_nearly_full = is_nearly;
  for (const NodeId node : tracker_.holders(leader_of(job), Role::job))
    post_.send(node, Full{job, full, is_nearly, roster_.view().number});
}

void JobSizes::on_joined(JobId job, NodeId node) {
  const auto tally = tallies_.find(job);
  if (tally != tallies_.end() && tally->second.is_nearly_full)
    post_.send(node, Full{job, tally->second.full, true, roster_.view().number});
}

void JobSizes::on_view() {
  tallies_.clear();
  for (const auto& [scope, presence] : presences_.all()) {
    if (scope.kind != Scope::Kind::job) continue;
    presence->full = presence->is_nearly_full = false;
    presence->reported_members = 0;
    changed(*presence);
  }
}

}  // namespace vproc

#include "streams/holder/lost_copies.h"

namespace vproc::streams {
namespace {

constexpr Duration review_interval = 20ms;

}  // namespace

LostCopies::LostCopies(Roster& roster, Timers& timers, Post& post, const Kernel& kernel,
                       const StreamHooks& hooks, Homes& homes, Holdings& holdings)
    : roster_(roster),
      post_(post),
      kernel_(kernel),
      hooks_(hooks),
      holdings_(holdings),
      timer_(timers, [this] { review(); }) {
  homes.is_own_hold_in_doubt = std::bind_front(&LostCopies::is_in_doubt, this);
  post.on<AskIfReading>([this](Incarnation home, AskIfReading question) { answer({home, question.stream}); });
  roster.on_change([this](const ViewChange& change) {
    if (change.died.any()) note_lost_copies();
  });
}

// The homes hear of a view before we do.
bool LostCopies::is_in_doubt(const End& end) const {
  const std::optional<JobId> job = holdings_.exporter_of(end);
  return job && (jobs_.contains(*job) || kernel_.has_lost_copy(*job));
}

void LostCopies::note_lost_copies() {
  for (const JobId job : holdings_.exporters_of_read_ends()) {
    if (!kernel_.has_lost_copy(job)) continue;
    jobs_.try_emplace(job);
    timer_.set_within(review_interval);
  }
}

void LostCopies::answer(const Question& question) {
  const End end{question.second, Direction::in};
  if (is_in_doubt(end)) {
    jobs_[*holdings_.exporter_of(end)].insert(question);
    timer_.set_within(review_interval);
  } else if (holdings_.holds(end)) {
    post_.send(question.first, StillReading{end.stream, roster_.view().number});
  }
}

void LostCopies::review() {
  for (const auto& [job, questions] : decltype(jobs_)(jobs_)) {
    timer_.set_within(review_interval);
    if (kernel_.has_lost_copy(job)) continue;
    hooks_.if_leavers_have_ended(job, lifetime_.guard([this, job = job, loss = roster_.last_loss()] {
      const auto cleared = loss == roster_.last_loss() ? jobs_.extract(job) : decltype(jobs_)::node_type();
      if (!cleared) return;
      for (const Question& question : cleared.mapped()) answer(question);
    }));
  }
}

}  // namespace vproc::streams

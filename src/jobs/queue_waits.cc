#include "jobs/queue_waits.h"

#include "room/matcher.h"

namespace vproc {

struct QueueWaits::Ask {
  static constexpr std::string_view name = "AskWaits";
  std::uint64_t token = 0;
  std::vector<JobId> jobs;
};
struct QueueWaits::Reply {
  static constexpr std::string_view name = "Waits";
  std::uint64_t token = 0;
  Reasons reasons;
};

QueueWaits::QueueWaits(Roster& roster, Timers& timers, Post& post, room::Room& room)
    : roster_(roster), timers_(timers), post_(post) {
  post.on<Ask>([this, &room](Incarnation from, const Ask& ask) {
    post_.send(from, Reply{ask.token, room.matcher().explain_waits(ask.jobs)}, Urgency::prompt,
               Bearing::none());
  });
  post.on<Reply>([this](Incarnation, const Reply& reply) { answer(reply.token, &reply.reasons); });
}

void QueueWaits::ask(std::vector<JobId> jobs, std::function<void(const Reasons*)> done) {
  const Reasons none;
  if (jobs.empty()) return done(&none);
  const std::uint64_t token = ++last_token_;
  Asker& asker = askers_[token];
  asker.done = std::move(done);
  asker.patience.emplace(timers_, [this, token] { answer(token, nullptr); });
  asker.patience->set(500ms);
  post_.send(room::matcher_of(roster_), Ask{token, std::move(jobs)}, Urgency::prompt, Bearing::none());
}

void QueueWaits::answer(std::uint64_t token, const Reasons* reasons) {
  if (const auto asker = askers_.extract(token)) asker.mapped().done(reasons);
}

}  // namespace vproc

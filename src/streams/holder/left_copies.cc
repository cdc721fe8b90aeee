#include "streams/holder/left_copies.h"

#include <algorithm>

namespace vproc::streams {
namespace {

constexpr Duration first_pause = 1ms, longest_pause = 50ms;

}  // namespace

// It follows the message that has the source let go, and is answered with Held.
struct LeftCopies::AwaitLetGo {
  static constexpr std::string_view name = "AwaitLetGo";
  Token token = 0;
  JobId job;
  Token sent_at = 0;
};

LeftCopies::LeftCopies(Roster& roster, Timers& timers, Post& post, const StreamHooks& hooks,
                       Holdings& holdings, Backlogs& backlogs)
    : roster_(roster),
      post_(post),
      hooks_(hooks),
      holdings_(holdings),
      backlogs_(backlogs),
      timer_(timers, [this] { review_all(); }) {
  holdings.on_arrival = std::bind_front(&LeftCopies::note_arrival, this);
  post.on<AwaitLetGo>([this](Incarnation from, const AwaitLetGo& asked) {
    const auto question = std::make_shared<Question>(
        Question{{from, asked.token}, asked.job, asked.sent_at, holdings_.end_of_backlog(asked.job)});
    questions_.push_back(question);
    pause_ = first_pause;
    timer_.set_within(pause_);
    review(question);
  });
}

std::shared_ptr<void> LeftCopies::note_arrival(const Reference& reference) {
  absl::erase_if(arrivals_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Token>& known = arrivals_[{reference.sent.node, reference.job}];
  const auto sent_at = known.expired() ? std::make_shared<Token>() : known.lock();
  *sent_at = std::max(*sent_at, reference.sent.token);
  known = sent_at;
  return sent_at;
}

std::function<void()> LeftCopies::on_landing(Incarnation source, JobId job) {
  const auto arrival = arrivals_.find({source, job});
  if (arrival == arrivals_.end() || arrival->second.expired() || !roster_.is_alive(source)) return nullptr;
  const AwaitLetGo question{holdings_.await_let_go(job, source), job, *arrival->second.lock()};
  return [this, source, question] { post_.send(source, question); };
}

KernelHooks::OnAbort LeftCopies::on_saving(JobId job, const std::function<void()>& action) {
  has_saved_awaited_end_ = false;
  action();
  if (!has_saved_awaited_end_) return nullptr;
  return [this, job](Incarnation destination) {
    if (roster_.is_alive(destination))
      post_.send(destination, AwaitLetGo{holdings_.await_let_go(job, destination), job});
  };
}

// As no exit does, this waits neither for a silent client nor for a stalled file server.
void LeftCopies::review(const std::shared_ptr<Question>& question) {
  if (question->closed_before != 0) {
    if (holdings_.has_unanswered(question->job, question->closed_before, question->sent_at)) return;
    post_.send(question->name.node, Held{question->name.token});
    questions_.remove(question);
  } else if (question->debt == 0 ||
             backlogs_.standing(question->job, question->debt) != Backlogs::Standing::pending) {
    hooks_.if_leavers_have_ended(question->job, [this, weak = std::weak_ptr(question)] {
      const auto open = weak.lock();
      if (open == nullptr || open->closed_before != 0) return;
      open->closed_before = holdings_.next_token();
      review(open);
    });
  }
}

void LeftCopies::review_all() {
  for (const auto& question : decltype(questions_)(questions_)) review(question);
  pause_ = std::min(2 * pause_, longest_pause);
  if (!questions_.empty()) timer_.set_within(pause_);
}

}  // namespace vproc::streams

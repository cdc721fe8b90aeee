#include "frames/attempts.h"

#include <fmt/core.h>

#include "base/invariant.h"

namespace vproc::frames {
namespace {

std::string_view cause_of_retry(Status status) {
  switch (status.kind) {
    case Status::Kind::node_failure: return "node failure";
    case Status::Kind::out_of_memory: return "it was killed for memory";
    case Status::Kind::timed_out: return "it timed out";
    case Status::Kind::evicted: return "it was evicted";
    default: return "it failed";
  }
}

}  // namespace

Effects Attempts::on(const Event& event) {
  Effects out;
  std::visit([&](const auto& one) { this->take(one, out); }, event);
  return out;
}

bool Attempts::may_be_requeued() const {
  return !is<Over>() && course_ != Course::skip && running().could_be_repeated();
}

bool Attempts::follows_cut() const {
  if (course_ == Course::afresh) return false;
  return last_status_ == Status::node_failure() || last_status_ == Status::evicted() ||
         last_status_ == Status::timed_out();
}

void Attempts::take(const Started& started, Effects& /*out*/) {
  INVARIANT(is<Ready>(), "attempt {} has begun out of turn", started.pid);
  stage_ = Running{started.pid};
  course_ = Course::retry;
  ++begun_;
}

void Attempts::take(InputTaken /*event*/, Effects& /*out*/) {
  INVARIANT(is<Running>(), "an attempt has taken input that had not begun");
  std::get<Running>(stage_).has_taken_input = true;
}

void Attempts::take(const Ended& ended, Effects& out) {
  INVARIANT(is<Running>(), "an attempt has ended that had not begun");
  last_status_ = ended.status;
  last_node_ = ended.node;
  if (ended.is_kept && running().could_be_repeated()) {
    stage_ = Awaiting{ended};
    return;
  }
  if (course_ == Course::skip && !running().is_last && ended.status != Status::exited(0)) {
    stage_ = Skipping{};
    return;
  }
  // A success that crossed Requeued may be of the scene that has just been mended, so it does not count.
  const bool goes_on = !running().is_last && (course_ == Course::afresh || grant_retry(ended));
  if (!goes_on && !would_hold(ended)) {
    stage_ = Over{};
    return;
  }
  if (!goes_on) course_ = Course::hold;
  if (running().has_taken_input)
    return give_up("it has read from a pipe, a socket or a descriptor above 2: open that inside the need",
                   out);
  // An inner need has no room of its own to change.
  if (retry_on_.include(ended.status) && !ended.is_inner) {
    if (ended.status == Status::out_of_memory()) out.emplace_back(AskForMoreMemory{ended.outgrown});
    out.emplace_back(AvoidMachine{ended.node});
  }
  // One that was lost in a move may have processes on a living node, which ends them when it learns of that.
  if (ended.status == Status::node_failure() && ended.may_have_moved) {
    stage_ = Sweeping{};
    out.emplace_back(Sweep{});
  } else {
    stage_ = Rewinding{};
  }
}

void Attempts::take(FrameFound /*event*/, Effects& out) {
  INVARIANT(is<Awaiting>(), "a frame was found that was not awaited");
  INVARIANT(!has_order(), "a frame goes on though it was requeued or skipped");
  stage_ = Ready{};
  tell("a kept frame went on after node failure", out);
}

void Attempts::take(FrameLost lost, Effects& out) {
  INVARIANT(is<Awaiting>(), "a frame was lost that was not awaited");
  Ended ended = std::get<Awaiting>(stage_).ended;
  ended.is_kept = false;
  if (lost.was_evicted) ended.status = Status::evicted();
  stage_ = Running{};
  take(ended, out);
}

bool Attempts::grant_retry(const Ended& ended) {
  if (ended.status == Status::evicted()) return !ended.is_outer_ending;
  // A second attempt would wait for ever for a licence that the farm has never had.
  if (ended.was_unmet && begun_ == 1 && ended.status == Status::exited(1)) return false;
  const bool is_covered = ended.status == Status::node_failure() || retry_on_.include(ended.status);
  if (!is_covered || retries_left_ == 0) return false;
  --retries_left_;
  return true;
}

// An inner need would keep the room around it, and has no name by which to requeue it.
bool Attempts::would_hold(const Ended& ended) const {
  const bool has_failed = ended.status != Status::exited(0) && ended.status != Status::killed(SIGPIPE);
  return holds_ && has_failed && !running().is_last && !ended.was_unmet && !ended.is_inner;
}

void Attempts::take(Requeued /*event*/, Effects& /*out*/) {
  INVARIANT(may_be_requeued(), "a need was requeued that cannot be");
  course_ = Course::afresh;
  retries_left_ = retries_;
  if (is<Held>() || is<Ready>()) stage_ = Clearing{};
}

// A rewinding or a clearing is finished first, so that nothing is left half done.
void Attempts::take(Skipped /*event*/, Effects& /*out*/) {
  course_ = Course::skip;
  if (is<Held>() || is<Ready>()) stage_ = Skipping{};
}

void Attempts::take(Cleared /*event*/, Effects& /*out*/) {
  INVARIANT(is<Clearing>(), "a need's checkpoint was removed out of turn");
  stage_ = course_ == Course::skip ? Stage(Skipping{}) : Ready{};
}

void Attempts::take(Swept /*event*/, Effects& /*out*/) {
  INVARIANT(is<Sweeping>(), "a need was swept out of turn");
  stage_ = Rewinding{};
}

void Attempts::take(Rewound /*event*/, Effects& out) {
  INVARIANT(is<Rewinding>(), "a need was rewound out of turn");
  if (course_ == Course::hold) {
    stage_ = Held{};
    out.emplace_back(
        Notice{.text = "a need that failed was held for 'vp requeue' or 'vp skip': see 'vp status'",
               .forbids_success = false});
    return;
  }
  if (course_ != Course::retry) {
    stage_ = course_ == Course::skip ? Stage(Skipping{}) : Clearing{};
    return;
  }
  stage_ = Ready{};
  tell(fmt::format("a need was tried again after {}", cause_of_retry(last_status_)), out);
}

void Attempts::tell(std::string text, Effects& out) const {
  Notice notice{.text = std::move(text), .forbids_success = false};
  if (last_node_ != no_node) notice.nodes = {last_node_};
  out.emplace_back(std::move(notice));
}

void Attempts::take(CannotRewind /*event*/, Effects& out) {
  INVARIANT(is<Rewinding>(), "a need was rewound out of turn");
  if (course_ == Course::skip) return take(Rewound{}, out);
  give_up("redirect inside the need", out);
}

void Attempts::give_up(std::string_view detail, Effects& out) {
  stage_ = Over{};
  out.emplace_back(Notice{fmt::format(
      "a need was not tried again after {}, since its streams cannot be put back as they were; {}",
      cause_of_retry(last_status_), detail)});
}

// Until its first attempt a need catches no signal, and has no status to end with.
void Attempts::take(ToldToEnd order, Effects& /*out*/) {
  // Its frame was not lost, and is ended by this.
  if (is<Awaiting>()) last_status_ = Status::killed(order.signal);
  if (auto* attempt = std::get_if<Running>(&stage_)) {
    attempt->is_last = true;
  } else if (begun_ != 0) {
    stage_ = Over{};
  }
}

}  // namespace vproc::frames

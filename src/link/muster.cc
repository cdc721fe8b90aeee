#include "link/muster.h"

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr Duration review_period = 100ms;

}  // namespace

Muster::Muster(const Roster& roster, Timers& timers, Post& post)
    : roster_(roster), post_(post), timer_(timers, [this] { review(); }) {
  post.on<Answer>([this](Incarnation from, Answer answer) {
    if (answer.has_recovered) {
      absent_.erase(from);
    } else {
      to_call_.insert(from);
    }
  });
}

void Muster::begin(std::function<void()> done) {
  INVARIANT(!is_under_way(), "a muster begins during another");
  done_ = std::move(done);
  for (const Member& member : roster_.view().members) absent_.insert({member.node, member.since});
  to_call_ = absent_;
  review();
}

void Muster::review() {
  std::erase_if(absent_, [this](Incarnation node) { return !roster_.is_alive(node); });
  if (absent_.empty()) return std::exchange(done_, nullptr)();
  for (const Incarnation node : std::exchange(to_call_, {})) post_.send(node, Call{});
  timer_.set(review_period);
}

}  // namespace vproc

#include "vproc/waves/chores.h"

namespace vproc {
namespace {

constexpr std::size_t entries_per_turn = 32 << 10;  // A few milliseconds.

}  // namespace

void Chores::run(Steps steps, std::function<void()> done) {
  for (std::size_t entries = 0; !steps.empty() && entries < entries_per_turn;) {
    const std::size_t more = steps.front()();
    if (more == 0) steps.pop_front();
    entries += more;
  }
  if (steps.empty()) return done();
  unfinished_.push_back({std::move(steps), std::move(done)});
  timer_.set_within(0s);
}

void Chores::go_on() {
  Chore chore = std::move(unfinished_.front());
  unfinished_.pop_front();
  if (!unfinished_.empty()) timer_.set(0s);
  run(std::move(chore.steps), std::move(chore.done));
}

}  // namespace vproc

#include "vproc/process/process_state.h"

#include <array>
#include "base/invariant.h"

namespace vproc {
namespace {

bool may_follow(Stage now, Stage next) {
  using enum Stage;
  switch (now) {
    case arriving: return next == settled;
    case settled: return next == newborn || next == frozen || next == dying;
    case newborn:
    case frozen: return next == settled || next == departed || next == dying;
    case dying: return next == finished;
    case finished: return next == ended;
    case departed:
    case ended: return false;
  }
  return false;
}

const char* name_of(Stage stage) {
  constexpr std::array names{"arriving", "settled", "newborn",  "frozen",
                             "departed", "dying",   "finished", "ended"};
  return names.at(static_cast<std::size_t>(stage));
}

}  // namespace

void ProcessState::change_to(Stage next, Pid pid) {
  INVARIANT(may_follow(stage_, next), "process {} is {}, and cannot become {}", pid.number, name_of(stage_),
            name_of(next));
  stage_ = next;
}

void ProcessState::become(Stage next, Pid pid) {
  INVARIANT(next != Stage::dying, "process {} dies without a cause", pid.number);
  change_to(next, pid);
}

void ProcessState::die(Status cause, Pid pid) {
  change_to(Stage::dying, pid);
  cause_ = cause;
}

void ProcessState::hold_back(Pid pid) {
  INVARIANT(is_resident() && !is_leaving(), "process {} is {}, and cannot be held back", pid.number,
            name_of(stage_));
  hold_ = Hold::from_running_and_moving;
}

void ProcessState::let_move() {
  if (hold_ == Hold::from_running_and_moving) hold_ = Hold::from_running;
}

}  // namespace vproc

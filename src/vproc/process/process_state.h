// Where a process stands on this node. Every change is checked against this picture.
//
//   arriving --> settled --> dying --> finished --> ended
//                 |   ^        ^
//                 v   |        |
//             newborn or frozen --> departed
//
// Whether it is stopped is another matter, which travels with it: see Pvproc::stopped_by.
#pragma once

#include <optional>
#include "vproc/signal.h"

namespace vproc {

enum class Stage : std::uint8_t {
  arriving,  // It is being made here, by a fork or from an image, and is not yet ours.
  settled,   // This is the only copy, and it may run.
  newborn,   // It has never run, and is about to be placed on another node.
  frozen,    // This is still the only copy, while the destination of a move prepares.
  departed,  // It is another node's now. This copy is kept only for what it holds.
  dying,     // It has a cause of death, and its pproc is finishing.
  finished,  // Its pproc has finished. It stays a member until its children and its group know.
  ended,     // It is no longer a member. This record is kept until its parent has its status.
};

class ProcessState {
 public:
  // What a job's leader may not do until the job is on record. See Kernel::hold_back.
  enum class Hold : std::uint8_t { none, from_running, from_running_and_moving };

  Stage stage() const { return stage_; }
  bool is(Stage stage) const { return stage_ == stage; }
  // Whether it is in this node's table of residents.
  bool is_resident() const { return !is(Stage::arriving) && !is(Stage::departed) && !is(Stage::ended); }
  bool is_leaving() const { return is(Stage::newborn) || is(Stage::frozen); }
  // These two stay true in the later stages.
  bool has_died() const { return is(Stage::dying) || has_finished(); }
  bool has_finished() const { return is(Stage::finished) || is(Stage::ended); }
  void correct_death(Status cause) { cause_ = cause; }  // Before anybody has been told of it.
  // The first cause of death, once it has died.
  std::optional<Status> death() const { return has_died() ? std::optional(cause_) : std::nullopt; }
  Hold hold() const { return hold_; }

  // `pid` is for the log. A change that the picture does not allow stops the node.
  void become(Stage next, Pid pid);
  void die(Status cause, Pid pid);
  void hold_back(Pid pid);
  void let_move();
  void let_run() { hold_ = Hold::none; }
  // The node is being destroyed, so the process stops being ours, whatever it was doing.
  void disown() { stage_ = has_died() ? Stage::ended : Stage::departed; }

 private:
  void change_to(Stage next, Pid pid);

  Stage stage_ = Stage::arriving;
  Hold hold_ = Hold::none;
  Status cause_;
};

}  // namespace vproc

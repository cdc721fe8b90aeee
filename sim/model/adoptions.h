// Checks subreapers: an orphan goes to the nearest, and no status is lost on the way, even with its parent's
// node.
#pragma once

#include "sim/model/world.h"

namespace vproc::sim {

class Adoptions {
 public:
  explicit Adoptions(World& world) : world_(world) {}

  Stamp begin_change(Process& process, bool is_subreaper);
  void end_change(Process& process, Stamp call);
  static void fork(Process& parent, Process& child);

  // The subreaper's node, which has that view, has entered the child in its table.
  void adopt(Process& child, Process& subreaper, ViewNumber view);
  void wait(Process& parent, const WaitFor& what, const Result<std::optional<Waited>>& answer);
  // For when every fault has been dealt with.
  void check_at_rest();

 private:
  void guard_descendants(Process& subreaper, const Process& parent, Stamp call);
  bool is_owed(const Process& process, const Process::Guardian& guardian) const;

  World& world_;
};

}  // namespace vproc::sim

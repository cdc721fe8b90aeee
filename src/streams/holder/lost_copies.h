// A move's source keeps its frozen copy for a while after the destination has died, and a real program takes
// a moment more to end. Until then this node may hold a pipe's read end for nobody, and so does not tell the
// pipe's home that it has a reader (home/readers_in_doubt.cc).
#pragma once

#include "base/lifetime.h"
#include "streams/holder/holdings.h"

namespace vproc::streams {

class LostCopies {
 public:
  // Sets Homes::is_own_hold_in_doubt.
  LostCopies(Roster& roster, Timers& timers, Post& post, const Kernel& kernel, const StreamHooks& hooks,
             Homes& homes, Holdings& holdings);

  std::size_t size() const { return jobs_.size(); }

 private:
  using Question = std::pair<Incarnation, StreamId>;

  bool is_in_doubt(const End& end) const;
  void note_lost_copies();
  void answer(const Question& question);
  void review();

  Roster& roster_;
  Post& post_;
  const Kernel& kernel_;
  const StreamHooks& hooks_;
  Holdings& holdings_;
  absl::btree_map<JobId, absl::btree_set<Question>>
      jobs_;  // Those in doubt, with what we have yet to answer.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::streams

// Moves a parent off a node that is running out of PIDs, before its fork fails. A PID comes from the node
// where the fork is made, so a few large parents can use up one node's while the rest of the farm has plenty.
//
// The parent's forks wait while a few nodes are asked in turn, and while it moves to the first that has
// plenty. If it cannot go, it forks here for as long as any PID is left.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timers.h"
#include "link/post.h"
#include "vproc/process/residents.h"
#include "vproc/routing/courier.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class PidSupply {
 public:
  PidSupply(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker, Residents& residents,
            Courier& courier, std::uint32_t serials);

  // If so, its fork must wait. It is woken when it has moved, or has to stay.
  bool holds_up(Pid parent) const;
  // No fork of the present slice is held up, since a shell cannot stop halfway through a pipeline.
  void on_forked(const Resident& parent);
  // No PID was left for it. False if it has to stay.
  bool seek_elsewhere(const Resident& parent);

  std::size_t size() const { return searches_.size() + staying_until_.size(); }

 private:
  struct Ask;
  struct Answer;
  struct Search {
    enum class Step : std::uint8_t { due, asking, moving };
    Uid user{};
    std::vector<NodeId> candidates;  // The last is being tried.
    Step step = Step::due;
  };

  bool may_seek(const Resident& parent) const;
  Search& open_search(const Resident& parent);
  std::vector<NodeId> choose_candidates(Pid parent) const;
  void ask(Pid parent, Search& search);
  bool remembers_much_of(const Resident& parent, NodeId origin) const;
  void on(NodeId from, const Answer& answer);
  void try_next(Pid parent);
  void review();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  const Tracker& tracker_;
  Residents& residents_;
  Courier& courier_;
  const std::uint32_t serials_;
  absl::btree_map<Pid, Search> searches_;
  absl::btree_map<Pid, Instant> staying_until_;
  Timer review_timer_;
};

}  // namespace vproc

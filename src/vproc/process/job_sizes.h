// Holds a job to its limit of processes without a message for each fork. Nodes report their share in coarse
// steps, and the tracker says when the sum is too large, so a job can overshoot a little but not run away.
//
// A process that has moved may be in two shares until its source's report comes. So the tracker first has a
// *recount*: each node's answer follows its earlier reports, and only the least of those counts.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/presences.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class JobSizes {
 public:
  JobSizes(const Roster& roster, Post& post, const Tracker& tracker, const Presences& presences);

  void changed(Presence& job);
  static bool is_nearly_full(std::uint64_t members, std::uint64_t limit) {
    return members + (limit + 7) / 8 >= limit;
  }

  // At the tracker.
  void on_joined(JobId job, NodeId node);
  void on_emptied(JobId job) { tallies_.erase(job); }
  std::size_t size() const { return tallies_.size(); }

  void on_view();

 private:
  struct Share;
  struct Full;
  struct Ask;
  struct Answer;
  using Shares = absl::btree_map<NodeId, std::uint32_t>;
  struct Recount {
    std::uint64_t number = 0;
    std::uint64_t total = 0;  // When it began.
    Shares unanswered;
    std::uint64_t certain = 0;
  };
  struct Tally {
    Shares shares;
    std::uint64_t total = 0, limit = 0;
    bool full = false, is_nearly_full = false;
    Recount recount;
  };
  void on(NodeId from, const Share& share);
  void on(NodeId from, const Answer& answer);
  void review(JobId job, Tally& tally);

  const Roster& roster_;
  Post& post_;
  const Tracker& tracker_;
  const Presences& presences_;
  std::map<JobId, Tally> tallies_;  // At the tracker, for this view.
  std::uint64_t recounts_ = 0;
};

}  // namespace vproc

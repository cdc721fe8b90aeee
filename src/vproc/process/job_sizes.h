// Holds a job to its limit of processes without a message for each fork. Nodes report their share in coarse
// steps, and the tracker says when the sum is too large, so a job can overshoot a little but not run away.
#pragma once

#include <absl/container/btree_map.h>

#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/presences.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class JobSizes {
 public:
  JobSizes(const Roster& roster, Post& post, const Tracker& tracker, const Presences& presences);

  void changed(Presence& job);

  // At the tracker.
  void on_joined(JobId job, NodeId node);
  void on_emptied(JobId job) { tallies_.erase(job); }
  std::size_t size() const { return tallies_.size(); }

  void on_view();

 private:
  struct Share;
  struct Full;
  struct Tally {
    absl::btree_map<NodeId, std::uint32_t> shares;
    std::uint64_t total = 0;
    bool full = false;
  };
  void on(NodeId from, const Share& share);

  const Roster& roster_;
  Post& post_;
  const Tracker& tracker_;
  const Presences& presences_;
  absl::btree_map<JobId, Tally> tallies_;  // At the tracker, for this view.
};

}  // namespace vproc

// Holds a job to its limit of processes without a message for each fork. Nodes report their share in coarse
// steps, and the tracker says when the sum is too large, so a job can overshoot a little but not run away.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/process/presences.h"

namespace vproc {

class JobSizes {
 public:
  explicit JobSizes(Core& core);

  void changed(Presence& job);

  // At the tracker.
  void on_joined(JobId job, NodeId node);
  void on_emptied(JobId job) { tallies_.erase(job); }
  std::size_t size() const { return tallies_.size(); }

 private:
  struct Share;
  struct Full;
  struct Tally {
    absl::btree_map<NodeId, std::uint32_t> shares;
    std::uint64_t total = 0;
    bool full = false;
  };
  void on(NodeId from, const Share& share);

  Core& core_;
  absl::btree_map<JobId, Tally> tallies_;  // At the tracker, for this view.
};

}  // namespace vproc

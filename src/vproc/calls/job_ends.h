// Waiting for the last process of a job, when its leader's exit did not prove that it was the last.
// The job has ended when its node set has neither a node nor a ghost.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <vector>

#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/presences.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class JobEnds {
 public:
  JobEnds(const Roster& roster, Post& post, Tracker& tracker, Presences& presences);

  void await(JobId job, bool leader_gone, std::function<void()> done);

  // At the tracker.
  void on_joined(JobId job, NodeId node);
  void on_emptied(JobId job);
  std::size_t size() const { return awaited_.size() + watched_.size() + closing_.size(); }

  void on_view();

 private:
  struct Watch;
  struct Closing;
  struct Ended;
  struct Waiters {
    bool leader_gone = false;
    std::vector<std::function<void()>> all;
  };

  void send_watch(JobId job, bool leader_gone);
  void on(Incarnation from, const Watch& request);

  const Roster& roster_;
  Post& post_;
  Tracker& tracker_;
  Presences& presences_;
  absl::btree_map<JobId, Waiters> awaited_;
  absl::btree_map<JobId, std::vector<Incarnation>> watched_;  // At the tracker, for this view.
  // Their nodes know that the leader has gone. It lasts for the tracker's tenure, since a shot may outlive
  // its leader by thousands of views.
  absl::btree_map<JobId, ViewNumber> closing_;
};

}  // namespace vproc

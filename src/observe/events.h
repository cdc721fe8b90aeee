// What happens in the cluster, for whoever is watching. While nobody is, it sends nothing.
//
// Events are advice: those of a node that dies before it has sent them are lost, and those of different
// nodes arrive in no fixed order. It touches no socket, clock or thread.
#pragma once

#include <map>
#include <set>

#include "observe/types.h"
#include "vproc/kernel.h"

namespace vproc::observe {

class Events {
 public:
  using Listener = std::function<void(const Event&)>;

  // Adds itself to the kernel's hooks, after whatever they hold.
  Events(Roster& roster, Timers& timers, Post& post, Kernel& kernel);

  // The result is for `unwatch`, which a listener must not call.
  std::uint64_t watch(Listener listener);
  void unwatch(std::uint64_t token);
  void tell_of_leaders_end(JobId job, NodeId node, Status status);
  void tell_of_loss(Pid process, JobId job, NodeId node);  // With no process, of that job's orphans there.

  // Counted on this node, watched or not.
  std::uint64_t arrivals() const { return arrivals_; }
  std::uint64_t losses() const { return losses_; }

 private:
  struct Interest;
  struct News;
  struct Standing {
    ViewNumber since = 0;
    bool draining = false, suspect = false;
  };

  void publish(const Event& event);
  void tell_listeners(const Event& event) const;
  std::map<NodeId, Standing> standings() const;
  void compare_nodes();

  Roster& roster_;
  Post& post_;
  std::set<NodeId> watchers_;  // Nodes that want our events.
  std::map<std::uint64_t, Listener> listeners_;
  std::uint64_t last_token_ = 0, arrivals_ = 0, losses_ = 0;
  std::map<NodeId, Standing> standings_;  // As the listeners last heard.
  Timer suspicion_poll_;
};

}  // namespace vproc::observe

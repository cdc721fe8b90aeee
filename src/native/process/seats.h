// Where a real program and its children are to run. A *seat* is a node, held by one line of work: a process
// and whatever it runs one at a time.
//
// A child takes its parent's own seat if no other child has that. Otherwise it takes one that an earlier
// child has left, or a new one, which the daemon chooses. A process goes to its seat when it executes a
// program. So one that never does, such as a subshell or the worker of a pool, sends each of its commands
// there.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;

class Seats {
 public:
  explicit Seats(Process& process) : process_(process) {}

  // This node, unless it was given another at its fork. That includes any node that it has been moved to.
  NodeId own() const;
  // For a listing. Empty unless it gave up a seat on another node.
  std::string why_here() const;

  // A later stage of a pipeline stays beside the one that feeds it, and gives up its seat.
  void look_at_input();

  // A fork is these three, in order. The offer is no_node if a new seat is needed, and the daemon may
  // overrule it.
  void before_fork();
  NodeId offer() const;
  void give(Process& child, NodeId seat, bool is_ours);
  void vacate(Pid child);

 private:
  // What a parent shares with its children, which may outlive it.
  struct Table {
    pid_t parent = 0;
    std::optional<Pid> in_own_seat;
    std::optional<procfs::Inode> its_input;  // If that child reads a pipe that the parent writes.
    std::map<Pid, NodeId> taken;
    std::vector<NodeId> vacant;

    void vacate(Pid child);
  };

  Process& process_;
  NodeId own_ = no_node;
  bool has_given_up_node_ = false;
  std::shared_ptr<Table> childrens_;
  std::weak_ptr<Table> parents_;
  std::optional<procfs::Inode> parents_input_;  // At the fork.
};

}  // namespace vproc::native

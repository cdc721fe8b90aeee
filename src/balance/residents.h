// A node's processes, as the balancer and a drain see them.
#pragma once

#include <functional>
#include <vector>

#include "vproc/types.h"

namespace vproc::balance {

struct Resident {
  Pid pid;
  // Only a drain moves it: its job asked to stay where it started, or has queued processes that would have to
  // follow.
  bool pinned = false;
  bool costly = false;      // A real program, or a group's leader, whose children's reports must follow it.
  std::uint64_t bytes = 0;  // That a move would send, if they are many.
  bool is_tenant = false;   // Of a need, which moves whole, to wherever the matcher has room.
  JobId job;
  // It may have something on this machine, such as a file or a port, that the rest of its job is to use.
  bool is_anchor = false;
};

class Residents {
 public:
  virtual ~Residents() = default;
  virtual std::size_t count() const = 0;  // Without those that wait for room.
  virtual std::size_t queued() const { return 0; }
  virtual std::uint64_t cores_held() const { return 0; }  // By needs, whose processes `running` leaves out.
  virtual std::int64_t spare_memory() const = 0;          // Bytes. Below 0 if the node is short.
  virtual bool is_machine_short() const = 0;  // Then even needs within their limits are in danger.
  // Both are in order of PID, which keeps siblings together.
  virtual std::vector<Resident> all() const = 0;
  virtual std::vector<Resident> running() const = 0;
  // `no_such_process` if it is no longer here.
  virtual void move(Pid pid, NodeId to, std::function<void(MoveResult)> done) = 0;
};

}  // namespace vproc::balance

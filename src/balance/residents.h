// A node's processes, as the balancer and a drain see them.
#pragma once

#include <functional>
#include <vector>

#include "vproc/types.h"

namespace vproc::balance {

struct Resident {
  Pid pid;
  bool pinned =
      false;  // Its job asked to stay where it started, or it has to do with a `need`. Only a drain moves it.
  bool costly = false;      // A real program, or a group's leader, whose children's reports must follow it.
  std::uint64_t bytes = 0;  // That a move would send, if they are many.
};

class Residents {
 public:
  virtual ~Residents() = default;
  virtual std::size_t count() const = 0;
  virtual std::uint64_t cores_held() const { return 0; }  // By needs, whose processes `running` leaves out.
  // Both are in order of PID, which keeps siblings together.
  virtual std::vector<Resident> all() const = 0;
  virtual std::vector<Resident> running() const = 0;
  virtual void move(Pid pid, NodeId to, std::function<void(MoveResult)> done) = 0;
};

}  // namespace vproc::balance

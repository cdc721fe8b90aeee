// Checks that a process moves only when asked to, and that the answer to a move says where it is.
#pragma once

#include <deque>

#include "sim/model/world.h"

namespace vproc::sim {

struct MoveCall {
  std::size_t index = 0;
  Uid caller{};
  Pid target;
  NodeId to{};
  Stamp start = 0;
};

class Moves {
 public:
  explicit Moves(World& world) : world_(world) {}

  const MoveCall& begin(Uid caller, Pid target, NodeId to);
  void end(const MoveCall& call, std::optional<Error> error);
  const MoveCall& at(std::size_t index) const { return calls_.at(index); }

  // From now on, processes may leave this node unasked.
  void drain(NodeId node) { drained_.set(number_of(node)); }
  void save(Process& process, Incarnation to);
  void thaw(Process& process) { process.bound.reset(); }
  void refuse(Process& process) { process.refused = world_.tick(); }

 private:
  bool is_wanted(const Process& process, NodeId to) const;
  void succeed(const MoveCall& call);
  void fail(const MoveCall& call, Error error);

  World& world_;
  NodeSet drained_;
  std::deque<MoveCall> calls_;
  absl::flat_hash_map<std::uint32_t, std::vector<const MoveCall*>> unanswered_;  // By the target's number.
};

// Whether the process may have been on `node` at some moment since `from`.
bool was_on(const Process& process, NodeId node, Stamp from);

}  // namespace vproc::sim

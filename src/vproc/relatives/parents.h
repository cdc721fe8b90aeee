// The child's side of the family: telling the parent how we are, and noticing that it has gone.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "vproc/process/resident.h"
#include "vproc/routing/requests.h"

namespace vproc {

class Parents {
 public:
  explicit Parents(Core& core);

  // Lists the residents that have each parent, and keeps one sighting of it for them all.
  void link(Resident& child, Sighting seen);
  void unlink(const Resident& child);
  Sighting last_seen(Pid parent) const;
  NodeId node_of(Pid parent) const;
  // Nodes have died since it was last seen, so it may have been reported dead, unknown to its children.
  bool is_in_doubt(Pid parent) const;

  // `done` runs once the parent has the report or is known to be gone, which may be at once.
  void report(Resident& child, std::function<void()> done = nullptr);
  request::Report describe(Resident& child) const;
  void learn(Resident& child, const Kin& parent);

  // A parent has moved here. Its children's nodes are told, so that exits need no look-up.
  void announce(const Resident& parent);
  // Its children here are told if it is gone. `done` may run at once.
  void check_alive(
      Pid parent, std::function<void(bool alive)> done = [](bool) {});
  std::size_t size() const { return parents_.size(); }

 private:
  struct ParentMoved;
  struct Link {
    Sighting seen;
    absl::InlinedVector<Resident*, 2> children;
  };
  void saw(Pid parent, Sighting seen);
  void tell_children(Pid parent, const Kin& news);
  void on(const ViewChange& change);
  void count_orphan(const Resident& process, int change);
  void check_some();

  Core& core_;
  absl::flat_hash_map<Pid, Link> parents_;
  std::vector<Pid> unchecked_;
  Timer timer_;
};

}  // namespace vproc

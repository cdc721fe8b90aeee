// For each parent of a resident: its children here, and where it was last seen. Orphans are only counted.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include "vproc/kernel.h"
#include "vproc/process/resident.h"

namespace vproc {

class ParentLinks {
 public:
  using Siblings = absl::InlinedVector<Resident*, 2>;

  explicit ParentLinks(const KernelHooks& hooks);

  void link(Resident& child, Sighting seen);
  void unlink(const Resident& child);
  void change_parent(Resident& child, const ParentInfo& parent);
  void saw(Pid parent, Sighting seen);

  bool contains(Pid parent) const { return parents_.contains(parent); }
  Sighting sighting_of(Pid parent) const;
  NodeId node_of(Pid parent) const { return sighting_of(parent).node; }
  // Both are in order of PID.
  Siblings children_of(Pid parent) const;
  bool has_child(Pid parent, bool (*such_that)(const Resident*)) const;
  std::vector<Pid> parents() const;
  std::size_t size() const { return parents_.size(); }

 private:
  struct Link {
    Sighting seen;
    Siblings children;
  };
  void count_orphan(const Resident& process, int change);

  const KernelHooks& hooks_;
  absl::flat_hash_map<Pid, Link> parents_;
};

}  // namespace vproc

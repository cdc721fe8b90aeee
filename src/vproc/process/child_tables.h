// The child tables of all the residents: finds an entry by its PID, and holds the claims and presences that
// each entry needs.
#pragma once

#include <absl/container/flat_hash_map.h>
#include "base/serial_hash.h"
#include "vproc/process/job_sizes.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/tracking/claims.h"

namespace vproc {

class ChildTables {
 public:
  using Entry = ChildTable::Entry;

  ChildTables(Claims& claims, Presences& presences, JobSizes& job_sizes);

  Entry* find(Pid child) const;
  Entry* entry_of(const Resident& parent, std::uint32_t child) const;

  Entry& enter(Resident& parent, const Child& child);
  void count_zombie(Resident& parent, const Entry& entry, int change);
  std::optional<Error> regroup_zombie(Pid zombie, Presence& group);
  void reap(Resident& parent, Entry& entry);

  // A table leaves this node in two steps, as its owner does. See Residents.
  void withdraw(Resident& parent);
  void let_go(Resident& parent);
  void release(const Entry& entry, bool reaped);  // The second step, for one entry.

  // A deposit claims its IDs while it is in doubt or on its way to another node.
  void hold_deposit(const std::array<Pid, 3>& ids);
  void release_deposit(const std::array<Pid, 3>& ids);

  std::size_t size() const { return entries_.size(); }

 private:
  Claims& claims_;
  Presences& presences_;
  JobSizes& job_sizes_;
  absl::flat_hash_map<std::uint32_t, Entry*, SerialHash> entries_;
};

}  // namespace vproc

// The processes that live on this node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/serial_hash.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/job_sizes.h"
#include "vproc/process/parent_links.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/scheduler.h"
#include "vproc/tracking/claims.h"

namespace vproc {

class Residents {
 public:
  Residents(const Roster& roster, const KernelHooks& hooks, Claims& claims, Presences& presences,
            Scheduler& scheduler, JobSizes& job_sizes, ParentLinks& parent_links, GroupRoles& group_roles);

  // Makes a record that is not yet ours. The top of the core provides this, as it answers the record's calls.
  std::function<std::unique_ptr<Resident>(const Pvproc&, std::shared_ptr<const Job>)> make;

  Resident* find(Pid pid) const;
  void wake(Pid pid);  // If it is here.
  Resident& start(const Pvproc& pv, std::shared_ptr<const Job> job, std::unique_ptr<Pproc> pproc);
  // Makes it ours: claims it, and enters it in its group, session and job.
  Resident& admit(std::unique_ptr<Resident> resident, Sighting parent);
  // It is no longer a member here, but keeps its claims and presences until `let_go`.
  std::unique_ptr<Resident> withdraw(Resident& resident);
  void let_go(Resident& withdrawn, bool reaped = false);
  // Takes over the caller's reference to `to`, and leaves it the one to the presence that was left.
  void transfer(Resident& resident, Resident::Circle circle, Presence& to);

  std::vector<Resident*> in_order() const;
  std::size_t size() const { return table_.size(); }
  void shrink_to_fit() { table_.rehash(0); }
  void destroy_pprocs();

 private:
  void enlist(Resident& resident, Resident::Circle circle);
  void delist(Resident& resident, Resident::Circle circle);

  const Roster& roster_;
  const KernelHooks& hooks_;
  Claims& claims_;
  Presences& presences_;
  Scheduler& scheduler_;
  JobSizes& job_sizes_;
  ParentLinks& parent_links_;
  GroupRoles& group_roles_;
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Resident>, SerialHash> table_;
};

}  // namespace vproc

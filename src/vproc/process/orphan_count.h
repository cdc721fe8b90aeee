// How many of a job's orphans this node answers for. While there is one, the loss of the node is told of.
#pragma once

#include "vproc/kernel.h"
#include "vproc/process/resident.h"

namespace vproc {

inline void change_orphan_count(const KernelHooks& hooks, const Resident& of_job, int change) {
  std::uint32_t& orphans = of_job.presence[Resident::in_job]->orphans;
  const bool had_some = orphans != 0;
  orphans += change;
  if (had_some != (orphans != 0) && hooks.orphans_changed) hooks.orphans_changed(of_job.pv.job, !had_some);
}

}  // namespace vproc

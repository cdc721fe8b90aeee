// On a farm, a job's agent and programs have the farm's /tmp and /var/tmp, and two folders that are the job's
// own on this machine: /dev/shm, and one on the machine's disk. docs/machines.md has the rules.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/errnos.h"
#include "os/fd.h"
#include "ties/places.h"
#include "vproc/types.h"

namespace vproc::spawner {

// The machine keeps such a folder as STORE/CLUSTER/JOB/files. Each of the job's agents on the machine holds a
// shared flock on STORE/CLUSTER/JOB, and whoever removes that holds an exclusive one.
struct OwnFolder {
  std::string_view store;
  std::string_view place;  // Where the job sees it.

  static constexpr std::string_view files = "files";
  std::string of_cluster(std::string_view cluster) const;
  std::string of_job(std::string_view cluster, JobId job) const;
};
inline constexpr OwnFolder own_shared_memory{"/dev/shm", ties::shared_memory},
    own_disk{"/var/tmp", ties::jobs_disk};

// For a new agent that is still root. Takes it into a mount namespace of its own, whose later copies share
// all their mounts with it. `farm_tmp` is from mount_farm_tmp. Gives the locks that the agent must keep.
OrErrno<std::vector<os::Fd>> enter_job_view(int farm_tmp, std::string_view cluster, JobId job,
                                            const std::vector<std::string>& covered);

}  // namespace vproc::spawner

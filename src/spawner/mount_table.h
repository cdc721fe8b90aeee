// The kernel passes a new mount on to jobs' namespaces only if it is made on a *shared* one, as all are under
// systemd. We copy the others.
#pragma once

#include <string>
#include <vector>

#include "os/fd.h"
#include "spawner/proc_mount.h"

namespace vproc::spawner {

struct Mount {
  std::string id, parent;  // These differ between namespaces.
  std::string device, root, place, type;
  bool is_shared = false;

  bool is_in_proc() const { return place == "/proc" || place.starts_with("/proc/"); }
};

using Mounts = std::vector<Mount>;

Mounts read_mounts(const os::Fd& mountinfo);

// For a child of the spawner's, since it may wait for a file server. Makes in the job's namespace the changes
// from `before` to `now` that the kernel has not.
void copy_changes(const Mounts& before, const Mounts& now, const JobMounts& job, bool has_farms_tmp);

}  // namespace vproc::spawner

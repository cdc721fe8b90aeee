// The kernel passes a new mount on to jobs' namespaces only if it is made on a *shared* one, as all are under
// systemd. We copy the others.
#pragma once

#include "os/mountinfo.h"
#include "spawner/proc_mount.h"

namespace vproc::spawner {

using mounts::Mount;
using os::Mounts;

inline bool is_in_proc(const Mount& mount) { return mounts::is_at_or_below(mount.path, "/proc"); }

// For a child of the spawner's, since it may wait for a file server. Makes in the job's namespace the changes
// from `before` to `now` that the kernel has not.
void copy_changes(const Mounts& before, const Mounts& now, const JobMounts& job, bool has_farms_tmp);

}  // namespace vproc::spawner

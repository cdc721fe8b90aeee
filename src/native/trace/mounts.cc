#include "native/trace/mounts.h"

#include "native/trace/procfs.h"

namespace vproc::native {

std::vector<Mount> mounts_of(pid_t tid) { return mounts::parse_mountinfo(procfs::read(tid, "mountinfo")); }

}  // namespace vproc::native

#include "native/trace/mounts.h"

#include "native/trace/procfs.h"
#include "os/mountinfo.h"

namespace vproc::native {

std::vector<Mount> mounts_of(pid_t tid) {
  return os::read_mounts(procfs::path(tid, "mountinfo")).value_or(os::Mounts());
}

}  // namespace vproc::native

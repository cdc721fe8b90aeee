// Reads a list of mounts from /proc, which never waits for a file server.
#pragma once

#include "base/errnos.h"
#include "mounts/mount.h"
#include "os/fd.h"

namespace vproc::os {

using Mounts = std::vector<mounts::Mount>;  // A mount comes after those that it covers.

OrErrno<Mounts> read_mounts(const Fd& mountinfo);  // From its start.
OrErrno<Mounts> read_mounts(const std::string& mountinfo = "/proc/self/mountinfo");

class MountChanges {
 public:
  // Whether this process's mounts may have changed since the last call. The first call gives true.
  bool take();

 private:
  Fd mountinfo_;  // poll finds it urgent after each change.
};

}  // namespace vproc::os

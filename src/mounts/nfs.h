// Which mounts a machine can fence itself from: docs/internals/agents.md.
#pragma once

#include <optional>

#include "mounts/mount.h"

namespace vproc::mounts {

// The server's port, if it is a mount of NFS: the kernel's, or a FUSE client's of root's that names its
// server.
std::optional<std::uint16_t> nfs_port(const Mount& mount);
// Such traffic does not pass the machine's firewall.
inline bool is_by_rdma(const Mount& mount) {
  return mount.has_option("proto=rdma") || mount.has_option("proto=rdma6");
}

}  // namespace vproc::mounts

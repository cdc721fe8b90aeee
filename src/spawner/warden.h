// The warden: the process that keeps a node's late writes from its machine's NFS servers, and outlives the
// daemon for as long as that takes. mounts/warden.h decides, and docs/internals/agents.md has the design.
#pragma once

namespace vproc::spawner {

[[noreturn]] void run_warden();

}  // namespace vproc::spawner

// All that is said to the spawner (src/spawner), and all that it says.
#pragma once

#include <variant>

#include "base/timers.h"
#include "vproc/types.h"

namespace vproc::agent {

// The daemon starts the spawner by executing its own binary under this name, with these descriptors.
inline constexpr std::string_view spawner_name = "vpd-spawner";
inline constexpr int orders_fd = 3;    // SOCK_SEQPACKET. Each message is an Order.
inline constexpr int lease_fd = 4;     // A timerfd, which expires when the node's lease does.
inline constexpr int lifeline_fd = 5;  // The daemon's os::Lifeline.
inline constexpr int farm_tmp_fd = 6;  // On a farm, a mount namespace that has its /tmp and /var/tmp.

// Comes with three descriptors: the agent's end of its channel, the spawner's end of its tripwire, and a copy
// of the daemon's end. A tripwire is a pair of sockets, set so that when either end is closed the kernel
// sends SIGKILL to the agent's process group.
struct StartAgent {
  Job job;
  std::uint64_t most_processes = 0;  // For the user on this machine. 0 leaves it to the spawner.
  std::string cluster;  // Names the job's own folders. If it is empty, the job has the machine's mounts.
  std::vector<std::string> covered;  // See spawner/cover.h.
};

// Only if `pid` is in the process group of that job's agent.
struct KillProgram {
  JobId job;
  std::int32_t pid = 0;
};

using Order = std::variant<StartAgent, KillProgram>;

// Written on an agent's channel, in its stead, if it could not be started.
struct NotStarted {
  int error = 0;
};

// An agent says whether it has work of its own. While it has, it is ended only to make room for another.
struct Chores {
  bool has_any = false;
};

// An agent asks this on a socket of its own. The answer is a HelperStarted, with a socket if it was.
struct StartHelper {
  Duration clock_lead{};
};
// Or this, which is answered in the same way. That helper stays root, sends what os::find_close_watches gives
// in parcels that are each an encoded vector, then an empty one, and ends.
struct FindCloseWatches {};
using AgentsRequest = std::variant<StartHelper, FindCloseWatches>;

// A helper's own first word is an errno, or 0. The first one of an agent also mounts the job's /proc, if it
// can, and sends three descriptors with that word: the FUSE device, the mount's root, and the mount
// namespace. The machine's own /proc is mounted on this folder of the job's, which no listing shows.
inline constexpr std::string_view real_proc_name = ".real";
inline constexpr std::uint64_t real_proc_inode = 2;

struct HelperStarted {
  int error = 0;
  std::int32_t pid = 0;
};

}  // namespace vproc::agent

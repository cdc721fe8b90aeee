#include "base/errnos.h"

#include <cstring>

#include "base/only_at_home.h"
#include "base/refused_mount.h"

namespace vproc {

std::string_view describe_errno(int error) {
  switch (error) {
    case out_of_processes: return "This machine, or this user on it, is out of processes or threads";
    case too_many_agents: return "This user has too many jobs running programs on this node";
    case agent_lost: return "This job's agent on this node was killed or has failed";
    case wrong_user: return "Not permitted: a daemon that is not root acts only as its own user";
    case node_unreachable: return "A node with processes of this job does not answer";
    case no_jobs_proc:
      return "/proc does not know a job's processes unless its daemon is root: use `kill -0`";
    case refused_mount: return "This mount could show stale files, so jobs may not use it";
    case only_at_home: return "It is in a local place of the machine where the job was submitted";
    default: return std::strerror(error);
  }
}

}  // namespace vproc

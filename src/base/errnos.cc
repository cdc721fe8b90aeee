#include "base/errnos.h"

#include <cstring>

namespace vproc {

std::string_view describe_errno(int error) {
  switch (error) {
    case out_of_processes: return "This machine, or this user on it, is out of processes or threads";
    case too_many_agents: return "This user has too many jobs using files or programs on this node";
    case agent_lost: return "This job's agent on this node was killed or has failed";
    case wrong_user: return "The daemon cannot act as this user unless it is root";
    default: return std::strerror(error);
  }
}

}  // namespace vproc

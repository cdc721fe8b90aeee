#include "spawner/keepers_roll.h"

#include <fmt/core.h>
#include <unistd.h>

#include "spawner/proc_text.h"

namespace vproc::spawner {

std::vector<pid_t> keepers_in(const std::string& doors) {
  std::vector<pid_t> keepers;
  for (const pid_t process : numbers_in(doors)) {
    if (has_name(process, keeper_name)) {
      keepers.push_back(process);
    } else {
      unlink(fmt::format("{}/{}", doors, process).c_str());
    }
  }
  return keepers;
}

}  // namespace vproc::spawner

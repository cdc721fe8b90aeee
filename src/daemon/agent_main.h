// vpd's other modes: the spawner, and the agents and helpers that it forks.
#pragma once

namespace vproc {

// `title` is argv[0].
[[noreturn]] void run_spawner(char* title);

}  // namespace vproc

// The spawner: it needs root, starts each agent as its job's user, and holds the fence.
// It has one thread, touches no user's file, and takes nothing from an agent but one small request.
// docs/internals/agents.md has the design, and agent/orders.h all that is said to it.
#pragma once

#include "os/fd.h"
#include "os/users_memory.h"
#include "vproc/types.h"

namespace vproc::spawner {

// What its children run, once they are their user's. Neither should return.
struct Mains {
  void (*agent)(Job job, os::Fd daemon, os::Fd spawner, os::SharedWords users);
  void (*helper)(os::Fd agent);
  // Each agent is first given an empty file. If that has any block at its death, `executor` runs, and may
  // return.
  void (*take_will)(os::Fd will) = [](os::Fd) {};
  void (*executor)(os::Fd will) = [](os::Fd) {};
};

// `title` is argv[0], which each child overwrites with its own name.
[[noreturn]] void run(char* title, Mains mains);

}  // namespace vproc::spawner

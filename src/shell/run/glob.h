// Pathname expansion (XCU 2.6.6).
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Takes one step, with at most one question to the file system, towards emptying Scratch::globbing.
void expand_pathnames(Process& process);

}  // namespace vproc::shell

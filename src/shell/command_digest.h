// The digest of all that the command of a `need -o` depends on, besides its files. It names the need's
// receipt, its checkpoint and its kept frame's note, so it must be the same in each attempt of the job.
#pragma once

#include "shell/state/state.h"

namespace vproc::shell {

class Process;

struct CommandDigest {
  std::string present;
  // As releases up to 0.4.0 made it, of values that may differ from run to run. Empty if that is the same.
  std::string earlier;
};

// A function or a builtin, which `is_own`, also depends on the shell's other variables and on its functions.
CommandDigest digest_of_command(Process& parent, const State& state, bool is_own);

}  // namespace vproc::shell

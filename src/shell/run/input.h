// Where commands come from: scripts, the text of `eval` and traps, standard input, and the user at a prompt.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Takes the top frame, an Input, a step towards its next command.
Flow read_command(Process& process);
void forget_typed_text(Input& input);

// Reads no further than a newline. Gives EINTR rather than keep a trap waiting.
std::optional<IoResult> read_interruptibly(Process& process, const Stream& stream);

}  // namespace vproc::shell

// A builtin's output to the client is written behind, so the client may yet refuse it. The shell asks before
// anything reads that builtin's status.
//
// `set -e` reads every status. But a shell without traps may *run ahead* through steps that nobody else can
// notice, since a refusal would end it and leave no trace of them. More output to the same channel is such a
// step, as that is refused too.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

bool may_run_ahead(const Process& process);

// Before each step, if the status is unconfirmed or the shell has run ahead. It may queue a question to the
// client, as the first effect.
void confirm_if_needed(Process& process);

}  // namespace vproc::shell

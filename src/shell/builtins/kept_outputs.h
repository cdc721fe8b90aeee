// For the prologue of a job's later attempt: see frames/kept_notes.h. `vpkept` puts the names of the job's
// notes in $vp_notes, and `vpkept NAME` records the stamps of that frame's outputs.
#pragma once

#include "shell/builtins/builtin.h"

namespace vproc::shell {

Outcome stamp_kept_outputs(Invocation& call);

}  // namespace vproc::shell

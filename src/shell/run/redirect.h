// Redirection (XCU 2.7).
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Applies one, whose target is the top word, inside the top frame's Scope. Throws ShellError if it fails.
void redirect(Process& process, int descriptor, ast::Redirection::Kind kind);

}  // namespace vproc::shell

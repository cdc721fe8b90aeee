// Operands such as %1, %+ and %name.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Throws ShellError, with `status`, unless exactly one job fits.
JobTable::Number job_named(Process& process, std::string_view operand, int status = 2);

}  // namespace vproc::shell

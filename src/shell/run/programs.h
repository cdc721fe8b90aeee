// Commands that are neither functions nor builtins: real programs, and the managed `sleep`, `need`, `setsid`
// and `vsh`.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

bool is_managed_program(std::string_view name);
std::string_view last_component(std::string_view path);
// The operands of the `need` under which the job wants `program` run, ending in `command`. Empty if there is
// none.
std::vector<Text> under_job_need(const Vproc& self, std::string_view program, std::span<const Text> command);

// The first regular file of that name on `path` that allows `mode`. ENOENT, or EACCES if there was another.
// Unless it `compares` each place with the job's model, the caller must compare the command.
OrErrno<std::string> search(Process& process, std::string_view name, std::string_view path, int mode,
                            bool compares = true);

// These take the command's words from `first` on, and throw ShellError with status 126 or 127.
// Runs it as the foreground job, or else a trap that is due first.
Flow run_program(Process& process, std::size_t first, std::string_view path);
// Replaces this shell with it.
Flow exec_program(Process& process, std::size_t first, std::string_view path);

}  // namespace vproc::shell

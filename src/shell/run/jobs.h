// Starting children, and waiting for them.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Starts the stages of a subshell, pipeline or substitution, or else a trap that is due first.
Flow fork_site(Process& process, const ForkSite& site, bool tested);
// Starts `child` as the foreground job. No trap may be due.
Vproc& fork_program(Process& process, std::unique_ptr<Pproc> child, std::string_view command);
// Writes a prompt and then `rest`, before the next instruction. If the prompt has a command substitution, a
// child does that, and this may throw Suspended or Interrupted.
void show_prompt(Process& process, const Name& variable, std::string_view rest, const Stream& stream);
State subshell_state(Process& process, const Needs& needs);

// Takes the news of all our children from the core. Other processes would otherwise see zombies.
// False if it has used up the slice, and there may be more.
bool reap(Process& process);
void give_terminal_to(Process& process, std::uint32_t group, ForegroundStep step = ForegroundStep::only);
// `again` once the foreground job has ended or stopped, and $? is set.
Flow await_foreground(Process& process);
// Whether a job that has stopped ends a wait for it.
bool heeds_stops(const Process& process);

// A line of `jobs`.
std::string describe_job(const ShellJob& job, JobTable::Number number,
                         std::pair<JobTable::Number, JobTable::Number> marked, bool with_pid);
void report_changed_jobs(Process& process);

}  // namespace vproc::shell

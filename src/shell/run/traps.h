// Traps. They run one at a time, between commands or just before a fork.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// With no action, back to the default.
void set_trap(Process& process, int signal, std::optional<Text> action);
// What an interactive shell does about signals that have no trap.
void guard_interactive_shell(Process& process);
// A subshell keeps only the ignored signals.
std::vector<Trap> traps_for_subshell(const State& parent, bool for_listing);
void reset_dispositions(const Process& parent, Vproc& child);
bool has_trap_actions(const State& state);

// Takes the next signal and starts its trap, after which the current instruction is run again.
void start_trap(Process& process);
bool start_exit_trap(Process& process);  // False if there is none.
void finish_trap(Process& process);
// A trap must not see the redirections and assignments of the command that it interrupts.
void swap_scope_beneath_handler(State& state);

// Before those signals lose their traps. Throws Interrupted if one has come, so its trap runs even inside
// another.
void give_way_to_traps(Process& process, SignalMask signals);
bool is_signals_trap(const Frame& frame);
SignalMask signals_met_by_traps(const State& state);  // Theirs are running, or have run inside one that is.

}  // namespace vproc::shell

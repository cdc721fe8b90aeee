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

// One rule serves `exit`, `set -e`, `exec`, `trap -` and the EXIT trap. Signals do not merge, so the queue of
// one that comes faster than its trap runs would never empty. The shell therefore counts the queue when it
// first reaches one of those, and runs that many traps and a few more. If the queue empties, the count is
// dropped.
//
// Before those signals lose their traps. Throws Interrupted if one has come, so its trap runs even inside
// another.
void give_way_to_traps(Process& process, SignalMask signals);
bool is_done_with_traps(const State& state);  // It then defers all signals, as it does inside a trap.
// Ends that, since the EXIT trap has got on. It then runs `count` more traps, or with none counts the queue
// anew.
void allow_more_traps(State& state, std::optional<std::uint32_t> count);
bool is_signals_trap(const Frame& frame);
SignalMask signals_in_traps(const State& state);  // Theirs are running.

}  // namespace vproc::shell

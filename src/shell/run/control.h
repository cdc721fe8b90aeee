// The control stack at work: calls, loops, scopes, traps, and the ways out of them.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// The innermost frame of that kind, or null.
template <class F>
F* innermost(State& state) {
  for (auto frame = state.frames.rbegin(); frame != state.frames.rend(); ++frame) {
    if (F* found = std::get_if<F>(&*frame)) return found;
  }
  return nullptr;
}

template <class F>
F& top_frame(State& state) {
  require_intact(!state.frames.empty() && std::holds_alternative<F>(state.frames.back()));
  return std::get<F>(state.frames.back());
}

void push_frame(Process& process, Frame frame);
// Undoes what the top frame did, and goes back to where it came from if it has such a place.
void pop_frame(Process& process);
// Leaves the current code, for a frame that will come back to the next instruction.
Return leave_for_frame(Process& process, bool tested);

void call_function(Process& process, const Function& function, bool tested);
Arguments make_arguments(std::span<const Text> words);

// The trap whose action a `return` would now end, or null.
const Handler* handler_ended_by_return(const State& state);

// Each of these leaves `state.at` at what runs next.
void break_loops(Process& process, int count, bool then_continue);
void return_from_function(Process& process);
void stop_executing(Process& process);  // For `set -n`: the rest of the script is only parsed.
void exit_shell(Process& process, int status);
// After an error, or Ctrl-C at a prompt: back to `command`, to the prompt, or out.
void abandon_command(Process& process, int status, bool to_prompt = false);

// The code has ended, so the top frame goes on. With none left, runs the EXIT trap and then exits.
Flow resume_frame(Process& process);

// Of a need that the shell has collected, and its script has not waited for.

}  // namespace vproc::shell

#include "shell/run/control.h"

#include "base/callbacks.h"
#include "shell/run/input.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

void go_back(State& state, Return& back) {
  state.at = std::move(back.to);
  state.tested = back.tested;
}

void put_back(State& state, std::vector<Variable>& variables) {
  for (auto saved = variables.rbegin(); saved != variables.rend(); ++saved)
    state.variables.put(std::move(*saved));
}

bool is_input(const Frame& frame, Input::Kind kind) {
  const auto* input = std::get_if<Input>(&frame);
  return input != nullptr && input->kind == kind;
}

bool is_target_of_return(const Frame& frame) {
  return std::holds_alternative<FunctionCall>(frame) || is_input(frame, Input::Kind::dot);
}

// Keeps the output that is queued.
void drop_command(Process& process) {
  Scratch& scratch = process.scratch();
  scratch = {.effects = std::move(scratch.effects)};
  process.forget_answers();
}

}  // namespace

void push_frame(Process& process, Frame frame) {
  const std::uint32_t limit = process.services.options.max_depth;
  if (process.state.frames.size() >= limit) raise_error("Maximum recursion depth ({}) reached", limit);
  process.state.frames.push_back(std::move(frame));
}

void pop_frame(Process& process) {
  State& state = process.state;
  std::visit(Overloaded{[&](Input& input) { go_back(state, input.back); },
                        [&](FunctionCall& call) {
                          go_back(state, call.back);
                          put_back(state, call.hidden);
                          state.arguments = std::move(call.callers_arguments);
                          state.options.bits = call.callers_options.value_or(state.options.bits);
                        },
                        [](Loop&) {},
                        [&](Scope& scope) {
                          put_back(state, scope.variables);
                          for (auto& [descriptor, stream] : scope.descriptors) {
                            state.descriptors.set(descriptor, std::move(stream));
                          }
                        },
                        [&](Handler& handler) {
                          go_back(state, handler.back);
                          if (handler.signal != 0)
                            state.in_handler = std::ranges::count_if(state.frames, is_signals_trap) > 1 ||
                                               is_done_with_traps(state);
                          // Unless it is being resumed, a command that was interrupted is given up.
                          if (handler.interrupted != nullptr) swap_scope_beneath_handler(state);
                        }},
             state.frames.back());
  state.frames.pop_back();
}

Return leave_for_frame(Process& process, bool tested) {
  State& state = process.state;
  Return back{std::exchange(state.at, {}), state.tested};
  ++back.to.next;
  state.tested = state.tested || tested;
  return back;
}

Arguments make_arguments(std::span<const Text> words) {
  if (words.empty()) return {};
  auto list = std::make_shared<ArgumentList>();
  list->words.assign(words.begin(), words.end());
  return {std::move(list)};
}

void call_function(Process& process, const Function& function, bool tested) {
  State& state = process.state;
  push_frame(process, FunctionCall{});
  auto& call = top_frame<FunctionCall>(state);
  call.back = leave_for_frame(process, tested);
  call.callers_arguments =
      std::exchange(state.arguments, make_arguments(std::span(process.scratch().words).subspan(1)));
  state.at = {function.code, function.site().entry};
}

void break_loops(Process& process, int count, bool then_continue) {
  State& state = process.state;
  std::size_t kept = 0, at = state.frames.size();
  for (; at > 0 && count > 0 && !std::holds_alternative<FunctionCall>(state.frames[at - 1]); --at) {
    if (std::holds_alternative<Loop>(state.frames[at - 1])) {
      kept = at;
      --count;
    }
  }
  if (kept == 0 && at == 0 && state.forked_in_loop) return exit_shell(process, 0);
  if (kept == 0) return void(++state.at.next);
  while (state.frames.size() > kept) pop_frame(process);
  const Loop& loop = top_frame<Loop>(state);
  state.at.next = then_continue ? loop.on_continue : loop.on_break;
  if (!then_continue) pop_frame(process);
}

const Handler* handler_ended_by_return(const State& state) {
  for (auto frame = state.frames.rbegin(); frame != state.frames.rend(); ++frame) {
    if (is_target_of_return(*frame)) break;
    if (const auto* handler = std::get_if<Handler>(&*frame)) return handler;
  }
  return nullptr;
}

void return_from_function(Process& process) {
  State& state = process.state;
  while (!state.frames.empty()) {
    const Frame& top = state.frames.back();
    if (process.is_interactive() && state.frames.size() == 1) break;
    const bool is_target = is_target_of_return(top);
    pop_frame(process);
    if (is_target) return;
  }
  state.at = {};
}

void exit_shell(Process& process, int status) {
  State& state = process.state;
  while (!state.frames.empty()) {
    // The EXIT trap sees the variables as they were, but not the redirections.
    if (auto* call = std::get_if<FunctionCall>(&state.frames.back())) call->hidden.clear();
    pop_frame(process);
  }
  state.at = {};
  state.status = status;
  drop_command(process);
}

void stop_executing(Process& process) {
  State& state = process.state;
  state.status = 0;
  if (state.is_subshell || state.is_exiting) return exit_shell(process, 0);
  while (state.frames.size() > 1) pop_frame(process);
  state.options.set(Option::noexec, true);  // Leaving a function that said `local -` has cleared it.
  state.at = {};
}

void abandon_command(Process& process, int status, bool to_prompt) {
  State& state = process.state;
  std::size_t guard = to_prompt ? 0 : state.frames.size();
  for (; guard > 0; --guard) {
    const auto* input = std::get_if<Input>(&state.frames[guard - 1]);
    if (input != nullptr && input->guarded) break;
  }
  // Beneath the EXIT trap there is no prompt to go back to.
  const bool prompts = process.is_interactive() && !state.frames.empty() &&
                       std::holds_alternative<Input>(state.frames.front());
  if (guard == 0 && !prompts) return exit_shell(process, status);
  while (state.frames.size() > (guard > 0 ? guard - 1 : 1)) pop_frame(process);
  if (guard == 0) {
    state.at = {};
    state.tested = false;
    forget_typed_text(top_frame<Input>(state));
  }
  state.status = status;
  drop_command(process);
}

Flow resume_frame(Process& process) {
  State& state = process.state;
  if (state.frames.empty()) {
    if (start_exit_trap(process)) return Flow::again;
    if (process.services.streams.holds_up_exit(process.self)) return Flow::blocked;
    process.self.exit(Status::exited(state.status));
    process.has_ended = true;
    return Flow::blocked;
  }
  Frame& top = state.frames.back();
  if (std::holds_alternative<Input>(top)) return read_command(process);
  if (std::holds_alternative<Handler>(top)) {
    finish_trap(process);
  } else {
    pop_frame(process);
  }
  return Flow::again;
}

}  // namespace vproc::shell

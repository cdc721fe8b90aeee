#include "shell/run/traps.h"

#include <algorithm>

#include "shell/run/control.h"

namespace vproc::shell {
namespace {

constexpr std::array guarded_signals{SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGTTIN, SIGTTOU};

// Caught rather than ignored, so that exec resets them. But the shell must ignore SIGTTOU to take the
// terminal back.
Disposition without_trap(const Process& process, int signal) {
  if (!process.is_interactive() || std::ranges::count(guarded_signals, signal) == 0)
    return Disposition::default_action;
  return signal == SIGTTOU ? Disposition::ignored : Disposition::caught;
}

bool is_ignored_on_entry(const State& state, int signal) {
  return signal != 0 && (state.settings->ignored_on_entry & bit_of(signal)) != 0;
}

const Trap* find_trap(const State& state, int signal) {
  const auto trap = std::ranges::find(state.traps, signal, &Trap::signal);
  return trap != state.traps.end() && !trap->inherited ? &*trap : nullptr;
}

void count_traps_left(Process& process) {
  constexpr std::size_t latecomers = 16;
  if (!process.state.traps_left)
    process.state.traps_left = static_cast<std::uint32_t>(process.self.pending_count() + latecomers);
}

void enter(Process& process, const Trap& trap) {
  State& state = process.state;
  Handler handler{
      {std::exchange(state.at, {}), std::exchange(state.tested, false)}, trap.signal, state.status};
  const bool in_scope = !state.frames.empty() && std::holds_alternative<Scope>(state.frames.back()) &&
                        std::get<Scope>(state.frames.back()).of_simple_command;
  const bool interrupts = in_scope || !process.scratch().is_idle();
  process.forget_answers();
  if (interrupts) handler.interrupted = std::exchange(state.scratch, std::make_unique<Scratch>());
  // These two frames may exceed the limit on depth, but few traps nest.
  state.frames.emplace_back(std::move(handler));
  if (interrupts) swap_scope_beneath_handler(state);
  state.frames.emplace_back(
      Input{.kind = Input::Kind::eval, .file = state.settings->name, .text = trap.action, .line = trap.line});
}

}  // namespace

void set_trap(Process& process, int signal, std::optional<Text> action) {
  State& state = process.state;
  if (is_ignored_on_entry(state, signal) && !process.is_interactive()) return;
  if (is_ignored_on_entry(state, signal)) unshare(state.settings).ignored_on_entry &= ~bit_of(signal);
  std::erase_if(state.traps, [&](const Trap& trap) { return trap.signal == signal; });
  Disposition disposition = without_trap(process, signal);
  if (action) {
    // To ignore SIGCHLD would be to lose our children's statuses.
    if (!action->empty() || signal != SIGCHLD)
      disposition = action->empty() ? Disposition::ignored : Disposition::caught;
    const auto place = std::ranges::lower_bound(state.traps, signal, {}, &Trap::signal);
    state.traps.insert(place, {std::move(*action), process.line(), static_cast<std::uint8_t>(signal)});
  }
  if (signal != 0) process.self.set_disposition(signal, disposition);
  if (process.self.pending() != 0) process.yield();
}

void guard_interactive_shell(Process& process) {
  for (const int signal : guarded_signals)
    process.self.set_disposition(signal, without_trap(process, signal));
}

std::vector<Trap> traps_for_subshell(const State& parent, bool for_listing) {
  std::vector<Trap> traps;
  for (const Trap& trap : parent.traps) {
    if (trap.action.empty() || for_listing) traps.emplace_back(trap).inherited = !trap.action.empty();
  }
  return traps;
}

void reset_dispositions(const Process& parent, Vproc& child) {
  const auto reset = [&](int signal) {
    const Trap* trap = find_trap(parent.state, signal);
    if (signal == 0 || (trap != nullptr && trap->action.empty())) return;
    const bool is_for_job_control =
        parent.has(Option::monitor) && default_action(signal) == DefaultAction::stop;
    const bool stays_ignored = is_ignored_on_entry(parent.state, signal) && !is_for_job_control;
    child.set_disposition(signal, stays_ignored ? Disposition::ignored : Disposition::default_action);
  };
  for (const Trap& trap : parent.state.traps) reset(trap.signal);
  if (parent.is_interactive()) std::ranges::for_each(guarded_signals, reset);
}

bool has_trap_actions(const State& state) {
  return std::ranges::any_of(state.traps, [](const Trap& trap) { return !trap.action.empty(); });
}

void start_trap(Process& process) {
  State& state = process.state;
  int signal = std::exchange(state.due_signal, 0);
  if (signal == 0) signal = process.self.take_signal().value_or(SignalInfo{}).signal;
  if (signal == 0) return;
  if (state.is_exiting) count_traps_left(process);
  if (state.traps_left > 0U) --*state.traps_left;
  if (!process.self.has_signal()) state.traps_left.reset();
  if (const Trap* trap = find_trap(state, signal)) {
    state.in_handler = true;
    enter(process, *trap);
  } else if (signal == SIGINT && process.is_interactive()) {
    abandon_command(process, 128 + SIGINT, true);
    process.write(2, "\n");
  }
}

void give_way_to_traps(Process& process, SignalMask signals) {
  constexpr std::ptrdiff_t most_nested = 64;
  const State& state = process.state;
  const auto is_due = [&](const Trap& trap) {
    return trap.signal != 0 && !trap.inherited && !trap.action.empty() &&
           default_action(trap.signal) == DefaultAction::terminate &&
           (process.self.pending() & signals & bit_of(trap.signal)) != 0;
  };
  if (!process.self.has_signal() || std::ranges::none_of(state.traps, is_due) ||
      std::ranges::count_if(state.frames, is_signals_trap) >= most_nested)
    return;
  count_traps_left(process);
  if (state.traps_left != 0U) throw Interrupted{};
}

bool is_done_with_traps(const State& state) { return state.is_exiting && state.traps_left == 0U; }

void allow_more_traps(State& state, std::optional<std::uint32_t> count) {
  if (!state.is_exiting || state.frames.empty() || std::ranges::any_of(state.frames, is_signals_trap)) return;
  if (count && !is_done_with_traps(state)) return;
  state.traps_left = count;
  state.in_handler = false;
}

bool is_signals_trap(const Frame& frame) {
  const auto* handler = std::get_if<Handler>(&frame);
  return handler != nullptr && handler->signal != 0;
}

SignalMask signals_in_traps(const State& state) {
  SignalMask signals = 0;
  for (const Frame& frame : state.frames) {
    if (is_signals_trap(frame)) signals |= bit_of(std::get<Handler>(frame).signal);
  }
  return signals;
}

bool start_exit_trap(Process& process) {
  State& state = process.state;
  const Trap* trap = find_trap(state, 0);
  if (trap == nullptr || state.is_exiting) return false;
  state.is_exiting = true;
  state.in_handler |= is_done_with_traps(state);
  enter(process, *trap);
  return true;
}

void finish_trap(Process& process) {
  State& state = process.state;
  auto& handler = top_frame<Handler>(state);
  state.status = handler.status;
  if (handler.interrupted != nullptr) std::swap(state.scratch, handler.interrupted);
  pop_frame(process);
  if (process.self.pending() != 0) process.yield();  // A fatal signal may have queued behind us.
}

void swap_scope_beneath_handler(State& state) {
  auto* scope =
      state.frames.size() > 1 ? std::get_if<Scope>(&state.frames[state.frames.size() - 2]) : nullptr;
  if (scope == nullptr || !scope->of_simple_command) return;
  for (auto& [descriptor, stream] : scope->descriptors) {
    state.descriptors.set(descriptor, std::exchange(stream, state.descriptors.get(descriptor)));
  }
  for (Variable& variable : scope->variables) {
    // This is part of unwinding after an error, so it must not meet the limit on variables, as `modify`
    // might.
    Variable current = state.variables.copy_of(Name(variable.name));
    state.variables.put(std::exchange(variable, std::move(current)));
  }
}

}  // namespace vproc::shell

#include "shell/run/interpreter.h"

#include "shell/pattern.h"
#include "shell/run/commands.h"
#include "shell/run/control.h"
#include "shell/run/expand.h"
#include "shell/run/jobs.h"
#include "shell/run/start.h"
#include "shell/run/traps.h"
#include "shell/run/unconfirmed.h"

namespace vproc::shell {
namespace {

constexpr std::size_t max_prompt = 1 << 16;

Flow jump(Process& process, std::uint32_t target) {
  process.state.at.next = target;
  return Flow::again;
}

Flow jump_if(bool condition, Process& process, const Instruction& instruction) {
  return condition ? jump(process, instruction.b) : Flow::next;
}

[[noreturn]] void fail_unset(Process& process, const Parameter& parameter, bool colon) {
  const Text message = process.pop_word();
  const std::string_view otherwise = colon ? "parameter not set or null" : "parameter not set";
  raise_error("{}: {}", parameter.name.text.view(), message.empty() ? otherwise : message.view());
}

Flow check(Process& process, const Instruction& instruction) {
  State& state = process.state;
  process.scratch().substitution_status = 0;
  // The agent holds the folder open for only a second more. A question in flight must have its answer.
  if (!process.has_signal() || process.scratch().io) process.glance_at_folder();
  if (process.has_signal()) {
    start_trap(process);
    return Flow::again;
  }
  if (state.status == 0 || !process.has(Option::errexit) || state.tested ||
      instruction.has(Instruction::tested)) {
    allow_more_traps(state, 1);
    return Flow::next;
  }
  give_way_to_traps(process, ~signals_in_traps(state));
  exit_shell(process, state.status);
  return Flow::again;
}

void define(Process& process, Function function) {
  constexpr std::size_t max_functions = 100'000;  // So that one step can copy them all.
  State& state = process.state;
  if (state.functions->table().size() >= max_functions) {
    raise_error("Out of space: a shell may have {} functions", max_functions);
  }
  unshare(state.functions).define(std::move(function));
  state.status = 0;
}

void open_loop(Process& process, const Instruction& instruction) {
  Scratch& scratch = process.scratch();
  Loop loop{.on_continue = instruction.a, .on_break = instruction.b};
  if (!scratch.words.empty()) loop.items = std::exchange(scratch.words, {});
  scratch.substitution_status = 0;
  push_frame(process, std::move(loop));
}

bool next_item(Process& process, const Parameter& variable) {
  auto& loop = top_frame<Loop>(process.state);
  if (loop.next_item >= loop.items.size()) return false;
  process.assign(variable.name, std::move(loop.items[loop.next_item++]));
  return true;
}

// Every round of a loop passes here, even one that `continue` has taken past every check.
Flow repeat(Process& process, const Instruction& instruction) {
  if (process.has_signal()) {
    start_trap(process);
    return Flow::again;
  }
  top_frame<Loop>(process.state).status = process.state.status;
  return jump(process, instruction.b);
}

void drop_subject(Process& process) {
  process.pop_word();
  process.scratch().substitution_status = 0;
}

bool subject_matches(Process& process) {
  const Text pattern = process.pop_word();
  require_intact(!process.scratch().words.empty());
  const Text& subject = process.scratch().words.back();
  if (!matches(pattern, subject, process.effort)) return false;
  drop_subject(process);
  return true;
}

// An instruction that moves to other code says `again`, and may not touch `code` or `i` afterwards.
Flow execute(Process& process, const Code& code, const Instruction& i) {
  State& state = process.state;
  const bool quoted = i.has(Instruction::quoted), colon = i.has(Instruction::colon);
  switch (i.op) {
    case Op::push_constant: process.scratch().words.push_back(code.constants[i.a]); break;
    case Op::push_parameter:
      process.scratch().words.push_back(value_of(process, code.parameters[i.a]));
      break;
    case Op::open_word: open_word(process, static_cast<WordMode>(i.a)); break;
    case Op::close_word: close_word(process); break;
    case Op::close_fields: return close_fields(process);
    case Op::add_constant: add_constant(process, code.constants[i.a], i); break;
    case Op::add_tilde: add_tilde(process, code.constants[i.a]); break;
    case Op::add_parameter: return add_parameter(process, code.parameters[i.a], quoted);
    case Op::add_length:
      add_expansion(process, Text::of(std::ssize(value_of(process, code.parameters[i.a]))), quoted);
      break;
    case Op::add_trimmed: return add_trimmed(process, code.parameters[i.a], i);
    case Op::add_formula: return jump_if(add_formula(process, code.formulas[i.a], quoted), process, i);
    case Op::add_arithmetic: add_arithmetic(process, quoted); break;
    case Op::add_output: return add_output(process, quoted);
    case Op::jump_if_set: return jump_if(is_set(process, code.parameters[i.a], colon), process, i);
    case Op::jump_if_unset: return jump_if(!is_set(process, code.parameters[i.a], colon), process, i);
    case Op::fail_unset: fail_unset(process, code.parameters[i.a], colon);
    case Op::fail_malformed: raise_error("Bad substitution");

    case Op::assign:
    case Op::assign_scoped:
    case Op::append: assign(process, code.parameters[i.a], i); break;
    case Op::redirect: return jump_if(!try_redirect(process, i), process, i);
    case Op::open_scope: push_frame(process, Scope{i.has(Instruction::scoped)}); break;
    case Op::close_scope:
      top_frame<Scope>(state);
      pop_frame(process);
      break;
    case Op::keep_scope:
      top_frame<Scope>(state);
      state.frames.pop_back();
      break;
    case Op::call: return call_command(process, i);

    case Op::check: return check(process, i);
    case Op::end: state.at = {}; return Flow::again;
    case Op::fork:
      if (fork_site(process, code.forks[i.a], i.has(Instruction::tested)) != Flow::next) return Flow::again;
      return jump(process, i.b);
    case Op::define: define(process, {state.at.code, i.a}); return jump(process, i.b);
    case Op::set_status: state.status = 0; break;
    case Op::negate: state.status = state.status == 0 ? 1 : 0; break;
    case Op::jump: return jump(process, i.b);
    case Op::jump_if_success: return jump_if(state.status == 0, process, i);
    case Op::jump_if_failure: return jump_if(state.status != 0, process, i);
    case Op::jump_if_match: return jump_if(subject_matches(process), process, i);
    case Op::drop: drop_subject(process); break;
    case Op::open_loop: open_loop(process, i); break;
    case Op::next_item: return jump_if(!next_item(process, code.parameters[i.a]), process, i);
    case Op::repeat: return repeat(process, i);
    case Op::close_loop:
      state.status = top_frame<Loop>(state).status;
      pop_frame(process);
      break;
  }
  return Flow::next;
}

Flow run_instruction(Process& process) {
  Position& at = process.state.at;
  require_intact(at.next < at.code->instructions.size());
  const Flow flow = execute(process, *at.code, at.code->instructions[at.next]);
  if (flow == Flow::next) ++at.next;
  return flow;
}

Flow apply_effect(Process& process) {
  process.services.room.close_way_back(process.self);
  std::vector<Effect>& effects = process.scratch().effects;
  const std::optional<IoResult> result = process.services.streams.poll(effects.front().io, process.self);
  if (!result) return Flow::blocked;
  const Text builtin = effects.front().builtin;
  effects.erase(effects.begin());
  const bool has_run_ahead = process.state.ahead && process.state.ahead->has_asked;
  if (has_run_ahead) process.state.ahead.reset();
  if (result->unconfirmed && !builtin.empty() && process.state.status == 0)
    process.state.status = unconfirmed_success(*result->unconfirmed);
  if (result->error == 0) return Flow::again;
  process.yield();
  if (builtin.empty()) return Flow::again;
  process.state.status = 1;
  Progress& progress = process.scratch().progress;
  if (progress.begun) progress.status = 1;  // The builtin has more to write, and sets $? when it ends.
  if (has_run_ahead) effects.clear();
  process.complain(fmt::format("{}: write error: {}", builtin.view(), describe_errno(result->error)));
  if (has_run_ahead) exit_shell(process, 1);
  return Flow::again;
}

Flow step(Process& process) {
  const State& state = process.state;
  if (state.ahead || is_unconfirmed(state.status)) confirm_if_needed(process);
  if (!process.scratch().effects.empty()) return apply_effect(process);
  if (state.foreground != nullptr) {
    // A new count for each command would let the queue of a fast sender grow by a factor each time.
    constexpr std::uint32_t traps_after_command = 16;
    allow_more_traps(process.state, traps_after_command);
    return await_foreground(process);
  }
  if (state.at.code != nullptr) return run_instruction(process);
  return state.started ? resume_frame(process) : start_shell(process);
}

bool must_await_signal(const Process& process) {
  const auto& is_signal_coming = process.services.options.is_signal_coming;
  const Position& at = process.state.at;
  if (!is_signal_coming || at.code == nullptr || at.next >= at.code->instructions.size()) return false;
  const Op next = at.code->instructions[at.next].op;
  return (next == Op::call || next == Op::redirect || next == Op::fork) &&
         is_signal_coming(process.self.pid());
}

}  // namespace

Flow interpret(Process& process) {
  // Fuel is only an estimate, and the clock has the last word. Reading it costs as much as a step.
  constexpr std::uint32_t steps_between_looks = 32;
  for (std::uint32_t steps = 1;; ++steps) {
    if (must_await_signal(process)) return Flow::again;
    bool is_blocked = false;
    try {
      is_blocked = step(process) == Flow::blocked;
      if (!is_blocked && !process.scratch().answers.empty()) process.forget_answers();
    } catch (const Suspended&) {
      is_blocked = true;
    } catch (const Interrupted&) {
      process.forget_answers();
      start_trap(process);
    } catch (const ShellError& error) {
      if (process.services.room.put_back(process.self, error.cause)) {
        process.has_ended = true;
        return Flow::blocked;
      }
      fail_command(process, error);
    }
    process.fuel -= 1 + static_cast<std::int64_t>(process.effort.take());
    if (is_blocked) return Flow::blocked;
    if (process.fuel <= 0 || (steps % steps_between_looks == 0 && process.self.is_slice_over()))
      return Flow::again;
  }
}

void fail_command(Process& process, const ShellError& error) {
  process.complain(error.message);
  process.state.started = true;
  process.state.foreground = nullptr;
  process.fuel -= 100;
  abandon_command(process, error.status);
}

std::string expand_prompt(Process& process, const Name& variable) {
  std::string text(process.value_of(variable).substr(0, max_prompt));
  if (text.find_first_of("$\\") == std::string::npos) return text;
  State& state = process.state;
  const std::uint32_t line = process.line();
  Position resume = std::exchange(state.at, {});
  std::unique_ptr<Scratch> set_aside = std::exchange(state.scratch, std::make_unique<Scratch>());
  try {
    process.effort.add(4 * text.size());
    const auto code = std::make_shared<Code>(*compile_prompt(text));
    for (Instruction& instruction : code->instructions) instruction.line = line;  // For $LINENO.
    for (state.at = {code}; state.at.code != nullptr;) {
      // What would have ended a slice counts against this one step.
      const std::int64_t fuel = process.fuel;
      run_instruction(process);
      process.effort.add(1 + static_cast<std::size_t>(fuel - process.fuel));
    }
    text = process.pop_word().view();
  } catch (const SyntaxError&) {  // A bad prompt is shown as it is.
  } catch (const ShellError&) {
  }
  state.at = std::move(resume);
  state.scratch = std::move(set_aside);
  return text;
}

// A prompt is expanded as a here-document is.
std::optional<std::string> script_for_prompt(Process& process, const Name& variable, std::string_view rest) {
  constexpr std::string_view script = R"sh({{
  \unset -f command
  vsh_text= vsh_gap=
  while IFS= \command read -r vsh_line; do vsh_text=$vsh_text$vsh_gap$vsh_line vsh_gap='
'; done
  \command printf %s%s "$vsh_text" {0}
}} <<END_{2}
{1}
END_{2}
)sh";
  std::string text(process.value_of(variable).substr(0, max_prompt));
  if (text.find("$(") == text.npos && text.find('`') == text.npos) return std::nullopt;
  process.effort.add(4 * text.size());
  try {
    if (!compile_prompt(text)->omits_substitution) return std::nullopt;
  } catch (const SyntaxError&) {
    return std::nullopt;
  }
  if ((text.size() - 1 - text.find_last_not_of('\\')) % 2 != 0) text += '\\';  // It must not join two lines.
  process.effort.add_scan(rest.size());
  return fmt::format(script, quote(rest), text, std::hash<std::string>{}(text));
}

}  // namespace vproc::shell

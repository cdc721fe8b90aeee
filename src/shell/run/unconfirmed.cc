#include "shell/run/unconfirmed.h"

#include <algorithm>

#include "shell/builtins/builtin.h"
#include "shell/run/traps.h"
#include "shell/syntax/ast.h"

namespace vproc::shell {
namespace {

constexpr int most_rounds_ahead = 1 << 14;  // Of loops, so that an endless one still learns of a refusal.

const Instruction* next_instruction(const State& state) {
  if (state.at.code == nullptr) return nullptr;
  require_intact(state.at.next < state.at.code->instructions.size());
  return &state.at.code->instructions[state.at.next];
}

// Whether what the shell does next depends on $?.
bool reads_status(const Process& process) {
  const State& state = process.state;
  const Instruction* next = next_instruction(state);
  if (next == nullptr) return state.frames.empty();
  const Code& code = *state.at.code;
  const auto is_status = [](const Parameter& parameter) { return parameter.kind == Parameter::Kind::status; };
  switch (next->op) {
    case Op::push_parameter:
    case Op::add_parameter:
    case Op::add_trimmed: return is_status(code.parameters[next->a]);
    case Op::add_formula: return std::ranges::any_of(code.formulas[next->a].holes, is_status);
    case Op::check: return process.has(Option::errexit);
    case Op::negate:
    case Op::jump_if_success:
    case Op::jump_if_failure: return true;
    default: return false;
  }
}

bool is_command_private(const Process& process) {
  const std::vector<Text>& words = process.scratch().words;
  if (words.empty()) return true;
  if (const Builtin* builtin = find_builtin(words.front()))
    return builtin->reach == Builtin::Reach::own_shell;
  return process.state.functions->find(words.front()) != nullptr;
}

bool is_step_private(const Process& process, RunAhead& ahead) {
  const State& state = process.state;
  const std::vector<Effect>& effects = process.scratch().effects;
  if (!effects.empty()) return Streams::channel_of(effects.front().io.stream()) == ahead.written;
  const Instruction* next = next_instruction(state);
  if (next == nullptr)
    return !state.frames.empty() && std::holds_alternative<FunctionCall>(state.frames.back());
  switch (next->op) {
    case Op::fork: return false;
    case Op::call: return is_command_private(process);
    case Op::redirect:
      return (next->flags & Instruction::kind_mask) == static_cast<int>(ast::Redirection::Kind::duplicate);
    case Op::repeat: return ++ahead.rounds < most_rounds_ahead;
    default: return true;
  }
}

void ask_client(Process& process, Channel written) {
  std::vector<Effect>& effects = process.scratch().effects;
  effects.insert(effects.begin(), {process.services.streams.confirm_output(written), Text("output")});
}

}  // namespace

bool may_run_ahead(const Process& process) {
  return !has_trap_actions(process.state) && !process.is_interactive();
}

void confirm_if_needed(Process& process) {
  State& state = process.state;
  if (state.ahead && !state.ahead->has_asked && !is_step_private(process, *state.ahead)) {
    state.ahead->has_asked = true;
    ask_client(process, state.ahead->written);
  }
  if (!process.scratch().effects.empty() || state.foreground != nullptr) return;
  if (!is_unconfirmed(state.status) || !reads_status(process)) return;
  const Channel written = channel_to_confirm(std::exchange(state.status, 0));
  const Instruction* next = next_instruction(state);
  const bool ends_shell =
      next != nullptr && next->op == Op::check && !state.tested && !next->has(Instruction::tested);
  if (!ends_shell || !may_run_ahead(process)) return ask_client(process, written);
  if (!state.ahead) state.ahead = RunAhead{written};
}

}  // namespace vproc::shell

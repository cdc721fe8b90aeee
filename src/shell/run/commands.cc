#include "shell/run/commands.h"

#include <algorithm>

#include "room/room.h"
#include "shell/builtins/builtin.h"
#include "shell/run/control.h"
#include "shell/run/expand.h"
#include "shell/run/jobs.h"
#include "shell/run/local_things.h"
#include "shell/run/programs.h"
#include "shell/run/redirect.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

// `set -x` writes to standard error as it was before the command's own redirections.
void trace(Process& process, std::string_view text) {
  const State& state = process.state;
  Stream stream = state.descriptors.get(2);
  const auto* scope = state.frames.empty() ? nullptr : std::get_if<Scope>(&state.frames.back());
  if (scope != nullptr && scope->of_simple_command) {
    const auto replaced = std::ranges::find(scope->descriptors, 2, &Scope::Replaced::descriptor);
    if (replaced != scope->descriptors.end()) stream = replaced->stream;
  }
  process.burn(text.size());
  show_prompt(process, names::ps4, fmt::format("{}\n", text), stream);
}

// Assignments before a special builtin, or before no command, stay.
void keep_assignments(Process& process, bool exported) {
  for (const Variable& before : std::exchange(top_frame<Scope>(process.state).variables, {})) {
    process.state.variables.modify(Name(before.name)).exported = before.exported || exported;
  }
}

// Where the command's name is, once any `command` that only passes it on has been skipped.
struct Prefix {
  std::size_t length = 0;
  bool default_path = false;
};

Prefix skip_command_prefix(std::span<const Text> words) {
  Prefix prefix;
  while (words[prefix.length] == "command") {
    Prefix longer{prefix.length + 1, prefix.default_path};
    for (; longer.length < words.size() && words[longer.length] == "-p"; ++longer.length)
      longer.default_path = true;
    const bool has_options = longer.length < words.size() && words[longer.length].view().starts_with('-');
    if (has_options && words[longer.length++] != "--") break;
    if (longer.length >= words.size()) break;
    prefix = longer;
  }
  return prefix;
}

Flow run_external(Process& process, const Instruction& instruction, const Prefix& prefix) {
  const std::string_view path = prefix.default_path ? default_path : process.value_of(names::path);
  try {
    if (instruction.has(Instruction::last) && !has_trap_actions(process.state)) {
      return exec_program(process, prefix.length, path);
    }
    return run_program(process, prefix.length, path);
  } catch (const ShellError& error) {
    if (error.is_fatal || error.status == ShellError{}.status) throw;
    process.complain(error.message);
    process.state.status = error.status;
    return Flow::next;
  }
}

void clear_command(Process& process) {
  process.scratch().words.clear();
  process.scratch().progress = {};
  process.scratch().substitution_status = 0;
}

Flow dispatch(Process& process, const Instruction instruction) {
  const std::vector<Text>& words = process.scratch().words;
  const Builtin* builtin = find_builtin(words.front());
  const bool may_be_function = builtin == nullptr || !builtin->is_special;
  if (const Function* function = may_be_function ? process.state.functions->find(words.front()) : nullptr) {
    call_function(process, *function, instruction.has(Instruction::tested));
    clear_command(process);
    return Flow::again;
  }
  const Prefix prefix = skip_command_prefix(words);
  process.effort.add(prefix.length);
  if (prefix.length > 0) builtin = find_builtin(words[prefix.length]);
  if (builtin == nullptr) return run_external(process, instruction, prefix);

  if (builtin->reach == Builtin::Reach::anything) process.services.room.close_way_back(process.self);
  const bool is_special = builtin->is_special && prefix.length == 0;
  if (is_special && instruction.has(Instruction::scoped)) {
    keep_assignments(process,
                     process.has(Option::allexport) || (builtin->name == "exec" && words.size() > 1));
  }
  const Outcome outcome = run_builtin(process, *builtin, prefix.length, is_special, instruction);
  if (outcome.kind == Outcome::Kind::jumped) clear_command(process);
  return outcome.flow();
}

}  // namespace

void assign(Process& process, const Parameter& target, const Instruction& instruction) {
  const Name& name = target.name;
  if (!is_name(name.text)) raise_error("{}: bad variable name", name.text.view());
  require_intact(!process.scratch().words.empty());
  Text value = process.scratch().words.back();  // It stays there, since the trace may start us over.
  if (instruction.op == Op::append) {
    Text whole = value_of(process, target);
    process.check_size(whole.size() + value.size());
    const char* before = whole.view().data();
    whole.append(value);
    process.burn(whole.view().data() == before ? value.size() : whole.size());
    value = std::move(whole);
  }
  if (process.has(Option::xtrace) && instruction.has(Instruction::traced)) {
    trace(process, fmt::format("{}={}", name.text.view(), value.view()));
  }
  process.pop_word();
  if (instruction.op != Op::assign_scoped) return void(process.assign(name, std::move(value)));
  std::vector<Variable>& replaced = top_frame<Scope>(process.state).variables;
  process.effort.add(replaced.size() / 8);
  if (std::ranges::none_of(replaced, [&](const Variable& each) { return each.name == name.text.view(); })) {
    replaced.push_back(process.state.variables.copy_of(name));
  }
  process.assign(name, std::move(value)).exported = true;
}

bool try_redirect(Process& process, const Instruction& instruction) {
  // Outside any function or `eval`, a need's only redirections are those of its --log, which can be made
  // again.
  const auto is_scope = [](const Frame& frame) { return std::holds_alternative<Scope>(frame); };
  if (!std::ranges::all_of(process.state.frames, is_scope))
    process.services.room.close_way_back(process.self);
  try {
    const auto kind = static_cast<ast::Redirection::Kind>(instruction.flags & Instruction::kind_mask);
    redirect(process, static_cast<int>(instruction.a), kind);
    if (!instruction.has(Instruction::scoped)) process.scratch().substitution_status = 0;
    return true;
  } catch (const ShellError& error) {
    const std::vector<Text>& words = process.scratch().words;
    const Builtin* builtin = words.size() > 1 ? find_builtin(words.front()) : nullptr;
    if (error.is_fatal || (builtin != nullptr && builtin->is_special)) throw;
    process.complain(error.message);
    process.state.status = error.status;
    clear_command(process);
    return false;
  }
}

Flow call_command(Process& process, const Instruction& instruction) {
  if (process.state.awaits_placement) await_placement(process);
  Scratch& scratch = process.scratch();
  if (scratch.words.empty()) {
    if (instruction.has(Instruction::scoped)) keep_assignments(process, process.has(Option::allexport));
    process.state.status = scratch.substitution_status;
    return Flow::next;
  }
  if (!scratch.progress.begun) {
    // Words may share their text, but a command is free to copy each.
    std::size_t bytes = 0;
    for (const Text& word : scratch.words) bytes += word.size();
    process.check_size(bytes);
    process.burn(bytes + scratch.words.size() * sizeof(Text));
    if (process.has(Option::xtrace)) trace(process, join(scratch.words));
    scratch.progress.begun = true;
    if (process.has(Option::xtrace)) return Flow::again;
  }
  const Flow flow = dispatch(process, instruction);
  if (flow == Flow::next) clear_command(process);
  return flow;
}

}  // namespace vproc::shell

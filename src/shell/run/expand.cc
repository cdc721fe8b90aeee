#include "shell/run/expand.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <bitset>

#include "shell/pattern.h"
#include "shell/run/glob.h"

namespace vproc::shell {
namespace {

WordMode mode_of(const OpenWords& open) {
  require_intact(!open.marks.empty());
  return open.marks.back().mode;
}

void end_field(Process& process) {
  Scratch& scratch = process.scratch();
  OpenWords& open = scratch.open;
  const bool globs = has_wildcard(open.pattern) && !process.has(Option::noglob);
  if (globs || !scratch.globbing.fields.empty()) {
    scratch.globbing.fields.push_back({Text(open.text), globs ? open.pattern : ""});
  } else {
    scratch.words.emplace_back(open.text);
  }
  open.text.clear();
  open.pattern.clear();
  open.in_field = open.after_blank = false;
  --process.fuel;
}

// With no field splitting.
void add_whole(Process& process, std::string_view text, bool quoted) {
  OpenWords& open = process.scratch().open;
  const WordMode mode = mode_of(open);
  process.check_size(open.text.size() + text.size());
  process.burn_within_reason(text.size());
  if (mode == WordMode::pattern && quoted) return append_escaped(open.text, text);
  open.text += text;
  if (mode != WordMode::fields || (text.empty() && !quoted)) return;
  open.in_field = true;
  if (quoted) {
    append_escaped(open.pattern, text);
  } else {
    open.pattern += text;
  }
}

void add_split(Process& process, std::string_view text) {
  OpenWords& open = process.scratch().open;
  std::bitset<256> separators;
  for (const char c : process.value_of(names::ifs, default_ifs))
    separators[static_cast<std::uint8_t>(c)] = true;
  std::size_t start = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (!separators[static_cast<std::uint8_t>(text[at])]) continue;
    add_whole(process, text.substr(start, at - start), false);
    start = at + 1;
    if (!is_ifs_blank(text[at])) {
      if (open.in_field || !open.after_blank) end_field(process);
      open.after_blank = false;
    } else if (open.in_field) {
      end_field(process);
      open.after_blank = true;
    }
    process.check_size(process.scratch().words.size() * sizeof(Text) +
                       process.scratch().globbing.fields.size() * sizeof(Globbing::Field));
  }
  add_whole(process, text.substr(start), false);
}

// Adds $@ or $*, with each argument passed through `transform`.
template <class Transform>
void add_list(Process& process, const Parameter& parameter, bool quoted, Transform transform) {
  OpenWords& open = process.scratch().open;
  const bool joined =
      mode_of(open) != WordMode::fields || (quoted && parameter.kind == Parameter::Kind::joined);
  const std::string_view separator = process.value_of(names::ifs, default_ifs).substr(0, 1);
  if (joined) add_whole(process, "", quoted);
  const std::span<const Text> arguments = process.state.arguments.list();
  for (const Text& argument : arguments) {
    if (&argument != arguments.data()) {
      if (joined) add_whole(process, separator, quoted);
      if (!joined && open.in_field) end_field(process);
      if (!joined) open.after_blank = false;
    }
    add_expansion(process, transform(argument.view()), quoted);
  }
}

class ShellOperands final : public Formula::Operands {
 public:
  explicit ShellOperands(Process& process) : process_(process) {}

  std::int64_t load(const Parameter& variable) override {
    const Text text = value_of(process_, variable);
    const std::optional<std::int64_t> value = parse_integer(text);
    if (!value && !std::ranges::all_of(text.view(), is_ifs_blank))
      raise_error("Illegal number: {}", text.view());
    return value.value_or(0);
  }
  void store(const Parameter& variable, std::int64_t value) override {
    process_.assign(variable.name, Text::of(value));
  }

 private:
  Process& process_;
};

}  // namespace

std::optional<Text> look_up(Process& process, const Parameter& parameter) {
  using Kind = Parameter::Kind;
  const State& state = process.state;
  if (parameter.kind == Kind::variable) {
    const Text* value = state.variables.value(parameter.name);
    return value != nullptr ? std::optional(*value) : std::nullopt;
  }
  const std::span<const Text> arguments = state.arguments.list();
  switch (parameter.kind) {
    case Kind::positional:
      if (parameter.position > arguments.size()) return std::nullopt;
      return parameter.position == 0 ? state.settings->name : arguments[parameter.position - 1];
    case Kind::count: return Text::of(std::ssize(arguments));
    case Kind::status: return Text::of(state.status);
    case Kind::options: return Text(state.options.letters());
    case Kind::shell_pid: return Text::of(state.settings->shell_pid);
    case Kind::last_background:
      return state.last_background != 0 ? std::optional(Text::of(state.last_background)) : std::nullopt;
    case Kind::line: return Text::of(process.line());
    case Kind::own_pid: return Text::of(process.self.pid().number);
    default:
      open_word(process, WordMode::string);
      add_parameter(process, parameter, true);
      close_word(process);
      return process.pop_word();
  }
}

Text value_of(Process& process, const Parameter& parameter) {
  std::optional<Text> value = look_up(process, parameter);
  if (value) return std::move(*value);
  if (process.has(Option::nounset)) raise_error("{}: parameter not set", parameter.name.text.view());
  return {};
}

bool is_set(Process& process, const Parameter& parameter, bool and_not_empty) {
  const std::optional<Text> value = look_up(process, parameter);
  return value && !(and_not_empty && value->empty());
}

void open_word(Process& process, WordMode mode) {
  OpenWords& open = process.scratch().open;
  require_intact(mode != WordMode::fields || (open.marks.empty() && open.text.empty()));
  open.marks.push_back({static_cast<std::uint32_t>(open.text.size()), mode});
}

void close_word(Process& process) {
  OpenWords& open = process.scratch().open;
  require_intact(mode_of(open) != WordMode::fields && open.marks.back().start <= open.text.size());
  process.scratch().words.emplace_back(std::string_view(open.text).substr(open.marks.back().start));
  open.text.resize(open.marks.back().start);
  open.marks.pop_back();
}

Flow close_fields(Process& process) {
  OpenWords& open = process.scratch().open;
  if (open.in_field) end_field(process);
  if (!process.scratch().globbing.fields.empty()) return expand_pathnames(process), Flow::again;
  open.after_blank = false;
  open.marks.clear();
  return Flow::next;
}

void add_constant(Process& process, std::string_view text, const Instruction& instruction) {
  if (instruction.has(Instruction::splits)) return add_expansion(process, text, false);
  add_whole(process, text, instruction.has(Instruction::quoted));
}

void add_expansion(Process& process, std::string_view text, bool quoted) {
  if (quoted || mode_of(process.scratch().open) != WordMode::fields) return add_whole(process, text, quoted);
  add_split(process, text);
}

void add_parameter(Process& process, const Parameter& parameter, bool quoted) {
  if (!parameter.is_list()) return add_expansion(process, value_of(process, parameter), quoted);
  add_list(process, parameter, quoted, std::identity());
}

void add_trimmed(Process& process, const Parameter& parameter, const Instruction& instruction) {
  const Text pattern = process.pop_word();
  const auto trimmed = [&](std::string_view text) {
    process.burn_within_reason(pattern.size() + text.size() * (parameter.is_list() ? pattern.size() : 1));
    const End end = instruction.has(Instruction::suffix) ? End::back : End::front;
    return trim(text, pattern, end, instruction.has(Instruction::longest));
  };
  const bool quoted = instruction.has(Instruction::quoted);
  if (parameter.is_list()) return add_list(process, parameter, quoted, trimmed);
  add_expansion(process, trimmed(value_of(process, parameter)), quoted);
}

void add_tilde(Process& process, std::string_view prefix) {
  if (prefix == "~") {
    const std::string_view home = process.value_of(names::home, prefix);
    return add_whole(process, home, !home.empty());
  }
  const Answer& home = process.ask([&] { return Io::home_of(std::string(prefix.substr(1))); });
  add_whole(process, home.error == 0 ? home.data : prefix, true);
}

bool add_formula(Process& process, const Formula& formula, bool quoted) {
  absl::InlinedVector<std::int64_t, 8> holes;
  for (const Parameter& hole : formula.holes) {
    const std::optional<std::int64_t> value = parse_integer(value_of(process, hole));
    // As text, a numeral that is too large saturates before its sign is applied.
    if (!value || *value == std::numeric_limits<std::int64_t>::min()) return false;
    holes.push_back(*value);
  }
  ShellOperands operands(process);
  process.burn(formula.steps.size() * 8);
  const fmt::format_int digits(formula.evaluate(operands, holes));
  add_expansion(process, {digits.data(), digits.size()}, quoted);
  return true;
}

}  // namespace vproc::shell

#include "shell/run/expand.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <bitset>

#include <climits>
#include "shell/pattern.h"
#include "shell/run/glob.h"

namespace vproc::shell {
namespace {

// A step adds at most this much of a value, or this many arguments.
constexpr std::size_t piece_size = 1 << 14, piece_arguments = 1 << 10;
constexpr std::size_t max_pathname_pattern = 1 << 16;  // A longer field is taken to match no path.

WordMode mode_of(const OpenWords& open) {
  require_intact(!open.marks.empty());
  return open.marks.back().mode;
}

void end_field(Process& process) {
  Scratch& scratch = process.scratch();
  OpenWords& open = scratch.open;
  process.effort.add(1 + open.pattern.size() / 16);
  process.check_size(scratch.words.size() * sizeof(Text) +
                     scratch.globbing.fields.size() * sizeof(Globbing::Field));
  const bool globs = open.pattern.size() <= max_pathname_pattern && has_wildcard(open.pattern) &&
                     !process.has(Option::noglob);
  if (globs || !scratch.globbing.fields.empty()) {
    scratch.globbing.fields.push_back({Text(open.text), globs ? open.pattern : ""});
  } else {
    scratch.words.emplace_back(open.text);
  }
  open.text.clear();
  open.pattern.clear();
  open.in_field = open.after_blank = false;
}

// With no field splitting.
void add_whole(Process& process, std::string_view text, bool quoted) {
  OpenWords& open = process.scratch().open;
  const WordMode mode = mode_of(open);
  process.check_size(open.text.size() + text.size());
  process.effort.add_scan(text.size());
  if (mode == WordMode::pattern && quoted) return append_escaped(open.text, text);
  open.text += text;
  if (mode != WordMode::fields || (text.empty() && !quoted)) return;
  open.in_field = true;
  if (open.pattern.size() > max_pathname_pattern) return;
  text = text.substr(0, max_pathname_pattern + 1);
  if (quoted) {
    append_escaped(open.pattern, text);
  } else {
    open.pattern += text;
  }
}

void add_split(Process& process, std::string_view text) {
  OpenWords& open = process.scratch().open;
  const std::bitset<256> separators = field_separators(process);
  process.effort.add(text.size() / 4);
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
  }
  add_whole(process, text.substr(start), false);
}

// Adds the next piece of what `transform` leaves of `value`, and says whether that was the last.
template <class Transform>
bool add_piece(Process& process, std::string_view value, bool quoted, Transform transform) {
  OpenWords::Cursor& cursor = process.scratch().open.cursor;
  if (cursor.next == cursor.end) {
    const std::string_view wanted = transform(value);
    cursor.next = static_cast<std::uint32_t>(wanted.data() - value.data());
    cursor.end = cursor.next + wanted.size();
  }
  require_intact(cursor.next <= cursor.end && cursor.end <= value.size());
  const std::string_view piece =
      value.substr(cursor.next, std::min<std::size_t>(cursor.end - cursor.next, piece_size));
  add_expansion(process, piece, quoted);
  cursor.next += piece.size();
  return cursor.next == cursor.end;
}

// Adds some of $@ or $*, with each argument passed through `transform`, and says whether that was all.
template <class Transform>
bool add_list(Process& process, const Parameter& parameter, bool quoted, Transform transform) {
  OpenWords& open = process.scratch().open;
  const bool joined =
      mode_of(open) != WordMode::fields || (quoted && parameter.kind == Parameter::Kind::joined);
  const std::string_view separator = process.value_of(names::ifs, default_ifs).substr(0, 1);
  if (joined) add_whole(process, "", quoted);
  const std::span<const Text> arguments = process.state.arguments.list();
  std::uint32_t& index = open.cursor.argument;
  for (std::size_t count = 0, bytes = 0; index < arguments.size(); ++count) {
    if (count == piece_arguments || bytes > piece_size) return false;
    process.effort.add(1);
    bytes += arguments[index].size();
    if (!add_piece(process, arguments[index], quoted, transform)) return false;
    if (++index == arguments.size()) break;
    if (joined) add_whole(process, separator, quoted);
    if (!joined && open.in_field) end_field(process);
    if (!joined) open.after_blank = false;
  }
  index = 0;
  return true;
}

template <class Transform>
Flow add_transformed(Process& process, const Parameter& parameter, bool quoted, Transform transform) {
  const bool is_done = parameter.is_list()
                           ? add_list(process, parameter, quoted, transform)
                           : add_piece(process, value_of(process, parameter), quoted, transform);
  return is_done ? Flow::next : Flow::again;
}

class ShellOperands final : public Formula::Operands {
 public:
  explicit ShellOperands(Process& process) : process_(process) {}

  std::int64_t load(const Parameter& variable) override {
    const Text text = value_of(process_, variable);
    process_.effort.add_scan(text.size());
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
    case Kind::status: return Text::of(is_unconfirmed(state.status) ? 0 : state.status);  // For a prompt.
    case Kind::options: return Text(state.options.letters());
    case Kind::shell_pid: return Text::of(state.settings->shell_pid);
    case Kind::last_background:
      if (state.jobs != nullptr) {
        if (ShellJob* job = state.jobs->find(state.jobs->number_of(state.last_background)))
          job->is_named = true;
      }
      return state.last_background != 0 ? std::optional(Text::of(state.last_background)) : std::nullopt;
    case Kind::line: return Text::of(process.line());
    case Kind::own_pid: return Text::of(process.self.pid().number);
    default:
      open_word(process, WordMode::string);
      while (add_parameter(process, parameter, true) != Flow::next) continue;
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
  if (parameter.is_list()) {
    const std::span<const Text> arguments = process.state.arguments.list();
    const bool has_separator = arguments.size() > 1 && !process.value_of(names::ifs, default_ifs).empty();
    if (!and_not_empty || has_separator) return true;
    const auto first = std::ranges::find_if_not(arguments, &Text::empty);
    process.effort.add(static_cast<std::size_t>(first - arguments.begin()) / 8);
    return first != arguments.end();
  }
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
  if (!process.scratch().globbing.fields.empty()) {
    expand_pathnames(process);
    return Flow::again;
  }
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

Flow add_parameter(Process& process, const Parameter& parameter, bool quoted) {
  return add_transformed(process, parameter, quoted, std::identity());
}

Flow add_trimmed(Process& process, const Parameter& parameter, const Instruction& instruction) {
  Text text = process.pop_word();
  std::optional<Pattern> pattern;  // Only the first piece of a value needs it.
  const auto trimmed = [&](std::string_view value) {
    if (!pattern) pattern.emplace(text, process.effort);
    const End end = instruction.has(Instruction::suffix) ? End::back : End::front;
    return pattern->trim(value, end, instruction.has(Instruction::longest));
  };
  const Flow flow = add_transformed(process, parameter, instruction.has(Instruction::quoted), trimmed);
  if (flow != Flow::next) process.scratch().words.push_back(std::move(text));
  return flow;
}

Flow add_output(Process& process, bool quoted) {
  std::string& output = process.scratch().input;
  const auto without_newlines = [](std::string_view text) {
    return text.substr(0, text.find_last_not_of('\n') + 1);
  };
  if (!add_piece(process, output, quoted, without_newlines)) return Flow::again;
  output.clear();
  return Flow::next;
}

void add_arithmetic(Process& process, bool quoted) {
  const Text text = process.pop_word();
  process.effort.add(4 * text.size());
  add_formula(process, Formula::compile(text), quoted);
}

std::bitset<256> field_separators(Process& process) {
  const std::string_view ifs = process.value_of(names::ifs, default_ifs);
  process.effort.add_scan(ifs.size());
  std::bitset<256> separators;
  for (const char c : ifs) separators[static_cast<std::uint8_t>(c)] = true;
  return separators;
}

void add_tilde(Process& process, std::string_view prefix) {
  if (prefix == "~") {
    const std::string_view home = process.value_of(names::home, prefix);
    return add_whole(process, home, !home.empty());
  }
  const Answer& home = process.ask([&] { return Io::home_of(std::string(prefix.substr(1, PATH_MAX))); });
  add_whole(process, home.error == 0 ? home.data : prefix, true);
}

bool add_formula(Process& process, const Formula& formula, bool quoted) {
  absl::InlinedVector<std::int64_t, 8> holes;
  for (const Parameter& hole : formula.holes) {
    const Text text = value_of(process, hole);
    process.effort.add_scan(text.size());
    const std::optional<std::int64_t> value = parse_integer(text);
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

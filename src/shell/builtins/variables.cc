// The builtins that change variables, arguments and options.
#include <algorithm>

#include "shell/builtins/builtin.h"
#include "shell/run/control.h"
#include "shell/run/start.h"

namespace vproc::shell {
namespace {

struct Declaration {
  explicit Declaration(std::string_view operand) : name(name_operand(operand.substr(0, operand.find('=')))) {
    if (name.text.size() < operand.size()) value = Text(operand.substr(name.text.size() + 1));
  }
  Name name;
  std::optional<Text> value;
};

void list_variables(Invocation& call, bool Variable::*wanted, std::string_view prefix) {
  for (const Variable* variable : call.process.state.variables.sorted(wanted, call.process.effort)) {
    call.process.effort.add_scan(variable->name.size() + variable->value.size());
    if (!is_name(variable->name)) continue;
    call.out.append(prefix).append(variable->name.view());
    if (variable->is_set) call.out.append("=").append(quote(variable->value));
    call.out += '\n';
    call.process.check_size(call.out.size());
  }
}

Outcome declare(Invocation& call) {
  bool Variable::*attribute = call.name == "export" ? &Variable::exported : &Variable::read_only;
  while (call.next_option("p") != 0) continue;
  if (call.operands.empty()) list_variables(call, attribute, fmt::format("{} ", call.name));
  for (const Text& operand : call.operands) {
    Declaration declaration(operand);
    call.process.effort.add_scan(declaration.name.text.size());
    if (declaration.value) call.process.assign(declaration.name, std::move(*declaration.value));
    call.process.state.variables.modify(declaration.name).*attribute = true;
  }
  return 0;
}

Outcome local(Invocation& call) {
  State& state = call.process.state;
  auto* function = innermost<FunctionCall>(state);
  if (function == nullptr && !state.forked_in_function) raise_error("not in a function");
  for (const Text& operand : call.operands) {
    if (operand == "-") {
      if (function != nullptr && !function->callers_options) function->callers_options = state.options.bits;
      continue;
    }
    if (function != nullptr) call.process.effort.add(function->hidden.size() / 8);
    Declaration declaration(operand);
    const auto is_this = [&](const Variable& hidden) { return hidden.name == declaration.name.text.view(); };
    if (function != nullptr && std::ranges::none_of(function->hidden, is_this)) {
      function->hidden.push_back(state.variables.copy_of(declaration.name));
    }
    if (declaration.value) call.process.assign(declaration.name, std::move(*declaration.value));
  }
  return 0;
}

Outcome unset(Invocation& call) {
  bool functions = false;
  while (const char option = call.next_option("fv")) functions = option == 'f';
  for (const Text& operand : call.operands) {
    if (functions) {
      unshare(call.process.state.functions).remove(operand);
    } else {
      call.process.unset(name_operand(operand));
    }
  }
  return 0;
}

Outcome set(Invocation& call) {
  State& state = call.process.state;
  if (call.operands.empty()) {
    list_variables(call, &Variable::is_set, "");
    return 0;
  }
  Options options = state.options;
  std::span<const Text> rest =
      call.operands.subspan(parse_options(call.operands, options, [&](char letter, bool on) {
        call.process.effort.add(letter == 'o' ? 100 : 1);
        if (letter == 'o') call.out += options.listing(!on);
        return letter == 'o';
      }));
  options.set(Option::interactive, state.options.has(Option::interactive));
  state.options = options;
  if (options.has(Option::noexec) && !call.process.is_interactive()) {
    stop_executing(call.process);
    return Outcome::Kind::jumped;
  }
  if (rest.empty()) return 0;
  if (rest.front() == "-") {
    state.options.set(Option::xtrace, false);
    state.options.set(Option::verbose, false);
    if (rest.size() == 1) return 0;
  }
  state.arguments = make_arguments(rest.subspan(rest.front() == "-" || rest.front() == "--" ? 1 : 0));
  return 0;
}

Outcome shift(Invocation& call) {
  Arguments& arguments = call.process.state.arguments;
  const int count = call.operands.empty() ? 1 : count_operand(call.operands.front());
  if (count > std::ssize(arguments.list())) raise_error("can't shift that many");
  arguments = {std::move(arguments.all), arguments.shifted + count};
  return 0;
}

// The next option letter, or 0 at the end of the options.
char next_letter(std::span<const Text> words, Arguments& at) {
  if (at.getopts_word > words.size()) at.getopts_word = at.getopts_letter = 0;
  if (at.getopts_word == 0 || at.getopts_letter == 0 ||
      at.getopts_letter >= words[at.getopts_word - 1].size()) {
    at.getopts_letter = 0;
    const std::string_view word = at.getopts_word < words.size() ? words[at.getopts_word].view() : "";
    if (word.size() < 2 || word.front() != '-') return 0;
    ++at.getopts_word;
    if (word == "--") return 0;
    at.getopts_letter = 1;
  }
  return words[at.getopts_word - 1].view()[at.getopts_letter++];
}

// What is left of the current word, or else the next word.
std::optional<Text> option_value(std::span<const Text> words, Arguments& at) {
  const std::string_view rest = words[at.getopts_word - 1].view().substr(std::exchange(at.getopts_letter, 0));
  if (!rest.empty()) return Text(rest);
  return at.getopts_word < words.size() ? std::optional(words[at.getopts_word++]) : std::nullopt;
}

Outcome getopts(Invocation& call) {
  Process& process = call.process;
  if (call.operands.size() < 2) raise_error("Usage: getopts optstring var [arg...]");
  const std::string_view letters = call.operands[0];
  const Name variable = name_operand(call.operands[1]);
  Arguments& at = process.state.arguments;
  const std::span<const Text> words = call.operands.size() > 2 ? call.operands.subspan(2) : at.list();
  if (const Variable* index = process.state.variables.find(names::optind);
      index == nullptr || !index->from_getopts) {
    at.getopts_word = std::max(count_operand(process.value_of(names::optind, "1")), 1) - 1;
    at.getopts_letter = 0;
  }

  const char letter = next_letter(words, at);
  const std::size_t known = letter == ':' ? std::string_view::npos : letters.find(letter);
  char result = known != std::string_view::npos ? letter : '?';
  std::optional<Text> value;
  std::string problem;
  if (known == std::string_view::npos) {
    if (letter != 0) problem = fmt::format("Illegal option -{}\n", letter);
  } else if (letters.substr(known + 1).starts_with(':') && !(value = option_value(words, at))) {
    problem = fmt::format("No arg for -{} option\n", letter);
    result = letters.starts_with(':') ? ':' : '?';
  }
  if (!problem.empty() && letters.starts_with(':')) {
    value = Text({&letter, 1});
  } else {
    call.errors += problem;
  }
  if (value) {
    process.assign(names::optarg, std::move(*value));
  } else if (result == letter && result != '?') {
    process.assign(names::optarg, {});
  } else if (letter != 0) {
    process.unset(names::optarg);
  }
  process.assign(names::optind, Text::of(at.getopts_word + 1)).from_getopts = true;
  process.assign(variable, Text({&result, 1}));
  return letter != 0 ? 0 : 1;
}

}  // namespace

std::span<const Builtin> variable_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table = std::to_array<Builtin>({
      {"export", declare, true, 8, own_process},
      {"readonly", declare, true, 8, own_process},
      {"local", local, true, 8, own_shell},
      {"unset", unset, true, 8, own_process},
      {"set", set, true, 0, own_process},
      {"shift", shift, true, 8, own_shell},
      {"getopts", getopts, false, 0, own_process},
  });
  return table;
}

}  // namespace vproc::shell

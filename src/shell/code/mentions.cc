#include "shell/code/mentions.h"

#include <algorithm>

#include "room/need.h"
#include "shell/pattern.h"

namespace vproc::shell {
namespace {

template <class T>
void extend(std::vector<T>& items, const std::vector<T>& more) {
  items.insert(items.end(), more.begin(), more.end());
}

template <class T>
void make_set(std::vector<T>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

bool is_one_field(const ast::Word& word) {
  return std::ranges::all_of(word, [](const ast::Part& part) {
    if (const auto* literal = std::get_if<ast::Literal>(&part.is))
      return part.quoted || literal->text.find_first_of("*?[") == std::string::npos;
    const auto* parameter = std::get_if<ast::Parameter>(&part.is);
    return part.quoted && (parameter == nullptr || (parameter->name != "@" && parameter->operand.empty()));
  });
}

// The command among the operands of `runner`, if that can be told. Only `need` has options with values.
std::optional<std::span<const ast::Word>> command_run_by(std::string_view runner,
                                                         std::span<const ast::Word> words) {
  while (!words.empty()) {
    const std::string word = constant_value(words.front()).value_or("");
    if (!word.starts_with('-')) break;
    if (word == "--") return words.subspan(1);
    const std::size_t length = runner == "need" ? room::length_of_option(word) : 1;
    if (length == 0 || length > words.size()) return std::nullopt;
    if (length == 2 && !is_one_field(words[1]) && !constant_value(words[1])) return std::nullopt;
    words = words.subspan(length);
  }
  return words;
}

}  // namespace

// The prompt of `set -x` may name any variable.
void Mentions::note_assignment(std::string_view name) { anything = anything || name == "PS4"; }

void Mentions::note_variable(std::string_view name) {
  variables.push_back(hash_of(name));
  note_assignment(name);  // As by ${name:=value}.
}

void Mentions::note_command(std::span<const ast::Word> words, bool is_under_runner) {
  const std::size_t first = skip_command_builtin(words);
  if (first > 0) commands.emplace_back("command");
  if (first >= words.size()) return;
  const std::optional<std::string> name = constant_value(words[first]);
  const bool is_computed = !name || name == "eval" || name == "." || name == "alias";
  if (!is_under_runner) outside_needs.push_back(is_computed ? "" : *name);
  if (is_computed) {
    anything = true;
    return;
  }
  commands.push_back(*name);
  if (is_runner(*name)) {
    const auto command = command_run_by(*name, words.subspan(first + 1));
    anything = anything || !command || is_under_runner;
    if (!anything) note_command(*command, /*is_under_runner=*/true);
    return;
  }
  if (name == "shift" || name == "getopts") arguments = true;
  if (name == "set" && (first + 1 == words.size() || !constant_value(words[first + 1]))) anything = true;
  if (name != "trap" && name != "read" && !is_declaration(*name)) return;

  for (std::size_t index = first + 1; index < words.size(); ++index) {
    if (const std::string_view assigned = assigned_name(words[index]); name != "trap" && !assigned.empty()) {
      note_assignment(assigned);
      continue;
    }
    const std::optional<std::string> argument = constant_value(words[index]);
    if (!argument) {
      anything = true;
    } else if (name == "read") {
      note_assignment(*argument);
    } else if (name != "trap") {
      note_variable(argument->substr(0, argument->find('=')));
    } else if (argument != "--") {
      return trap_actions.push_back(*argument);
    }
  }
}

void Mentions::add(const Mentions& other) {
  extend(variables, other.variables);
  extend(commands, other.commands);
  extend(outside_needs, other.outside_needs);
  extend(trap_actions, other.trap_actions);
  arguments = arguments || other.arguments;
  numbers = numbers || other.numbers;
  anything = anything || other.anything;
}

std::size_t Mentions::footprint() const {
  std::size_t bytes = variables.size() * sizeof(std::uint32_t);
  for (const auto* texts : {&commands, &outside_needs, &trap_actions}) {
    for (const std::string& text : *texts) bytes += sizeof(std::string) + text.size();
  }
  return bytes;
}

void Mentions::remove_duplicates() {
  make_set(variables);
  make_set(commands);
  make_set(outside_needs);
  make_set(trap_actions);
}

std::optional<std::string> constant_value(const ast::Word& word) {
  std::string value, pattern;
  for (const ast::Part& part : word) {
    const auto* literal = std::get_if<ast::Literal>(&part.is);
    if (literal == nullptr || (!part.quoted && value.empty() && literal->text.starts_with('~'))) return {};
    value += literal->text;
    if (!part.quoted) pattern += literal->text;
  }
  if (has_wildcard(pattern)) return std::nullopt;
  return value;
}

std::size_t skip_command_builtin(std::span<const ast::Word> words) {
  std::size_t index = 0;
  for (; index < words.size(); ++index) {
    const std::string word = constant_value(words[index]).value_or("");
    if (word != "command" && (index == 0 || !word.starts_with('-'))) break;
  }
  return index;
}

bool is_runner(std::string_view command) {
  return command == "need" || command == "exec" || command == "setsid";
}

bool is_declaration(std::string_view command) {
  return command == "export" || command == "readonly" || command == "local";
}

}  // namespace vproc::shell

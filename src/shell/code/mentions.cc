#include "shell/code/mentions.h"

#include <algorithm>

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

// What follows the options of `need`. It begins with a word that is not constant if that could be either.
std::span<const ast::Word> skip_need_options(std::span<const ast::Word> words) {
  while (!words.empty()) {
    const std::string word = constant_value(words.front()).value_or("");
    if (!word.starts_with('-')) break;
    if (word == "--") return words.subspan(1);
    const bool has_value_apart = word.size() == 2 || word == "--retry";
    if (has_value_apart && words.size() > 1 && !is_one_field(words[1]) && !constant_value(words[1]))
      return words.subspan(1);
    words = words.subspan(std::min<std::size_t>(has_value_apart ? 2 : 1, words.size()));
  }
  return words;
}

}  // namespace

void Mentions::note_command(std::span<const ast::Word> words, bool is_under_need) {
  const std::size_t first = skip_command_builtin(words);
  if (first > 0) commands.emplace_back("command");
  if (first >= words.size()) return;
  const std::optional<std::string> name = constant_value(words[first]);
  const bool is_computed = !name || name == "eval" || name == "." || name == "alias";
  if (!is_under_need) outside_needs.push_back(is_computed ? "" : *name);
  if (is_computed) {
    anything = true;
    return;
  }
  commands.push_back(*name);
  if (name == "need") {
    const std::span<const ast::Word> command = skip_need_options(words.subspan(first + 1));
    anything = anything || (!command.empty() && constant_value(command.front()) == "need");
    if (!anything) note_command(command, /*is_under_need=*/true);
    return;
  }
  if (name == "shift" || name == "getopts") arguments = true;
  if (name == "set" && (first + 1 == words.size() || !constant_value(words[first + 1]))) anything = true;
  if (name != "trap" && !is_declaration(*name)) return;

  for (std::size_t index = first + 1; index < words.size(); ++index) {
    if (name != "trap" && !assigned_name(words[index]).empty()) continue;
    const std::optional<std::string> argument = constant_value(words[index]);
    if (!argument) {
      anything = true;
    } else if (name != "trap") {
      note_variable(*argument);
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

bool is_declaration(std::string_view command) {
  return command == "export" || command == "readonly" || command == "local";
}

}  // namespace vproc::shell

// What a stretch of code could read of what it inherits. It errs towards too much.
#pragma once

#include <span>
#include <vector>

#include "shell/syntax/ast.h"
#include "shell/text.h"

namespace vproc::shell {

struct Mentions {
  void note_variable(std::string_view name);
  void note_assignment(std::string_view name);
  void note_command(std::span<const ast::Word> words, bool is_under_runner = false);
  void add(const Mentions& other);
  void remove_duplicates();
  std::size_t footprint() const;

  std::vector<std::uint32_t> variables;    // The hashes of their names.
  std::vector<std::string> commands;       // Any of them may be a function when it is run.
  std::vector<std::string> outside_needs;  // Those that no runner runs. A computed one is empty.
  std::vector<std::string> trap_actions;
  bool arguments = false;  // It reads $1, $@, $# or the like, itself or by `shift` or `getopts`.
  bool numbers = false;    // It computes the text of some arithmetic, which may then name any variable.
  bool anything = false;   // It computes code or names.
};

// The word's value, if no expansion can change it.
std::optional<std::string> constant_value(const ast::Word& word);
// The index of the command's name, after any `command` and its options.
std::size_t skip_command_builtin(std::span<const ast::Word> words);
// Its operands are a command. `need` runs functions, and the others run `need`.
bool is_runner(std::string_view command);
// Its arguments may be assignments.
bool is_declaration(std::string_view command);

}  // namespace vproc::shell

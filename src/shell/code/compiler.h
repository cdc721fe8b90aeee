// Turns a syntax tree into Code. Commands are in compile_commands.cc, and words in compile_words.cc.
#pragma once

#include <functional>
#include <span>

#include "shell/code/code.h"
#include "shell/syntax/ast.h"

namespace vproc::shell {

class Compiler {
 public:
  static Code compile(const ast::Command& command);
  // Code that pushes one word and never waits: substitutions in it expand to nothing.
  static Code compile_prompt(const ast::Word& text);

 private:
  using Flags = std::uint8_t;  // For commands, Instruction::tested and Instruction::last.
  using Label = std::uint32_t;
  enum class Tildes : std::uint8_t { at_start, after_colons_too };
  using Parts = std::span<const ast::Part>;

  Label here() const { return static_cast<Label>(code_.instructions.size()); }
  Label emit(Op op, Flags flags = 0, std::uint32_t a = 0, Label b = 0);
  void land(Label jump) { code_.instructions[jump].b = here(); }
  template <class T>
  static std::uint32_t add(std::vector<T>& table, T entry) {
    table.push_back(std::move(entry));
    return static_cast<std::uint32_t>(table.size() - 1);
  }
  // Compiles code that starts afresh and runs to an `end`, and returns what it mentions.
  Mentions routine(const std::function<void()>& compile_body);

  void command(const ast::Command& command, Flags flags);
  std::vector<Label> open_scope(const std::vector<ast::Redirection>& redirections, Flags flags);
  void simple(const ast::Simple& simple, const std::vector<ast::Redirection>& redirections, Flags flags);
  void redirect_in_subshell(const ast::Command& command, Flags flags);
  void assignment(const ast::Assignment& assignment, Op op);
  void fork(ForkSite::Kind kind, const ast::Command& body, Flags flags);
  void forked_stage(const ast::Command& stage);
  void compound(const ast::Command& command, Flags flags);
  void and_or(const ast::AndOr& chain, Flags flags);
  void if_clause(const ast::If& clause, Flags flags);
  void loop(const ast::Command& body, Flags flags, Label open, Label leave);
  void case_clause(const ast::Case& clause, Flags flags);

  void word(Parts parts, WordMode mode, Tildes tildes = Tildes::at_start);
  void declaration_argument(const ast::Word& word, std::size_t name_size);
  void add_parts(Parts parts, Tildes tildes, Flags literal_flags);
  void add_unquoted(std::string_view text, bool starts_word, bool ends_word, Tildes tildes, Flags flags);
  void add_constant(std::string_view text, Flags flags);
  void add_parameter(const ast::Parameter& parameter, Flags flags, Tildes tildes);
  void add_arithmetic(const ast::Word& expression, Flags flags);
  std::uint32_t read_parameter(std::string_view name);

  Code code_;
  Mentions mentions_;  // Of the routine that we are in.
  std::uint32_t line_ = 0;
  bool in_prompt_ = false;
  const ast::Simple* named_at_fork_ = nullptr;  // See ForkSite::command_name.
};

}  // namespace vproc::shell

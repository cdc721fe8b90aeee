// The syntax tree of one complete command. It lives only until it has been compiled.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "shell/text.h"

namespace vproc::shell::ast {

struct Command;
struct Part;
using CommandPtr = std::unique_ptr<Command>;
using Word = std::vector<Part>;

struct Literal {
  std::string text;
};

struct Parameter {
  enum class Form : std::uint8_t {
    plain,
    length,     // ${#x}
    fallback,   // ${x-word}
    assign,     // ${x=word}
    require,    // ${x?word}
    alternate,  // ${x+word}
    trim_prefix,
    trim_suffix,
    malformed,  // An error only if it is ever expanded.
  };
  std::string name;
  Form form = Form::plain;
  bool colon = false;    // Empty counts as unset.
  bool longest = false;  // ## or %%
  Word operand;
};

struct Substitution {
  CommandPtr body;
};

struct Arithmetic {
  Word expression;
};

struct Part {
  std::variant<Literal, Parameter, Substitution, Arithmetic> is;
  bool quoted = false;
};

struct Redirection {
  enum class Kind : std::uint8_t { read, write, clobber, append, read_write, duplicate, here_document };
  Kind kind = Kind::read;
  int descriptor = 0;
  std::shared_ptr<Word> target;  // A here-document's is filled in at the end of the line.
};

struct Assignment {
  std::string name;
  Word value;
};

struct Simple {
  std::vector<Assignment> assignments;
  std::vector<Word> words;
};

struct Pipeline {
  std::vector<CommandPtr> stages;  // Two or more.
};

struct Not {
  CommandPtr body;
};

struct AndOr {
  struct Next {
    bool on_success = true;
    CommandPtr command;
  };
  CommandPtr first;
  std::vector<Next> rest;
};

struct Sequence {
  std::vector<CommandPtr> commands;
};

struct Background {
  CommandPtr body;
};

struct Subshell {
  CommandPtr body;
};

struct If {
  struct Branch {
    CommandPtr condition, body;
  };
  std::vector<Branch> branches;
  CommandPtr otherwise;
};

struct While {
  bool until = false;
  CommandPtr condition, body;
};

struct For {
  std::string name;
  std::vector<Word> words;
  CommandPtr body;
};

struct Case {
  struct Item {
    std::vector<Word> patterns;
    CommandPtr body;
    bool falls_through = false;  // ;&
  };
  Word subject;
  std::vector<Item> items;
};

struct Function {
  std::string name;
  CommandPtr body;
};

struct Command {
  std::variant<Simple, Pipeline, Not, AndOr, Sequence, Background, Subshell, If, While, For, Case, Function>
      is;
  std::vector<Redirection> redirections;
  std::uint32_t line = 0;
  std::string_view text;  // For `jobs` and `ps`.
};

// The word's text, if it is one unquoted literal.
inline const std::string* bare_text(const Word& word) {
  if (word.size() != 1 || word.front().quoted) return nullptr;
  const auto* literal = std::get_if<Literal>(&word.front().is);
  return literal != nullptr ? &literal->text : nullptr;
}

// The NAME of a word that starts with an unquoted NAME=, or else nothing.
inline std::string_view assigned_name(const ast::Word& word) {
  const auto* front = word.empty() || word[0].quoted ? nullptr : std::get_if<ast::Literal>(&word[0].is);
  if (front == nullptr) return {};
  const std::string_view name = std::string_view(front->text).substr(0, front->text.find('='));
  return name.size() < front->text.size() && is_name(name) ? name : "";
}

}  // namespace vproc::shell::ast

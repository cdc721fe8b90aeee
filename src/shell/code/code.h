// Compiled shell code: immutable, and shared by every process on a node that runs it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "shell/code/formula.h"
#include "shell/code/mentions.h"
#include "shell/shared_charge.h"
#include "shell/syntax/scanner.h"

namespace vproc::shell {

// Instructions work on a stack of finished words, and on a stack of open words that are being expanded.
enum class Op : std::uint8_t {
  // Words. `a` indexes constants, parameters or formulas, and `b` is where to jump.
  push_constant,
  push_parameter,  // "$a"
  open_word,       // `a` is its WordMode.
  close_word,
  close_fields,  // Pushes any number of words, after pathname expansion.
  add_constant,
  add_tilde,
  add_parameter,
  add_length,
  add_trimmed,     // Pops the pattern.
  add_formula,     // Jumps if it has added the value. If not, the code that follows builds the text.
  add_arithmetic,  // Pops the text.
  add_output,      // Of the substitution just run.
  jump_if_set,
  jump_if_unset,
  fail_unset,  // Pops the message.
  fail_malformed,

  // Simple commands. Each of these pops a word, except the last four.
  assign,
  assign_scoped,
  append,    // a="$a<word>"
  redirect,  // Descriptor `a`, as `flags & kind_mask` says. Jumps if that fails.
  open_scope,
  close_scope,
  keep_scope,  // Closes it, and undoes nothing.
  call,        // Takes all the words.

  // Control.
  check,  // Between commands: runs traps, and obeys `set -e`.
  end,    // Of a function, a subshell or a complete command.
  fork,   // At fork site `a`, whose stages we then jump over.
  define,
  set_status,
  negate,
  jump,
  jump_if_success,
  jump_if_failure,
  jump_if_match,  // Pops a pattern, and the subject below it if that matches.
  drop,
  open_loop,  // Takes all the words. `continue` goes to `a`, and `break` to `b`.
  next_item,  // Assigns it to `a`, or jumps.
  repeat,     // Notes the body's status, and jumps.
  close_loop,
};

enum class WordMode : std::uint8_t { string, pattern, fields };

struct Instruction {
  // On words:
  static constexpr std::uint8_t quoted = 1;
  static constexpr std::uint8_t splits = 2;  // An unquoted constant inside ${...}.
  static constexpr std::uint8_t colon = 2;   // Empty counts as unset.
  static constexpr std::uint8_t longest = 2;
  static constexpr std::uint8_t suffix = 4;
  // On commands:
  static constexpr std::uint8_t kind_mask = 7;
  static constexpr std::uint8_t tested = 8;   // Its failure does not count for `set -e`.
  static constexpr std::uint8_t last = 16;    // Its subshell has nothing more to do.
  static constexpr std::uint8_t scoped = 32;  // Belongs to a simple command that has a Scope.
  static constexpr std::uint8_t traced = 64;  // An assignment that `set -x` shows.

  bool has(std::uint8_t flag) const { return (flags & flag) != 0; }

  Op op = Op::end;
  std::uint8_t flags = 0;
  std::uint32_t a = 0, b = 0;
  std::uint32_t line = 0;
};

// A subshell, substitution or pipeline. The code of its stages follows the `fork`.
struct ForkSite {
  enum class Kind : std::uint8_t { foreground, background, substitution };
  // What a stage that only lists them sees of its parent, as in `kill $(jobs -p)`.
  enum class Lists : std::uint8_t { nothing, jobs, traps };
  Kind kind = Kind::foreground;
  Lists first_stage_lists = Lists::nothing;
  bool waits_for_room = false;  // Some stage is a `need`, which sleeps beside its parent.
  std::vector<std::uint32_t> stages;
  Text command;
  Mentions mentions;
  // For the likes of `"$@" &`: what names the command. `mentions` then holds only if that is no builtin.
  std::optional<Parameter> command_name;
};

struct FunctionSite {
  Text name;
  std::uint32_t entry = 0;
  Mentions mentions;
};

// All that is needed to compile a command again. Code travels as this, so no instruction from outside is
// ever run, and a position in it means the same on every node.
struct Origin {
  std::string_view file;
  std::uint32_t line = 1;
  std::string_view text;
  Aliases aliases;
};

// One complete command: the shell must run each before it parses the next.
struct Code {
  std::string identity;  // Its Origin, encoded.
  Text file;
  std::vector<Instruction> instructions;
  std::vector<Text> constants;
  std::vector<Parameter> parameters;
  std::vector<Formula> formulas;
  std::vector<ForkSite> forks;
  std::vector<FunctionSite> functions;
  Mentions mentions;
  bool omits_substitution = false;  // Of a prompt: see Compiler::compile_prompt.
  std::size_t footprint = 0;        // About how much memory all this takes.
  SharedCharge charge;

  bool is_empty() const { return instructions.size() == 1; }
};

using CodePtr = std::shared_ptr<const Code>;

}  // namespace vproc::shell

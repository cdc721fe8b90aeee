// The control stack. Whatever a shell must come back to is in a frame, and never on the C++ stack.
#pragma once

#include <variant>

#include "shell/shared_charge.h"
#include "shell/state/scratch.h"
#include "shell/state/variables.h"

namespace vproc::shell {

struct Position {
  CodePtr code;  // Null when the code has ended, and the top frame decides what comes next.
  std::uint32_t next = 0;
};

// Where to go on once a frame's code has ended.
struct Return {
  Position to;
  bool tested = false;
};

struct ArgumentList {
  std::vector<Text> words;
  SharedCharge charge;
};

struct Arguments {
  std::span<const Text> list() const {
    return all != nullptr ? std::span(all->words).subspan(shifted) : std::span<const Text>();
  }

  std::shared_ptr<const ArgumentList> all;  // Null if there are none.
  std::uint32_t shifted = 0;
  std::uint32_t getopts_word = 0,
                getopts_letter = 0;  // The next word, and the next letter of the one before.
};

// Text that is compiled and run a command at a time.
struct Input {
  enum class Kind : std::uint8_t { script, standard_input, dot, eval };
  Kind kind = Kind::script;
  bool guarded = false;  // Under `command`: an error ends this, and not the shell.
  bool has_run = false;
  bool at_end = true;  // No more text will come.
  bool needs_line = false;
  Return back;
  Text file, text;
  std::uint32_t offset = 0, line = 1;
  Stream stream;  // A file that is still being read.
  Text awaited;   // See Incomplete.
};

struct FunctionCall {
  Return back;
  Arguments callers_arguments;
  std::vector<Variable> hidden;                  // By `local`.
  std::optional<std::uint32_t> callers_options;  // After `local -`.
};

struct Loop {
  std::uint32_t on_continue = 0, on_break = 0;
  int status = 0;
  std::vector<Text> items;
  std::uint32_t next_item = 0;
};

// What a command's redirections and assignments have replaced.
struct Scope {
  struct Replaced {
    int descriptor = 0;
    Stream stream;
  };
  bool of_simple_command = false;
  std::vector<Replaced> descriptors;
  std::vector<Variable> variables;
};

// Beneath the Input that runs a trap's action.
struct Handler {
  Return back;
  int signal = 0;  // 0 for EXIT.
  int status = 0;
  std::unique_ptr<Scratch> interrupted;  // If a command was about to fork.
};

using Frame = std::variant<Input, FunctionCall, Loop, Scope, Handler>;

}  // namespace vproc::shell

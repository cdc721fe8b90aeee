// What a builtin is given, and what it answers.
#pragma once

#include <span>

#include "shell/run/process.h"

namespace vproc::shell {

// A builtin that has not finished is called again with the same words.
struct Outcome {
  enum class Kind : std::uint8_t {
    finished,
    jumped,  // It has set $?, and where the shell goes on.
    again,
    blocked,
  };
  Outcome(int exit_status) : status(exit_status) {}
  Outcome(Kind how) : kind(how) {}
  Flow flow() const {
    return kind == Kind::finished ? Flow::next : kind == Kind::blocked ? Flow::blocked : Flow::again;
  }

  Kind kind = Kind::finished;
  int status = 0;
};

// One call of a builtin. What it has put in `out` and `errors` is dropped if Process::ask suspends it.
struct Invocation {
  // Takes the next option off `operands`, or gives 0. In `letters`, a colon follows one that has a value.
  char next_option(std::string_view letters);
  void skip_options() { next_option(""); }
  void warn(std::string_view message);

  Process& process;
  std::string_view name;
  std::span<const Text> operands;
  Instruction instruction;
  bool is_special = false;  // So its errors end the shell.
  std::string out, errors;
  std::string_view option_value;
  std::string_view unread_letters;
};

// These throw ShellError.
int count_operand(std::string_view text);
Name name_operand(std::string_view text);

struct Builtin {
  std::string_view name;
  Outcome (*run)(Invocation&) = nullptr;
  bool is_special = false;
  // Of the Effort of one call, for each operand. 0 if they cost next to nothing, or it takes a few in each
  // step.
  std::uint8_t operand_cost = 8;
  // What it can change, besides by its output. With `own_process`, that is only what the process goes on to
  // do, so a need that has run it can still begin again elsewhere.
  enum class Reach : std::uint8_t { anything, own_process, own_shell } reach = Reach::anything;
};

const Builtin* find_builtin(std::string_view name);
// Its name is word number `first` of the command.
Outcome run_builtin(Process& process, const Builtin& builtin, std::size_t first, bool is_special,
                    const Instruction& instruction);

// Each is the table of one file here.
std::span<const Builtin> control_builtins(), variable_builtins(), lookup_builtins(), directory_builtins(),
    input_builtins(), output_builtins(), test_builtins(), job_builtins(), signal_builtins(),
    resource_builtins();

}  // namespace vproc::shell

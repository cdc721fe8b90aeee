// A node's compiled code. Each command is compiled once, however many processes run it or arrive with it.
#pragma once

#include <array>

#include "shell/code/code.h"
#include "shell/interner.h"

namespace vproc::shell {

// What is left of a script, or of the text of an `eval` or a trap.
struct Unread {
  std::string_view file;
  std::uint32_t line = 1;
  std::string_view text;
  bool more_may_come = false;
};

struct Compiled {
  CodePtr code;
  std::size_t length = 0;  // Of the text that it came from.
  std::uint32_t next_line = 1;
};

class Library {
 public:
  // The first complete command. Throws SyntaxError or Incomplete.
  Compiled compile(const Unread& unread, const Aliases& aliases);
  // From Code::identity. Null if that is damaged.
  CodePtr restore(std::string_view identity);

 private:
  // Short texts run again and again, as traps and `eval` do, with no process holding the code in between.
  struct Recent {
    std::string text;
    std::uint32_t line = 0;
    Compiled compiled;
  };

  Compiled compile_afresh(const Unread& unread, const Aliases& aliases);

  Interner<Code> codes_;
  std::array<std::unique_ptr<Recent>, 64> recent_;
};

// Code that pushes the expansion of a prompt. Throws SyntaxError.
CodePtr compile_prompt(std::string_view text);

}  // namespace vproc::shell

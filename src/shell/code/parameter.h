// What a $ can name.
#pragma once

#include "shell/text.h"

namespace vproc::shell {

struct Parameter {
  enum class Kind : std::uint8_t {
    variable,
    positional,  // $0 too
    all,         // $@
    joined,      // $*
    count,
    status,
    options,
    shell_pid,
    last_background,
    line,     // $LINENO
    own_pid,  // $VPID
  };

  static Parameter named(std::string_view name);
  bool is_list() const { return kind == Kind::all || kind == Kind::joined; }
  bool reads_arguments() const { return is_list() || kind == Kind::count || position > 0; }

  Kind kind = Kind::variable;
  std::uint32_t position = 0;
  Name name;
};

}  // namespace vproc::shell

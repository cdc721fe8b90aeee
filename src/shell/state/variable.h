// One shell variable.
#pragma once

#include "shell/text.h"

namespace vproc::shell {

struct Variable {
  bool has_attributes() const { return exported || read_only; }

  Text name;
  Text value;
  std::uint32_t hash = 0;  // Of the name.
  bool is_set = false;
  bool exported = false;
  bool read_only = false;
  bool from_getopts = false;  // No one else has assigned to this OPTIND since.
};

}  // namespace vproc::shell

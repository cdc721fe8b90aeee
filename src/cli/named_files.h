#pragma once

#include "base/named_files.h"

namespace vproc::cli {

// Looks only at the first few of the command's words.
NamedFiles files_named_by(const std::vector<std::string>& words);

}  // namespace vproc::cli

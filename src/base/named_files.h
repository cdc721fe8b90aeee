// The files that a detached job's command named when it was submitted. A resumed job reads them anew, and by
// then another user may have taken one of their names.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace vproc {

struct NamedFiles {
  static constexpr std::size_t most = 8;

  std::string program;  // The command's first word, if that is among `paths`.
  std::vector<std::string> paths;
  std::set<std::uint32_t> owners;  // Of each, and of each folder and link on the way to it.
};

}  // namespace vproc

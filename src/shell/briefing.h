// What a job's client has read for the job's first shell. A shell that has both starts without touching a
// file, and so without waiting for its job's agent to be started.
#pragma once

#include <optional>
#include <string>

namespace vproc {

struct Briefing {
  std::optional<std::string> physical_directory;  // The shell's directory, with no links in it.
  std::optional<std::string> script;              // The text of the file that its command line names.
};

}  // namespace vproc

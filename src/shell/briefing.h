// What a job's client has read for the job's first shell. A shell that has both starts without touching a
// file, and so without waiting for its job's agent to be started.
#pragma once

#include <optional>
#include <string>

#include "streams/file_system.h"

namespace vproc {

struct Briefing {
  std::optional<WorkingFolder> folder;  // The shell's directory.
  bool knows_folder = false;            // The folder's path has no links in it on this machine either.
  bool takes_namesake = false;          // If that folder is gone, another at its path will do.
  std::optional<std::string> script;    // The text of the file that its command line names.
  std::string script_copy;        // The path at which that text is to be left, or without one to be found.
  bool heeds_first_line = false;  // Its command line is `-- FILE ARG...`, and that file may not be for vsh.
  std::vector<SharedLog> logs;

  // A job's prologue, or its default need, keeps this much for the shell that it executes.
  Briefing of_script() const {
    return {.script = script, .script_copy = script_copy, .heeds_first_line = heeds_first_line};
  }
};

}  // namespace vproc

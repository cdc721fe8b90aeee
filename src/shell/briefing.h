// What a job's client has read for the job's first shell. A shell that has both starts without touching a
// file, and so without waiting for its job's agent to be started.
#pragma once

#include <optional>
#include <string>

#include "base/named_files.h"
#include "streams/file_system.h"
#include "streams/launcher.h"

namespace vproc {

struct Briefing {
  std::optional<WorkingFolder> folder;  // The shell's directory.
  bool knows_folder = false;            // The folder's path has no links in it on this machine either.
  bool takes_namesake = false;          // Another folder at its path is taken in its place.
  Box<NamedFiles> resumed_files;        // Only of a job that has been resumed,
  bool is_resumed_by_other = false;     // and by another user than its own.
  std::optional<std::string> script;    // The text of the file that its command line names.
  std::string script_copy;        // The path at which that text is to be left, or without one to be found.
  bool heeds_first_line = false;  // Its command line is `-- FILE ARG...`, and that file may not be for vsh.
  // A detached job's stdin, and the path of the file that is to have it. If only the path is given, an
  // earlier attempt has made the file.
  std::string input, input_copy;
  Box<SubmittedScript> for_interpreter;  // That the shell is about to execute.
  std::vector<SharedLog> logs;
  // The digest of a PATH that leads to none of the user's own tools: see base/system_tools.h. It holds for
  // the whole job, so that a `sleep` needs no look at any file.
  std::uint64_t plain_path = 0;

  // A job's prologue, or its default need, keeps this much for the shell that it executes.
  Briefing of_script() const {
    return {.script = script,
            .script_copy = script_copy,
            .heeds_first_line = heeds_first_line,
            .input = input,
            .input_copy = input_copy,
            .plain_path = plain_path};
  }
};

}  // namespace vproc

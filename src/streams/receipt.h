// The receipt of a `need -o` is an empty file in a folder of its job's. Its name is made of three digests: of
// the command with its directory and environment, of its inputs' stamps from before it began, and of its
// outputs' stamps from after it had succeeded. So it cannot be torn, and one that lands late replaces no
// other. models/receipts.py has the rules, and journal/receipts.md the reasons.
//
// Beside the receipts, each set of outputs has a *folder of runs*. That has an empty file for each command
// and inputs that has ever begun to make them, and the file `unfinished` unless the last ended by itself.
// Sets may overlap, so each output also has a *folder of writers*, with the same empty files. If `unfinished`
// is there, and none of these folders names a second run, any checkpoint belongs to that command and those
// inputs.
//
// Other jobs and users write outputs too. So each attempt works out which of their files are *foreign*: all
// of them, unless nothing has changed since the run's last attempt stopped, and then those that were so
// before. There is no checkpoint while any is. `need --retry` carries that *provenance* from one of its
// attempts to the next, and `unfinished` holds it for the job's next attempt.
#pragma once

#include <string>
#include <vector>

#include "streams/folder.h"

namespace vproc {

// Before Provenance::left, if its `need` was about to end with the job. Other processes of the run may have
// written after that, so the job's end counts too.
inline constexpr std::string_view left_with_job = "~";

// What a running command's node needs, to make its receipt.
struct Pledge {
  WorkingFolder folder;
  std::vector<std::string> outputs;
  std::string stem;        // The receipt's path, without the last digest.
  std::string unfinished;  // That file in its folder of runs, if it has one.
  std::string checkpoint;  // If the command fails, and its outputs still have these stamps, that file stays.
  std::vector<std::string> inputs;
  std::string inputs_stamps;         // With their links. There is no receipt unless they still have these.
  bool writes_clients_file = false;  // The one that is the client's stdout.
};

}  // namespace vproc

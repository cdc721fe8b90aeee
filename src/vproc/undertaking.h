// An undertaking is the command of a `need -o`, with its descendants. Its success is recorded before its exit
// is reported, unless something has disturbed it: a renderer may answer a signal by saving half a picture and
// exiting with 0.
#pragma once

#include <string>
#include <vector>

#include "vproc/signal.h"

namespace vproc {

// One process's part in it.
struct Undertaking {
  Pid runner;  // The process that ran the innermost such need. Children inherit only this.
  // It, or a child that has ended, has had a signal from outside the undertaking or was killed by the layer.
  bool is_disturbed = false;
  std::vector<std::string> pledges;  // The runner's: what KernelHooks::record_end is to be given.
  bool is_being_recorded = false;
};

}  // namespace vproc

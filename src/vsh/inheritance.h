// What vsh got from its caller, and passes on to the script.
#pragma once

#include <vector>

#include "streams/launcher.h"

namespace vproc::vsh {

struct InheritedDescriptor {
  int fd = 0;
  int flags = 0;
  int copy = -1;  // The only one left, so that the script can close it. -1 for the terminal.
};

struct Inheritance {
  Job job;
  Program program;  // All but its descriptors.
  std::vector<InheritedDescriptor> descriptors;
  WorkingFolder folder;
};

// Call it before opening anything, or changing the umask.
Inheritance take_inheritance(char** arguments);

}  // namespace vproc::vsh

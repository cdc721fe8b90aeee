// Finds what a command depends on in this machine: see likeness/footing.h.
#pragma once

#include "base/errnos.h"
#include "likeness/footing.h"

namespace vproc::files {

// To be performed within the question's folder, whose path `path` is, unless it is about a file.
struct FindFooting {
  std::string path;
  likeness::Question question;
  OrErrno<likeness::Footing> perform() const;
};

}  // namespace vproc::files

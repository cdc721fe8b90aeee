// How an agent closes a regular file, and later carries on with it: see shelf.h.
#pragma once

#include "files/descriptor.h"

namespace vproc::files {

struct Bookmark {
  FilePlace place;
  std::uint64_t birth = 0;  // As in WorkingFolder::Identity.
};

// Fails as Locate does, and for a file that its user could not open again.
struct MakeBookmark {
  OrErrno<Bookmark> perform(Descriptor& file) const;
};
// ESTALE if this is another file.
struct GoToBookmark {
  Bookmark bookmark;
  OrErrno<void> perform(Descriptor& file) const;
};

}  // namespace vproc::files

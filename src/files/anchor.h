// Finds a working directory by its identity, and then holds it open. All of this may wait for a file server.
#pragma once

#include <mutex>

#include "base/errnos.h"
#include "os/fd.h"
#include "streams/folder.h"

namespace vproc::files {

// The folder that `path` leads to from `start`, with no logical path. A removed one has `removed_mark`.
OrErrno<WorkingFolder> identify_folder(int start, const char* path);

// The `volume` and the `birth` of an open file, as in WorkingFolder::Identity.
std::uint64_t volume_of(int fd);
std::uint64_t birth_of(int fd);

// Several threads may use one.
class Anchor {
 public:
  explicit Anchor(WorkingFolder folder) : folder_(std::move(folder)) {}

  // It is open for as long as this lives. ESTALE if the folder has been removed or moved out of sight, which
  // cannot be told apart.
  OrErrno<int> descriptor();
  // The paths by which `descriptor` would look for it. None once it is open.
  std::vector<std::string> paths_to_try();
  // ENOENT unless it is open already. This alone never waits for a file server.
  OrErrno<std::string> present_path();
  const std::string& path() const { return folder_.path; }

 private:
  const WorkingFolder folder_;
  std::mutex mutex_;  // Guards all below.
  os::Fd held_;
  bool has_searched_ = false;
};

}  // namespace vproc::files

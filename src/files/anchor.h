// Finds a working directory by its identity, and then holds it open. All of this may wait for a file server.
#pragma once

#include <mutex>

#include "base/errnos.h"
#include "os/fd.h"
#include "streams/file_system.h"

namespace vproc::files {

// The folder that `path` leads to from `start`, with no logical path. A removed one has `removed_mark`.
OrErrno<WorkingFolder> identify_folder(int start, const char* path);

WorkingFolder::Identity identity_of_file(int fd);
std::uint64_t birth_of(int fd);  // That part of it.
// `path` has no links in it.
// An agent calls this before it names a file. See Declarations::markers.
void know_markers(std::map<std::string, std::string> markers);
std::string marker_of_volume(std::string_view path);  // Empty if no declared folder is on that file system.
LogName name_log(std::string_view path, std::uint64_t inode, const WorkingFolder::Identity& identity);
FileNumber number_file(const std::string& path, std::uint64_t inode);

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

// Finds a file that is open on another machine by its path here.
#pragma once

#include "files/descriptor.h"
#include "files/walk.h"

namespace vproc::files {

struct SameFile {
  std::unique_ptr<Descriptor> place;  // With O_PATH.
  std::uint64_t device = 0;           // As this machine numbers it.
};

// Empty unless the path leads to that very file. `shared` may be null. It may wait for a file server.
std::optional<SameFile> find_same_file(SharedPaths* shared, const OpenFileStatus& wanted);

// A file's home goes on giving it `path` after another machine has renamed it. ESTALE if it has left that
// folder. It may wait for a file server.
OrErrno<std::string> present_name(SharedPaths& shared, const std::string& path, std::uint64_t inode);

// The path of whatever has that inode in the folder of `former`, which is absolute. Otherwise ENOENT.
OrErrno<std::string> name_in_same_folder(const std::string& former, std::uint64_t inode);

}  // namespace vproc::files

// The mounts that a real thread sees. Reading them never waits for a file server.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace vproc::native {

struct Mount {
  std::uint64_t id = 0, device = 0;
  std::string root;  // The folder of its file system that it shows.
  std::string path;  // With blanks escaped, as /proc gives it.
  std::string type;

  // Whether other machines may have the very same files. Any type that we do not know is taken to be so.
  bool is_served() const;
  // Whether a folder's offset means the same entry to a new opening, though entries have come and gone.
  bool keeps_offsets_in_folders() const;
};

// A mount comes after those that it covers. Empty if they cannot be read.
std::vector<Mount> mounts_of(pid_t tid);

}  // namespace vproc::native

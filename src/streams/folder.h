// A working directory, which stays the same folder whatever happens to its names.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/wire.h"

namespace vproc {

struct WorkingFolder {
  struct Identity {
    std::uint64_t volume = 0;  // Inodes of one volume can be compared. 0 if its inodes' numbers may change.
    std::uint64_t inode = 0;
    std::uint64_t birth = 0;  // Tells apart the successive owners of an inode's number. 0 if it is not known.
  };
  // What this node keeps so as to follow the folder, for as long as any copy of this object lives.
  struct Grip {
    struct Shared {
      std::shared_ptr<void> kept;
      bool is_held_open = false;    // The job's agent here has been able to open the folder.
      bool is_like_models = false;  // This machine has been found to have it: see likeness/comparer.h.
    };
    Grip() : shared(std::make_shared<Shared>()) {}
    void write(Writer& /*out*/) const {}
    void read(Reader& /*in*/) {}
    std::shared_ptr<Shared> shared;
  };

  std::string path;          // With no links in it, as it was when the shell last looked.
  std::string logical_path;  // By which it was entered, and which other machines may know it by.
  Identity identity;
  Grip grip;
  bool is_removed = false;  // A node that held it open has seen that. No other can tell it from a moved one.
};

// What /proc adds to the path of a folder that has been removed.
inline constexpr std::string_view removed_mark = " (deleted)";

// The entry of a job's environment in which the client gives its node the identity of the job's directory.
inline constexpr std::string_view folder_identity_variable = "VP_DIRECTORY_IDENTITY=";

}  // namespace vproc

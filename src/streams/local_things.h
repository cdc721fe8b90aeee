// What the rules for ties ask of a machine, through FileSystem::tend. All of it is plain data.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/errnos.h"
#include "vproc/ties.h"

namespace vproc::local {

// Gives Reply::exist. A thing that cannot be looked at counts as there.
struct Look {
  std::vector<Thing> things;
  bool stops_at_first = false;  // That exists.
  std::vector<std::string>
      flush;  // Shared files, whose bytes are sent to the file server if no thing exists.
};

// Gives Reply::paths: where each of these leads, through links. Those that are FIFOs then come again.
struct Follow {
  std::vector<std::string> paths;
};

// Gives Reply::exist: whether a process has a lock on the file. It is empty if the file is not there.
struct TestLock {
  std::string path;
  bool only_for_writing = false;
  bool is_of_records = false;    // And not by flock.
  bool asks_only_agent = false;  // Whether its job may have such a lock. No file system is asked.
  std::uint64_t inode = 0;       // If not 0, the path must lead to it, and the agent goes by it alone.
};

// A new folder that only the user may enter. Gives Reply::inode.
struct MakeFolder {
  std::string path;
  std::string marker;  // A link, which is made first and removed with it.
};

// A folder of the user's, with all that is below it, following no link and crossing no mount. It need not
// exist.
struct Remove {
  std::string path;
  // That MakeFolder gave. Without it, a folder that others may write is kept: they could have moved it there.
  std::optional<std::uint64_t> inode;
  std::string marker;  // Without that or the inode, the folder is another one of the same name, and is kept.
};

// Gives Reply::digest, of the names, inodes, sizes and times of files, and of all that is below folders. It
// follows links, and asks the file server.
struct Stamp {
  enum class Purpose : std::uint8_t {
    comparison,
    inputs,   // Any change after the reply is sure to alter the digest.
    outputs,  // The same, and they are synced first.
  };
  std::string path;  // Of the folder from which `files` start.
  std::vector<std::string> files;
  Purpose purpose = Purpose::comparison;
  // A link that is turned and put back brings back the digest. With this, one of the links follows it.
  bool with_links = false;

  static constexpr char before_links = '+';
};
inline constexpr int has_no_stamp = ESPIPE;  // It is a FIFO, a socket or a device.

inline std::string explain_stamp_error(int error) {
  if (error == has_no_stamp) return "it is neither a regular file nor a folder";
  return error == E2BIG ? "it has too many files below it" : std::string(describe_errno(error));
}

// A file, synced, in a folder that only the user may enter and that is made if need be.
struct MakeReceipt {
  std::string path;
  std::string text;  // Whoever makes it again gives the same.
};

// What is known of who wrote a need's outputs. A file is named by a hash of its inode, size and time.
struct Provenance {
  // In order: those that were not its own as its last attempt began. Nothing if any may have been.
  std::optional<std::vector<std::uint64_t>> foreign;
  std::string left;  // The digest of them all as that attempt stopped writing. Empty if nobody saw that.
};

// A step in the run of a need that has outputs (streams/receipt.h). Reply::digest is an encoded Finding.
struct StampRun {
  enum class Step : std::uint8_t {
    begin,
    leave,  // Its attempt has ended, or is frozen to be parked.
    go_on,  // After being parked.
  };
  struct Finding {
    bool may_resume = false;
    bool has_only_foreign_files_against_it = false;
    std::optional<Provenance> provenance;
  };
  static constexpr std::string_view unfinished = "unfinished";

  std::string path;  // Of its folder of runs. Empty if its job has no attempts.
  std::string run;
  bool is_attempt = false;        // Any other run never resumes, and is added only to these:
  std::set<std::string> writers;  // Each output's folder of them.
  Stamp outputs;
  Step step = Step::begin;
  std::optional<Provenance> known;  // To its `need --retry`.
  std::uint32_t jobs_attempt = 0;
  std::vector<std::int64_t> earlier_ends_ms;  // As in Job.
};

// A file of the user's. It need not exist.
struct Unlink {
  std::string path;
};

using Request =
    std::variant<Look, Follow, TestLock, MakeFolder, Remove, Stamp, MakeReceipt, StampRun, Unlink>;

struct Reply {
  std::vector<std::uint8_t> exist;  // For each thing that was looked at.
  std::vector<std::string> paths;
  std::uint64_t inode = 0;
  std::string digest;
};

}  // namespace vproc::local

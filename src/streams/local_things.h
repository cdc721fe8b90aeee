// What the rules for ties ask of a machine, through FileSystem::tend. All of it is plain data.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/errnos.h"
#include "base/numbers.h"
#include "base/wire.h"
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
  bool is_of_each = false;  // It gives a digest for each of `files`, or one of these, and passes over FIFOs.
  std::string log;  // If it is inside one of `files` it is passed over, and so are all folders' own times.

  static constexpr char before_links = '+';
  static constexpr std::string_view missing = "missing";
  // In place of the digest of a file that could not be looked at, and back. The latter gives 0 for any other.
  static std::string unknown(int error) { return '?' + std::to_string(error); }
  static int error_in(std::string_view stamp) {
    return stamp.starts_with('?') ? parse_number<int>(stamp.substr(1)).value_or(EIO) : 0;
  }
  static std::vector<std::string> each_in(const OrErrno<std::string>& digest, std::size_t files) {
    auto each = decode<std::vector<std::string>>(digest.value_or("")).value_or(std::vector<std::string>());
    each.resize(files, unknown(digest ? EIO : digest.error()));
    return each;
  }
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

// A new file beside the receipts. Gives EEXIST if another has made it.
struct Claim {
  std::string path;
  std::string claimant;  // So that it can ask twice. If empty, nobody is to have it.
};

// A need's VP_CHECKPOINT. The folder above it is that need's alone, and is made and removed with it.
struct Checkpoint {
  enum class Place : std::uint8_t {
    loose,
    tmpdir,
    receipts
  };  // Above those two. The last is made if need be.
  enum class Step : std::uint8_t { open, open_empty, note_failure, remove };
  struct Found {  // The first two steps give this, encoded, as Reply::digest.
    bool holds_work = false;
    bool follows_failure = false;  // One has been noted since it was last opened.
  };

  std::string path;
  Place place = Place::loose;
  Step step = Step::open;
};

// Notes that a run of a `need -o` begins or ends: see files/run_marks.h.
struct MarkRun {
  struct Run {
    JobId job;
    std::uint32_t jobs_attempt = 0;
    std::uint32_t need = 0;    // The PID by which the history knows it.
    std::uint32_t number = 0;  // Among that need's runs.
    bool is_inner = false;     // It is inside another `need -o`.
  };

  std::string path;  // Of the folder from which `files` start.
  std::vector<std::string> files;
  std::string marks;  // Their folder, which is made if need be.
  Run run;
  enum class Step : std::uint8_t { begin, go_on_from_checkpoint, check, fail, finish } step = Step::begin;

  struct Found {  // Each step gives this, encoded, as Reply::digest.
    // For `check`. Those of `files` that an earlier run with the same checkpoint has written, and some files
    // in folders that are still as an unfinished run left them.
    std::vector<std::string> carried_over, leftovers;
    bool has_kept_aside = false;  // For `finish`: a file that was set aside may be more than half a picture.
  };
};

// A file of the user's. It need not exist.
struct Unlink {
  std::string path;
};

// A folder, with those above it, as by `mkdir -p`.
struct ProvideFolder {
  std::string path;
  std::uint32_t umask = 0;
};

// Adds to a file, and syncs it. Its folder is inside that of the receipts, and both are made if need be.
struct AppendToLog {
  std::string path;  // Of the folder.
  std::string file, text;
};

// Gives Reply::contents, of each file in such a folder by the order of their names, or EFBIG.
struct ReadLog {
  std::string path;
  std::uint64_t most = 0;  // Bytes in all.
};

using Request = std::variant<Look, Follow, TestLock, MakeFolder, Remove, Stamp, MakeReceipt, Claim,
                             Checkpoint, Unlink, ProvideFolder, AppendToLog, ReadLog, MarkRun>;

struct Reply {
  std::vector<std::uint8_t> exist;  // For each thing that was looked at.
  std::vector<std::string> paths;
  std::uint64_t inode = 0;
  std::string digest;
  std::vector<std::string> contents;
};

}  // namespace vproc::local

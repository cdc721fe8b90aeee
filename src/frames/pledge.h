// The receipt of a `need -o` is an empty file in a folder of its job's. Its name is made of three digests: of
// the command with its directory and environment, of its inputs' stamps from before it began, and of its
// outputs' stamps from after it had succeeded. So it cannot be torn, and one that lands late replaces no
// other. models/receipts.py has the rules, and journal/receipts.md the reasons.
//
// A receipt serves one need in each later attempt of the job. That need *claims* it, by making a second file.
#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "streams/file_system.h"
#include "streams/folder.h"

namespace vproc::frames {

// One that a need has inherited, opened with `>`. A later attempt of the job empties it.
struct SideFile {
  std::string path;
  FileStatus before;  // The need's first attempt.
  bool is_readable = false;

  // Whether a need that is skipped leaves it as this one has. One that may have read it has moved its offset.
  bool is_unused(const FileStatus& now) const {
    const bool is_as_before = now.size == before.size && now.modified_ns == before.modified_ns;
    return now.inode == before.inode && (now.size == 0 || (is_as_before && !is_readable));
  }
};

// What a running command's node needs, to judge how it ends.
struct Pledge {
  WorkingFolder folder;
  std::vector<std::string> outputs;
  std::vector<std::string> outputs_before;  // As local::Stamp::is_of_each gives them.
  local::Checkpoint checkpoint;
  bool follows_failure = false;
  std::string log;
  local::MarkRun marks;  // It names no file if the run has left none.

  std::string stem;  // The receipt's path, without the last digest. Empty if it is to have none.
  std::vector<std::string> inputs;
  std::string inputs_stamps;  // With their links. There is no receipt unless they still have these.
  std::vector<SideFile> side_files;
  bool writes_clients_file = false;  // The one that is the client's stdout.
};

// By the attempt's ID, since a restore of etcd may give its number out again.
inline std::string claim_of(std::string_view receipt, JobId attempt) {
  const std::size_t name = receipt.rfind('/') + 1;
  return std::string(receipt).insert(name, fmt::format("claim{}.{}-", attempt.number, attempt.birth));
}

}  // namespace vproc::frames

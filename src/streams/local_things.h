// What the rules for ties ask of a machine, through FileSystem::tend. All of it is plain data.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/timers.h"
#include "vproc/ties.h"

namespace vproc::local {

// Gives Reply::exist. A thing that cannot be looked at counts as there.
struct Look {
  std::vector<Thing> things;
  bool stops_at_first = false;  // That exists.
  std::vector<std::string>
      flush;  // Shared files, whose bytes are sent to the file server if no thing exists.
};

struct Entry {
  std::string path;
  std::uint32_t mode = 0;  // As st_mode.
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  Duration age{};      // Since it was made.
  std::string target;  // Of a link.
  bool is_in_use = false;
  int error = 0;  // Why it, or a folder's contents, cannot be read.
};

// Gives Reply::entries: the path's own, and with `whole` all below it, each folder before its contents.
struct Survey {
  std::string path;
  bool whole = false;
};

// Gives Reply::bytes.
struct Read {
  std::string path;
  std::uint64_t offset = 0, limit = 0;
};

// Makes an entry and the folders above it, following no link. A regular file is gathered in a draft
// until its last byte has come. Where the file system allows, the draft has no name, and so ends with the
// job's agent. Otherwise it is called `draft`, beside the file. EEXIST if something different has the name,
// unless `may_replace` and that is a file of the user's which was last changed before the entry was made.
struct Put {
  Entry entry;
  bool may_replace = false;
  std::string draft;
  std::uint64_t offset = 0;
  std::string bytes;

  bool is_last() const { return offset + bytes.size() >= entry.size; }
};

// For a draft whose last piece will not come.
struct Discard {
  std::string path;  // The draft's name, in its folder.
};

// Gives Reply::paths: where each of these leads, through links.
struct Follow {
  std::vector<std::string> paths;
};

// Removes those that are still as they were surveyed, last first. Folders must be empty by then.
struct Take {
  std::vector<Entry> entries;
};

// A new folder that only the user may enter.
struct MakeFolder {
  std::string path;
};

// With all that is below it, following no link. It need not exist.
struct Remove {
  std::string path;
};

using Request = std::variant<Look, Survey, Read, Put, Discard, Follow, Take, MakeFolder, Remove>;

struct Reply {
  std::vector<std::uint8_t> exist;  // For each thing that was looked at.
  std::vector<Entry> entries;
  std::string bytes;
  std::vector<std::string> paths;
};

}  // namespace vproc::local

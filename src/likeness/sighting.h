// What a machine has at a path that a process uses, and the rule for when two machines have the same there.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "likeness/file_use.h"
#include "ties/places.h"

namespace vproc::likeness {

// A file or a folder, as one machine has it.
struct Stamp {
  std::string path;
  bool is_served = false;  // By a file server.
  bool is_own = false;     // It is in a place that is meant to differ between machines.
  std::uint64_t inode = 0;
  std::uint64_t size = 0;  // Of a folder that is not served: 0 if it is empty.
  std::int64_t modified_ns = 0;
  std::uint64_t digest = 0;  // Of a file's bytes, a link's text or a listed folder's names. Otherwise 0.
  bool is_recent = false;    // It has changed since the job began.
  std::string end;           // Of a program that is not served: its path with no links.
};

// A path is followed name by name, until one is missing or leads to a file server.
struct Sighting {
  std::vector<std::uint64_t> inodes;  // Of the root, and of each name that was found.
  std::uint32_t length = 0;           // Of the start of the path that was found.
  std::uint32_t names_left = 0;
  Stamp last;                 // Its path has no links.
  std::uint32_t type = 0;     // Its S_IFMT bits.
  std::uint32_t entries = 0;  // Of a folder that is listed.
  bool is_runnable = false;
  bool is_changed_by_other = false;  // It is recent, and the job has not changed it: see changes.h.
  bool is_mount_top = false;
  bool is_bare = false;  // An empty folder with nothing mounted on it.
  // The folder that was asked about has an entry from before the job: see Question::bare_folder.
  bool has_filled_folder = false;
  std::uint64_t place = 0;  // The same only for machines that share one kernel and one copy of the file.
  std::map<std::string, std::string> links;  // The text of each on its way, if Question::wants_links.
};

std::string path_without_links(const FileUse& use, const Sighting& seen);
bool has_same_bytes(const Stamp& here, const Stamp& model);

// False for the kernel's files, and for the places that are declared to be each machine's own.
bool is_compared(std::string_view path, const ties::Places& places);
bool is_anything_compared(const ties::Places& places);
// What a machine makes for itself, and its identity. Only a missing mount there is a difference.
bool is_machines_own(std::string_view path);
// The same, or its settings.
bool is_kept_by_each_machine(std::string_view path);
// The same, or what may be a cache. One machine may lack that, but may not have other bytes in it.
bool may_be_lacking(std::string_view path);
bool is_listing_compared(std::string_view path);
// Whether it is on a file server whatever another machine has.
bool is_plainly_served(const FileUse& use, const Sighting& here);
// Whether the model has files of its own where this machine has a file server's, and is not that server.
bool has_own_copy(const Sighting& model, const Sighting& here);
// How a machine fails to give what `model` does: the end of a sentence that begins with its name.
std::optional<std::string> difference(const FileUse& use, const Sighting& here, const Sighting& model);

}  // namespace vproc::likeness

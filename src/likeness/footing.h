// What a command depends on in a machine, its *footing*, and the rule for when two machines give it the same.
#pragma once

#include <optional>
#include <vector>

#include "streams/folder.h"

namespace vproc::likeness {

struct Question {
  WorkingFolder folder;
  std::string command;      // Empty if only the folder matters.
  std::string search_path;  // For a command or an interpreter with no slash.
  std::string entered_by;   // A path that may have led to the folder, through links.

  static Question about(WorkingFolder folder, std::string_view command, std::string_view search_path);
};

// A file or a folder, as one machine has it.
struct Stamp {
  std::string path;
  bool is_served = false;  // By a file server.
  bool is_own = false;     // It is in a place that is meant to differ between machines.
  std::uint64_t inode = 0;
  std::uint64_t size = 0;  // Of a folder that is not served: 0 if it is empty.
  std::int64_t modified_ns = 0;
  std::uint64_t digest = 0;  // Of the bytes of a small file. Otherwise 0.
};

struct Footing {
  std::optional<Stamp> folder;  // If that cannot be found, nothing else is looked for.
  std::vector<Stamp> programs;  // The command's file, and then each interpreter, as far as they are found.
  std::string entered;          // Where Question::entered_by leads, unless that is the folder's own path.
  bool is_very_folder = false;  // Its identity shows it to be the one that was asked about.
};

// Whether no other machine's folder could differ from this one.
bool has_sure_folder(const Footing& here);
// Whether the folder was entered through a link that leads elsewhere on the model. To move would not mend
// that.
bool has_taken_other_link(const Footing& here, const Footing& model);
// How a machine fails to give what `model` does: the end of a sentence that begins with its name.
std::optional<std::string> difference(const Footing& here, const Footing& model);

}  // namespace vproc::likeness

// What a command depends on in a machine, its *footing*, and the rule for when two machines give it the same.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "likeness/sighting.h"
#include "streams/folder.h"

namespace vproc::likeness {

using Tags = std::set<std::string>;

struct Question {
  WorkingFolder folder;
  std::string command;      // Empty if only the folder matters.
  std::string search_path;  // For a command or an interpreter with no slash.
  std::string entered_by;   // A path that may have led to the folder, through links.
  // If its path is not empty, the question is about that alone.
  FileUse file;
  std::int64_t job_began_ns = 0;
  // For the model: the asker has an empty folder after so many names, unless this is 0.
  std::uint32_t bare_folder = 0;
  bool reads_large_files = false;
  Tags tags;                   // Those of the asker's need, if the model lacks any.
  bool enters_server = false;  // The file is looked at as if it were on the machine's own disk.
  bool wants_links = false;

  bool is_about_file() const { return !file.path.empty(); }
  std::uint64_t key_of_command() const;  // Of all that decides which file that is. It is stored.
  static Question about(FileUse file);
  static Question about(WorkingFolder folder, std::string_view command, std::string_view search_path);
};

struct Footing {
  std::optional<Stamp> folder;  // If that cannot be found, nothing else is looked for.
  std::vector<Stamp> programs;  // The command's file, and then each interpreter, as far as they are found.
  std::string entered;          // Where Question::entered_by leads, unless that is the folder's own path.
  bool is_very_folder = false;  // Its identity shows it to be the one that was asked about.
  Sighting file;
  bool lacks_interpreter = false;  // That of the last of `programs`.
};

// Whether no other machine's folder could differ from this one.
bool has_sure_folder(const Footing& here);
// Whether the folder was entered through a link that leads elsewhere on the model. To move would not mend
// that.
bool has_taken_other_link(const Footing& here, const Footing& model);
// Whether some file differs only in its time, so that its bytes must be read.
bool needs_digests(const Footing& here, const Footing& model);
// Whether the command, or an interpreter of its, is missing.
bool lacks_program(const Question& question, const Footing& footing);
// Whether the answer rests on something that the model lacks, and that machines with the asker's tags may
// have.
bool is_matter_of_tags(const Question& question, const Footing& here, const Footing& model);
// How a machine fails to give what `model` does: the end of a sentence that begins with its name.
std::optional<std::string> difference(const Footing& here, const Footing& model);
std::optional<std::string> difference(const Question& question, const Footing& here, const Footing& model);

}  // namespace vproc::likeness

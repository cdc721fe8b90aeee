// The programs and files that each job's model is known to have, which bind the job after that machine has
// gone.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>

#include "base/ids.h"
#include "likeness/footing.h"
#include "likeness/marks.h"
#include "vproc/types.h"

namespace vproc::likeness {

// An entry of a model's log. It is stored.
struct ModelsFacts {
  Marks marks;
  std::map<std::string, std::string> links;  // The text of each.
  std::map<FileUse, Sighting> files;
  std::vector<Stamp> programs;
  std::map<std::uint64_t, std::vector<Stamp>> commands;  // By Question::key_of_command.

  bool empty() const { return marks.empty() && files.empty() && programs.empty(); }
};

class KnownPrograms {
 public:
  void note(JobId job, const FileUse& file, const Footing& footing);
  void note_earlier_programs(const Job& job);  // Unless something else is known of them.
  // With what the model has in place of the things of the same paths.
  Footing as_on_model(JobId job, const Question& question, Footing footing) const;
  bool has_all_of(JobId job, const FileUse& file, const Footing& footing) const;

  bool note(JobId job, const ModelsFacts& facts);  // False if there is no room for them.
  void note_log_read(JobId job, ViewNumber view) { jobs_[job].log_read_in = view; }
  std::optional<ViewNumber> log_read_in(JobId job) const;

  void note(JobId job, const Marks& marks);
  Mark mark_of(JobId job, ItemKey item) const;  // Of something that the model has.
  Mark as_on_model(JobId job, const Item& item, Mark own) const;

  void keep_only(const std::function<bool(JobId)>& is_wanted);
  bool empty() const { return jobs_.empty(); }

 private:
  struct Known {
    std::map<std::string, Stamp> programs;
    std::map<FileUse, Sighting> files;
    absl::flat_hash_set<std::string> paths;  // Of both.
    absl::flat_hash_map<ItemKey, Mark> marks;
    std::map<std::string, std::string> links;  // These two come only from the log.
    std::map<std::uint64_t, std::vector<Stamp>> commands;
    std::optional<ViewNumber> log_read_in;
  };

  bool has_something_at(JobId job, const std::string& path) const;
  bool lacks(JobId job, std::string_view path) const;
  void heed_marks(JobId job, const FileUse& file, Sighting& seen) const;

  std::map<JobId, Known> jobs_;
};

}  // namespace vproc::likeness

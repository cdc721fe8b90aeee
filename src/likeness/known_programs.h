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

class KnownPrograms {
 public:
  void note(JobId job, const FileUse& file, const Footing& footing);
  void note_earlier_programs(const Job& job);  // Unless something else is known of them.
  // With what the model has in place of the things of the same paths.
  Footing as_on_model(JobId job, const FileUse& file, Footing footing) const;
  bool has_all_of(JobId job, const FileUse& file, const Footing& footing) const;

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
  };

  void heed_marks(JobId job, const FileUse& file, Sighting& seen) const;

  std::map<JobId, Known> jobs_;
};

}  // namespace vproc::likeness

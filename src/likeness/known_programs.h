// The programs and files that each job's model is known to have, which bind the job after that machine has
// gone.
#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "likeness/footing.h"

namespace vproc::likeness {

class KnownPrograms {
 public:
  void note(JobId job, const FileUse& file, const Footing& footing);
  // With what the model has in place of the things of the same paths.
  Footing as_on_model(JobId job, const FileUse& file, Footing footing) const;
  bool has_all_of(JobId job, const FileUse& file, const Footing& footing) const;

  void keep_only(const std::function<bool(JobId)>& is_wanted);
  bool empty() const { return jobs_.empty(); }

 private:
  struct Known {
    std::map<std::string, Stamp> programs;
    std::map<FileUse, Sighting> files;
  };

  std::map<JobId, Known> jobs_;
};

}  // namespace vproc::likeness

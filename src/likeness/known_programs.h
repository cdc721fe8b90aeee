// The programs that each job's model is known to have, which bind the job after that machine has gone.
#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "likeness/footing.h"

namespace vproc::likeness {

class KnownPrograms {
 public:
  void note(JobId job, const std::vector<Stamp>& programs);
  // With the model's programs in place of those of the same paths.
  Footing as_on_model(JobId job, Footing footing) const;
  bool has_all_of(JobId job, const Footing& footing) const;

  void keep_only(const std::function<bool(JobId)>& is_wanted);
  bool empty() const { return jobs_.empty(); }

 private:
  const Stamp* find(JobId job, const std::string& path) const;

  std::map<JobId, std::map<std::string, Stamp>> jobs_;
};

}  // namespace vproc::likeness

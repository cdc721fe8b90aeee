// The local names that each job has looked at on this node. What the job then writes under such a name may
// depend on what this machine had there, so it must not replace another machine's file, which it never saw.
#pragma once

#include <map>
#include <unordered_set>

#include "vproc/kernel.h"

namespace vproc::ties {

class Looks {
 public:
  Looks(Timers& timers, Kernel& kernel);

  // False if the job has looked in just that way before, or at too many names.
  bool note(const Vproc& process, const Looked& look);
  // Whether the job may have seen what had that name, or that nothing had.
  bool has_seen(JobId job, std::string_view path) const;
  bool has_missed(JobId job, std::string_view path) const { return has(job, Looked::How::missed, path); }
  bool has_tried_to_remove(JobId job, std::string_view path) const;
  bool has_locked(JobId job, std::string_view path) const { return has(job, Looked::How::locked, path); }
  // Whether it has been told of home's file of that name.
  bool has_heard_of(JobId job, std::string_view path) const { return has(job, Looked::How::stood_in, path); }
  bool is_sure_to_have_made(JobId job, std::string_view folder) const;
  std::size_t size() const { return jobs_.size(); }

 private:
  struct Record {
    std::unordered_set<std::size_t> hashes;
    bool is_full = false;  // Every name then counts as seen.
    Charge charge;
  };

  bool has(JobId job, Looked::How how, std::string_view path) const;
  void sweep();

  Kernel& kernel_;
  std::map<JobId, Record> jobs_;
  Timer sweep_timer_;
};

}  // namespace vproc::ties

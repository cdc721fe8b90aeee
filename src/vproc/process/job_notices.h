// Passes a notice to the job's record, and keeps the job from being seen to end before the notice is stored.
//
// Until then the notice also goes with each exit report and each move of the job's processes. So this node's
// death loses it only together with every process that came after it.
#pragma once

#include <absl/container/btree_map.h>

#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/notice.h"
#include "vproc/process/presences.h"

namespace vproc {

class JobNotices {
 public:
  JobNotices(const Roster& roster, const KernelHooks& hooks, Presences& presences);

  void add(JobId job, const Notice& notice, std::function<void()> stored);  // See Kernel::add_notice.
  // A process may ask for any number of notices. Only those that a record would have room for are passed on.
  void add_for(Resident& process, const Notice& notice);
  // What a process of the job must take along to another node, and its arrival there.
  Notices unstored(JobId job) const;
  void adopt(Resident& process, const Notices& brought);
  // For a notice that may yet come. The job is not seen to end until the result has been called.
  std::function<void()> expect(JobId job);
  void note_doubt(JobId job);  // That some output of the job was not waited for, and may be lost.

 private:
  struct Unstored {
    Notices notices;
    std::size_t count = 0;
  };

  const Roster& roster_;
  const KernelHooks& hooks_;
  Presences& presences_;
  absl::btree_map<JobId, Unstored> unstored_;
};

}  // namespace vproc

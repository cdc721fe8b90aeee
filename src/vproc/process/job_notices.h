// Passes a notice to the job's record, and keeps the job from being seen to end before the notice is stored.
#pragma once

#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/notice.h"
#include "vproc/process/presences.h"

namespace vproc {

class JobNotices {
 public:
  JobNotices(const Roster& roster, const KernelHooks& hooks, Presences& presences);

  void add(JobId job, const Notice& notice, std::function<void()> stored);  // See Kernel::add_notice.
  // For a notice that may yet come. The job is not seen to end until the result has been called.
  std::function<void()> expect(JobId job);
  void note_doubt(JobId job);  // That some output of the job was not waited for, and may be lost.

 private:
  const Roster& roster_;
  const KernelHooks& hooks_;
  Presences& presences_;
};

}  // namespace vproc

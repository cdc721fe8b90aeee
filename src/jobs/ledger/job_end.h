// When a job may be put on record as ended.
#pragma once

#include "base/callbacks.h"
#include "vproc/kernel.h"

namespace vproc::ledger {

// Gives what to call once the job itself has no process left. `done` follows when the same is true of the
// earlier attempts that it has `overlapped`.
inline std::function<void()> after_earlier_attempts(Kernel& kernel, std::vector<JobId> overlapped,
                                                    std::function<void()> done) {
  return [&kernel, overlapped = std::move(overlapped), done = std::move(done)] {
    if (overlapped.empty()) return done();
    const auto one_less = after_all(overlapped.size(), done);
    for (const JobId attempt : overlapped) kernel.await_job_end(attempt, /*leader_gone=*/true, one_less);
  };
}

}  // namespace vproc::ledger

// What an unfinished job is waiting for.
#pragma once

#include <functional>
#include <string>

#include "jobs/job_record.h"
#include "vproc/kernel.h"

namespace vproc {

// `done` is given a phrase for the user, or nothing if the job is simply running. It is advice: the job may
// have gone on by then. It costs a list of the job only if the job has no leader or a node is suspect.
void diagnose(const Roster& roster, Kernel& kernel, const JobRecord& job,
              std::function<void(std::string)> done);

// The same for a job that has been told to end or stop, and is slow to. It always has a phrase, and gives it
// within `patience` whoever is silent.
void explain_delay(const Roster& roster, Kernel& kernel, JobId job, Duration patience,
                   std::function<void(std::string)> done);

// The same, but the phrase is empty unless silent nodes are all that the job waits for.
void explain_silence(const Roster& roster, Kernel& kernel, JobId job, Duration patience,
                     std::function<void(std::string)> done);

}  // namespace vproc

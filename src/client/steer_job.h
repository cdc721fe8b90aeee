// Reads or changes a job's priority and limits.
#pragma once

#include "client/client.h"
#include "client/job_requests.h"

namespace vproc::client {

void steer_job(Client& client, JobId job, const room::SettingsChange& change,
               std::function<void(Answer<SteerJob::Reply>)> done);

}  // namespace vproc::client

// The list of jobs, which a node gives a page at a time.
#pragma once

#include "client/client.h"
#include "client/job_requests.h"

namespace vproc::client {

// In order of starting. It has every job that was listed throughout the call, or only `job`.
void list_jobs(Client& client, std::optional<JobId> job,
               std::function<void(Answer<std::vector<JobRow>>)> done);
Answer<std::vector<JobRow>> list_jobs(Client& client, std::optional<JobId> job);  // Waits for the answer.

}  // namespace vproc::client

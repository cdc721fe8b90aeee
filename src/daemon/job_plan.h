// All that is needed to run a job, or to run it again from another node and under a later build.
#pragma once

#include "client/job_requests.h"
#include "daemon/session.h"

namespace vproc {

struct JobPlan {
  Caller caller;
  client::StartJob request;
  std::string home;  // The machine on which it was started. Empty for a first attempt.
  ProgramNeeds usual_needs;
};

// For JobRecord::plan. Only a detached job has one, and a later attempt reads its script for itself.
std::string encode_stored_plan(const JobPlan& plan);
std::optional<JobPlan> decode_stored_plan(std::string_view bytes);

}  // namespace vproc

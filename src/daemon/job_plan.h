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
  std::string receipts;             // As in Job. Empty for a first attempt.
  std::uint32_t first_retries = 0;  // Of the first attempt. Each `vp resume` has as many again.
  room::JobSettings settings;  // To begin with. A later attempt has those with which the one before it ended.
  bool awaits_directory = false;  // Nobody has asked for this attempt, and a file server may be starting too.
  ModelsPrograms programs;        // As Job::earlier_programs.
  std::set<std::string> mounts;   // That every machine had as the first attempt began.
  std::set<std::string> homes_mounts;  // That `home` had then, if it takes work.
  bool was_operator = false;           // Its user, as this attempt or an earlier one began.
  std::string script_copy;             // Its name in `receipts`, if the script is too long to be stored.
  bool heeds_first_line = false;       // As in Briefing.
  bool was_resumed = false;            // This attempt or an earlier one.
  std::vector<std::int64_t> earlier_ends_ms;  // As in Job.
};

// For JobRecord::plan.
std::string encode_stored_plan(JobPlan plan);
std::optional<JobPlan> decode_stored_plan(std::string_view bytes);
// From a record that has its plan. The error is for the job's user.
tl::expected<JobPlan, std::string> plan_next_attempt(const JobRecord& ended);

}  // namespace vproc

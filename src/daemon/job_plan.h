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
  std::vector<NodeId> other_seats;            // Where it then looks for its directory.
  ModelsPrograms programs;                    // As Job::earlier_programs.
  bool has_jury = false;                      // As in Job.
  bool was_operator = false;                  // Its user, as this attempt or an earlier one began.
  std::string script_copy;                    // Its name in `receipts`. Only a long script is put there.
  std::string input_copy;                     // The same for its input.
  bool heeds_first_line = false;              // As in Briefing.
  std::vector<Redo> redos;                    // As in Job.
  bool was_resumed = false;                   // This attempt or an earlier one.
  std::optional<std::string> submitted_on;    // As in Job. A plan that lacks it means `home`.
  std::vector<JobId> overlapped;              // As in JobRecord.
  std::optional<std::uint32_t> ticket_stamp;  // As in Job.
  std::int64_t model_log_since_ns = 0;        // These two are as in Job.
  ModelLogState model_log = ModelLogState::none;
  std::optional<Uid> begun_by;       // As in JobRecord.
  bool is_resumed_by_other = false;  // As in Briefing. The last `vp resume` counts.

  // It has been resumed, and no attempt has read the file since.
  bool lacks_script() const { return heeds_first_line && script_copy.empty() && !request.launch.script; }
};

inline constexpr std::size_t longest_stored_script = 8 << 10, longest_stored_input = 256 << 10;

// For JobRecord::submitted.
std::string encode_submitted(const JobPlan& plan);
// For JobRecord::plan.
std::string encode_stored_plan(JobPlan plan);
std::optional<JobPlan> decode_stored_plan(std::string_view bytes);
// From a record that has its plan. The error is for the job's user.
tl::expected<JobPlan, std::string> plan_next_attempt(const JobRecord& ended);

}  // namespace vproc

#include "sim/model/jobs.h"

namespace vproc::sim {

void Jobs::end(JobId job) {
  for (Process* process : world_.possible_members(Scope::of(job), 0)) {
    PROMISE(world_, process->finished != never || world_.is_at_risk(*process),
            "Jobs: job {} was said to have ended before {} did", name_of(leader_of(job)),
            name_of(process->pid));
    process->denial = "Jobs: its job was said to have ended";
  }
}

void Jobs::check_record(JobId job, Stamp call, const Result<JobRecord>& answer) {
  const Process& leader = world_.at(leader_of(job));
  if (!answer) {
    const bool excused = is_retryable(answer.error()) ? !world_.is_calm() : leader.listed > call;
    PROMISE(world_, excused, "Jobs: the ledger says of {}: {}", name_of(leader.pid),
            describe(answer.error()));
    return;
  }
  if (!answer->ended) return;
  end(job);
  const Status status = answer->status.value_or(Status::continued());
  const bool truthful =
      status == Status::node_failure() ? world_.is_at_risk(leader) : status == leader.reported;
  PROMISE(world_, truthful && final_statuses_.try_emplace(job, status).first->second == status,
          "Jobs: {} was wrongly said to have ended as {}", name_of(leader.pid), name_of(status));
}

}  // namespace vproc::sim

// A job over all its attempts, from its records, its processes and the history. It blocks, as inquiry.h does.
#pragma once

#include "cli/history/inquiry.h"
#include "cli/history/needs.h"
#include "client/job_requests.h"

namespace vproc::cli {

struct Shot {
  JobId first;  // Of the attempts that are listed.
  client::JobRow latest;
  // Those of the latest attempt, in the order in which they were queued. Until that has ended, there follow
  // those of the earlier ones that it has yet to come to.
  std::vector<ShotNeed> needs;
  std::vector<Gap> gaps;

  // The needs that any of the words of NAMES mean, in the same order. It fails if any word means none.
  client::Answer<std::vector<const ShotNeed*>> select(const std::vector<std::string>& names) const;
  // Says what may be missing, and gives the status with which a command that has shown the needs is to exit.
  int report_gaps() const;
};

client::Answer<Shot> read_shot(client::Client& cluster, JobId any_attempt);
// Even after the job's end, a need that has a receipt then has the attempt that earned it.
client::Answer<Shot> read_shot_in_detail(client::Client& cluster, JobId any_attempt);
// The same, and those of earlier attempts that the latest never came to.
client::Answer<Shot> read_every_need(client::Client& cluster, JobId any_attempt);

}  // namespace vproc::cli

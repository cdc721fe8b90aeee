// Tells users what has befallen their jobs' agents on this node.
#pragma once

#include "files/real_files.h"
#include "jobs/stalls.h"
#include "node/node.h"

namespace vproc {

class AgentReports {
 public:
  AgentReports(Node& node, agent::Agents& agents, RealFiles& files, Stalls& stalls);

  // Call it often. It costs nothing while no call has stalled.
  void look_for_stalls(Instant now);
  bool is_program_stalled(JobId job) const;

 private:
  Node& node_;
  const RealFiles& files_;
  Stalls& stalls_;
  std::map<JobId, std::string> stalled_programs_;  // Heard of since the last look.
  std::map<JobId, Instant> last_stalls_;           // When each of the latest was heard of.
  Instant next_look_{};
};

}  // namespace vproc

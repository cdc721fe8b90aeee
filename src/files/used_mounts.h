// The shared mounts that a job has used on this node, and the flush that its daemon may ask of them. A
// stalled mount that the job has never touched holds up no such flush.
#pragma once

#include <map>
#include <string>

#include "agent/agents.h"

namespace vproc::files {

struct FlushMounts {
  std::uint64_t id = 0;
};
struct MountsFlushed {
  std::uint64_t id = 0;
};

// For an agent, whose process serves one job. The first may be called on any thread.
void note_use_of_mount(std::uint64_t device, const std::string& folder);
void serve_flushes(agent::Agent& agent);

// The daemon's side.
class MountFlushes {
 public:
  explicit MountFlushes(agent::Agents& agents);
  // False if the job has no agent here. `done` is also called if that is lost, which fails the job.
  bool flush(JobId job, std::function<void()> done);

 private:
  struct Pending {
    std::shared_ptr<agent::AgentLink> link;
    std::function<void()> done;
  };
  void finish(const agent::AgentLink& link, std::uint64_t id);

  agent::Agents& agents_;
  std::map<std::uint64_t, Pending> pending_;
  std::uint64_t last_id_ = 0;
};

}  // namespace vproc::files

// The half of the native host that runs in a job's agent, under the job's user. It starts and traces the
// job's real programs on this node. The daemon's half is native_host.h.
#pragma once

#include <memory>
#include <vector>

#include "agent/agent.h"
#include "files/file_server.h"
#include "procview/directory.h"

namespace vproc {
namespace native {
struct Services;
}

// One at a time in a process, since it takes over SIGCHLD. Until the first program runs it holds no process,
// thread or descriptor.
class NativeAgent {
 public:
  NativeAgent(agent::Agent& agent, files::FileServer& files);
  ~NativeAgent();

  std::vector<pid_t> real_threads() const;  // Of all its programs.

  procview::Directory& directory();

  // The main function of the agent's helpers, which fork its programs.
  static void run_zygote(os::Fd agent);

 private:
  std::unique_ptr<native::Services> services_;
};

}  // namespace vproc

// Hosts unmodified x86-64 Linux programs as vprocs. docs/native.md says what works.
//
// This is the daemon's half, which touches no real process. Each job's programs are run by that job's agent,
// whose half is native_agent.h.
#pragma once

#include <memory>
#include <vector>

#include "agent/agents.h"
#include "base/host_port.h"
#include "files/real_files.h"
#include "node/node.h"
#include "streams/launcher.h"
#include "streams/streams.h"
#include "ties/places.h"

namespace vproc {
namespace likeness {
class Likeness;
}
namespace stand_in {
struct Services;
}

// For a layer that has the kernel limit programs. All are optional.
struct ProgramHooks {
  // The process has begun to run here, as that real process if its agent is honest.
  std::function<void(const Vproc& process, pid_t real_pid)> running;
  // It is about to be frozen or ended. If it runs here again, `running` is called again.
  std::function<void(const Vproc& process)> leaving;
  std::function<void(const Vproc& process)> ending;  // Once, whether it was running, frozen or stopped.
  // Asked once about a program that SIGKILL has ended, if we did not send it.
  std::function<bool(const Vproc& process)> was_killed_for_memory;
  likeness::Likeness* likeness = nullptr;  // Without it, all machines are taken to be alike.
};

// One for each incarnation. It adds itself to the node's kernel.
class NativeHost final : public Host, public Launcher {
 public:
  // Makes the managed shell that takes the place of a program which has executed vsh.
  using StartShell = std::function<std::unique_ptr<Pproc>(Program)>;

  // `places` is empty if there is only one machine. Without `may_copy_ahead`, a program is frozen for the
  // whole of a move.
  NativeHost(Node& node, Streams& streams, agent::Agents& agents, RealFiles& files, StartShell start_shell,
             std::optional<ties::Places> places = {}, bool may_copy_ahead = false);
  ~NativeHost() override;

  ProgramHooks& hooks();
  // A drain, or a move by force, may cut programs' connections to these.
  void allow_cutting(std::vector<HostPort> servers);
  void name_cluster(std::string name);  // For files/own_tapes.h.
  void note_new_job(JobId job);         // It begins on this node.

  static bool can_copy_ahead();  // Whether this kernel has the means, and lets us use them.

  OrErrno<std::unique_ptr<Pproc>> launch(Program program) override;
  std::unique_ptr<Pproc> restore(Reader& image, NodeId from) override;

 private:
  std::shared_ptr<stand_in::Services> services_;
};

}  // namespace vproc

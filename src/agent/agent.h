// What the parts inside an agent are given. An agent is a process that does one job's work on one node, under
// that job's user: docs/internals/agents.md.
#pragma once

#include "agent/channel.h"
#include "agent/prompt_calls.h"
#include "agent/workers.h"
#include "base/timers.h"
#include "vproc/types.h"

namespace vproc::agent {

class Agent {
 public:
  struct Surroundings {
    os::Fd spawner;                // Invalid for an agent inside its node's own process.
    std::function<void()> on_end;  // The daemon has gone.
    // These two are for an agent inside its node's own process.
    std::function<void()> let_node_run;
    void (*helper)(os::Fd agent) = nullptr;
  };

  Agent(boost::asio::io_context& loop, Job job, os::Fd daemon, Surroundings surroundings);
  Agent(const Agent&) = delete;
  ~Agent();

  boost::asio::io_context& loop() { return loop_; }
  const Job& job() const { return job_; }
  Channel& channel() { return *channel_; }
  Workers& workers() { return workers_; }
  PromptCalls& prompt_calls() { return prompt_calls_; }

  // Whether a spawner watches over this process's group, in which all its programs must then stay.
  bool is_fenced() const { return static_cast<bool>(spawner_); }

  // Call before starting a program. A killed agent closes its descriptors before its programs die, and they
  // would read a false end of file. The keeper is a process that shares those descriptors, and so holds them
  // open until the spawner has killed the whole group.
  OrErrno<void> start_keeper();

  // A small process with one thread and no files, under our user and in our group, but the spawner's child.
  // It may be traced by us. Unless `clock_lead` is zero, the monotonic clocks of what it forks or executes
  // are that far ahead of ours; EPERM if the spawner lacks the privilege. Unless fenced, it is
  // our own child, and `clock_lead` must be zero.
  struct Helper {
    pid_t pid = 0;
    os::Fd socket;  // SOCK_SEQPACKET. The helper's main function is given the other end.
  };
  OrErrno<Helper> start_helper(Duration clock_lead);
  OrErrno<Helper> start_search_for_close_watches();  // Only if fenced: see FindCloseWatches.

  // Helpers, and so programs, are in a mount namespace where /proc is the job's own, if the spawner could
  // make one. The agent stays in the machine's. `serve` is given the FUSE device when the first helper has
  // started.
  void on_proc_mounted(std::function<void(os::Fd device)> serve) { serve_proc_ = std::move(serve); }
  // These are -1 if there is none, or none yet. Only `mount_proc` starts a helper to make one.
  int proc_root() const { return proc_root_.get(); }
  int mount_namespace() const { return mount_namespace_.get(); }
  int programs_root() const { return programs_root_.get(); }  // The folder "/" in that namespace.
  OrErrno<void> mount_proc();

 private:
  OrErrno<Helper> ask_spawner(const std::string& request);
  OrErrno<Helper> fork_helper() const;

  boost::asio::io_context& loop_;
  Job job_;
  os::Fd spawner_;
  void (*helper_)(os::Fd agent);
  std::shared_ptr<Channel> channel_;
  Workers workers_;
  PromptCalls prompt_calls_{loop_};
  bool has_keeper_ = false;
  bool has_had_helper_ = false;
  std::function<void(os::Fd)> serve_proc_;
  os::Fd proc_root_, mount_namespace_, programs_root_;
};

// Makes the parts of an agent, which register their messages. The result owns them.
using MakeParts = std::function<std::shared_ptr<void>(Agent&)>;

}  // namespace vproc::agent

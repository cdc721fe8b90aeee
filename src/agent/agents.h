// A node's agents, as its daemon sees them: docs/internals/agents.md. The daemon never waits for an agent,
// and believes it only about its own job.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>

#include "agent/agent.h"
#include "agent/channel.h"
#include "agent/permits.h"
#include "agent/spawner_link.h"
#include "agent/user_limits.h"
#include "base/lifetime.h"

namespace vproc::agent {

class Agents;

// What a job wants an agent for. Each may have one when those before it must wait, so that a frame which
// holds room never waits for jobs that are queued behind it.
enum class Purpose : std::uint8_t {
  files,
  frames,    // What one that holds room may be waiting for, such as the reopening of its log.
  programs,  // The job has its permit.
};

// One job's agent on this node. Once it is lost it stays so, and the job's next need starts another.
class AgentLink : public std::enable_shared_from_this<AgentLink> {
 public:
  struct Loss {
    int error = 0;    // For the calls that fail by it.
    std::string why;  // A clause, such as "it was killed".
    bool was_in_use = false;
  };

  const Job& job() const { return job_; }
  const std::optional<Loss>& loss() const { return loss_; }

  // These do nothing once it is lost.
  template <class Message>
  void send(const Message& message) {
    channel_->send(message);
  }
  std::size_t backlog() const { return channel_->backlog(); }
  void when_drained(std::function<void()> callback) { channel_->when_drained(std::move(callback)); }

  // An agent in this process handles the urgent messages that it has been sent, before this returns. It needs
  // that because its node then uses files directly, and not by messages that would come after those.
  void keep_in_step();

  // Has the spawner send SIGKILL to one of the agent's programs, whatever state the agent is in.
  void kill(pid_t real_pid);
  // For an agent that lies, or does not do as it is told. It and all its programs have been sent SIGKILL when
  // this returns. The listeners of Agents::on_lost hear of it in a later step.
  void dismiss(std::string why) { lose({agent_lost, std::move(why)}); }

 private:
  friend class Agents;
  AgentLink(Agents& agents, Job job) : agents_(&agents), job_(std::move(job)) {}
  void lose(Loss loss);
  void end(Loss loss);

  Agents* agents_;  // Null once it has ended.
  Job job_;
  std::shared_ptr<Channel> channel_;
  os::Fd tripwire_;
  std::shared_ptr<void> in_process_;  // The agent itself, if it is in this process.
  Agent* agent_in_process_ = nullptr;
  std::optional<Loss> loss_;
  std::uint64_t last_asked_ = 0;  // By Agents::requests_.
  bool has_chores_ = false;
  int idle_sweeps_ = 0;
  int deaf_sweeps_ = 0;
  std::uint64_t written_by_last_sweep_ = 0;
};

class Agents {
 public:
  // Agents are processes, started by a spawner. The binary's main function must know spawner_name.
  // Spawners hold `lifeline`, the held end of an os::Lifeline, until their programs have ended.
  Agents(boost::asio::io_context& loop, Deliver deliver, UserLimits limits, int lifeline = -1);
  // Agents are objects in this process and on this loop, for a node that serves only its own user.
  struct InProcess {
    MakeParts make_parts;
    void (*helper)(os::Fd agent) = nullptr;  // What Agent::start_helper's process runs.
    std::function<void()> take_turn;         // Runs what `deliver` was given, for Channel::wait_until.
  };
  Agents(boost::asio::io_context& loop, Deliver deliver, InProcess in_process);
  Agents(const Agents&) = delete;
  ~Agents();  // Kills them all, and calls no listener.

  // Starts it if need be, as soon as its user and the node may have another. Messages may be sent at once. It
  // ends about a second after the last holder lets go.
  OrErrno<std::shared_ptr<AgentLink>> of(const Job& job, Purpose purpose = Purpose::files);

  std::shared_ptr<AgentLink> find(JobId job) const;  // Null if the job has none here now.
  // The job of each agent that is a process, by its PID, which names the process group of its programs.
  std::map<pid_t, JobId> groups() const;
  bool has_any() const { return !links_.empty() || !unstarted_.empty(); }
  Permits& permits() { return permits_; }
  // The listener is asked to let go of the agent of a job that has no programs here, and says if it may.
  void on_shortage(std::function<void(JobId, bool& may_end)> listener) { let_go_ = std::move(listener); }

  // `handler(AgentLink&, Message)` runs in a turn of the node.
  template <class Message, class Handler>
  void on(Handler handler) {
    handlers_.add<Message>(std::move(handler));
  }
  // By then the agent and all its programs have been sent SIGKILL, and no message of its will come.
  void on_lost(std::function<void(AgentLink&)> listener) { listeners_.push_back(std::move(listener)); }

  // `greet` may send each new agent its first messages.
  void on_started(std::function<void(AgentLink&)> greet) { greet_ = std::move(greet); }

  // Call at each renewal. Agents and their programs freeze once CLOCK_BOOTTIME reads `deadline`, even if the
  // daemon is stopped.
  void renew_lease(Duration deadline);

  // Call before the first agent starts. See StartAgent and farm_tmp_fd.
  void give_farm_tmp(int space, std::string cluster) {
    farm_tmp_ = space;
    cluster_ = std::move(cluster);
  }
  std::function<std::vector<std::string>(const Job&)> covered_for = [](const Job&) {
    return std::vector<std::string>();
  };

  StartAgent setting_for(const Job& job) const {
    return {job, limits_.processes, cluster_, covered_for(job)};
  }

  const UserLimits& limits() const { return limits_; }
  // Even while there is no agent. It has the memory that outlasts them: see os/users_memory.h.
  void keep_spawner() { keeps_spawner_ = true; }

 private:
  friend class AgentLink;
  using Links = std::map<JobId, std::shared_ptr<AgentLink>>;

  OrErrno<bool> try_to_start(const std::shared_ptr<AgentLink>& link, Purpose purpose);
  void start_waiting();
  void start_waiting_later();
  std::size_t thin_out(std::optional<Uid> user, std::size_t wanted);
  OrErrno<void> start_process(AgentLink& link, os::Fd agents_end);
  void start_in_process(AgentLink& link, os::Fd agents_end);
  Channel::Hooks hooks_for(AgentLink& link);
  void lose_spawner();
  void announce_loss(std::shared_ptr<AgentLink> link);
  void sweep_later();
  void sweep();
  void dismiss_the_deaf();

  boost::asio::io_context& loop_;
  Deliver deliver_;
  UserLimits limits_;
  int lifeline_;
  int farm_tmp_ = -1;
  std::string cluster_;
  std::optional<InProcess> in_process_;
  Handlers<AgentLink&> handlers_;
  std::vector<std::function<void(AgentLink&)>> listeners_;
  std::function<void(AgentLink&)> greet_;
  std::function<void(JobId, bool& may_end)> let_go_ = [](JobId, bool&) {};

  Permits permits_;
  Links links_, unstarted_;
  std::map<std::pair<Uid, Purpose>, std::deque<JobId>> lines_;  // They may name jobs that no longer wait.
  std::uint64_t requests_ = 0;
  boost::asio::steady_timer line_timer_;
  bool will_start_waiting_ = false;
  std::unique_ptr<SpawnerLink> spawner_;
  Duration lease_deadline_{};
  boost::asio::steady_timer sweep_timer_;
  bool keeps_spawner_ = false;
  bool will_sweep_ = false;
  int sweeps_without_agents_ = 0;
  Lifetime lifetime_;
};

}  // namespace vproc::agent

// The daemon's part of a job's /proc. For an agent that asks, it lists the job, and then has the agents of
// the nodes in that list portray their programs. A call such as setpriority on another node's program goes
// the same way.
#pragma once

#include <map>

#include "agent/agents.h"
#include "node/node.h"
#include "procview/messages.h"

namespace vproc::procview {

class Census {
 public:
  using HomesOfFiles = std::function<std::vector<NodeId>(JobId)>;  // As Streams has it.
  Census(Node& node, agent::Agents& agents, HomesOfFiles homes_of_files);

 private:
  struct WantPortraits;
  struct Portraits;

  // An agent's question.
  struct Query {
    std::weak_ptr<agent::AgentLink> asker;
    Ask ask;
    JobId job;
    Instant deadline;
    std::map<std::uint32_t, Entry> entries;
    std::size_t awaited = 1;  // Listings, batches and strays.
    std::vector<Pid> strays;  // They were not where they were listed, and are to be looked for again.
    std::optional<Outcome> outcome;
    std::set<NodeId> asked;
  };
  // Some of a query's processes, whose node has been asked for them.
  struct Batch {
    std::uint64_t query = 0;
    Incarnation node;
    std::vector<Pid> pids;
  };
  // Another node's batch, for which an agent here has been asked.
  struct Sitting {
    const agent::AgentLink* agent = nullptr;
    Incarnation asker;
    std::uint64_t batch = 0;
    std::vector<Pid> present, absent;
    bool is_adjusting = false;
    std::optional<Outcome> refusal;
    std::vector<NodeId> homes;
  };

  void on_ask(agent::AgentLink& link, const Ask& ask);
  void list(std::uint64_t id, Scope scope);
  void on_listed(std::uint64_t id, Result<Listing> listing);
  void send_batch(std::uint64_t id, NodeId node, std::span<const Pid> pids);
  void on_portraits(Portraits answer);
  void end_step(std::uint64_t id);
  void give_up(std::uint64_t id);
  void review();

  void on_wanted(Incarnation from, const WantPortraits& want);
  void on_portrayed(const agent::AgentLink& link, Portrayed answer);
  void on_agent_lost(const agent::AgentLink& link);

  Node& node_;
  agent::Agents& agents_;
  const HomesOfFiles homes_of_files_;
  std::map<std::uint64_t, Query> queries_;
  std::map<std::uint64_t, Batch> batches_;
  std::map<std::uint64_t, Sitting> sittings_;
  std::uint64_t last_id_ = 0;
  Timer review_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::procview

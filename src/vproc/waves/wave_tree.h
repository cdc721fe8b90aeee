// Takes a wave to a set of nodes and brings back their findings, through relays and round slow ones.
//
// Invariant: a node answers only when the members that it had already sent away have landed. Otherwise a
// member could leave before the wave came, and arrive after the wave was retired.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/in_flight.h"
#include "vproc/routing/broadcasts.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/findings.h"
#include "vproc/waves/wave.h"

namespace vproc {

class WaveTree {
 public:
  enum class Round : std::uint8_t {
    deliver,  // Wait for members in flight.
    flush,    // And for zombies in flight: afterwards, every member has been seen. Brings back rows.
    collect,  // Wait only for children in doubt, and bring back the rows found since.
    linger,   // After SIGSTOP: wait until it has taken effect. See Stops.
    resume,   // The same after SIGCONT, which does not wait for the stops that have followed it.
    glance,   // As collect, for a partial listing: bring back all the rows.
    flood,    // As collect, for a signal whose tracker is late. It goes to every node.
  };
  using Token = std::uint64_t;
  using Progress = std::function<void(Findings&& findings, bool complete)>;

  WaveTree(const Roster& roster, Timers& timers, Post& post, const KernelOptions& options,
           InFlight& in_flight, ActiveWaves& active_waves, Broadcasts& broadcasts);

  // `targets` must not be empty. One that dies counts as having answered, with nothing.
  Token start(const Wave& wave, Round round, const NodeSet& targets, Duration reroute_after,
              Progress progress);
  bool may_flood(NodeId tracker) { return broadcasts_.may_go_round(tracker); }
  bool may_flood_for_ctrl_c(NodeId tracker) { return broadcasts_.may_go_round_for_ctrl_c(tracker); }
  void cancel(Token token) { passes_.erase(token); }
  NodeSet unanswered(Token token) const;

  std::size_t size() const { return passes_.size(); }

  void on_view(const ViewChange& change);

 private:
  struct Visit {
    static constexpr std::string_view name = "Visit";
    Token token;
    RequestId wave;
    Scope scope;
    Round round;
    Urgency urgency;  // Of the answer.
    std::optional<purpose::List> listing;
    std::vector<NodeId> relay_to;  // None: the receiver answers for itself.
  };
  struct Visited;
  struct Pass {
    Visit visit;
    NodeSet pending;
    Progress progress;
    std::unique_ptr<Timer> timer;  // To go round relays.
    std::vector<std::pair<Incarnation, std::vector<NodeId>>>
        relays;  // That it has not gone round, with their nodes.
    std::size_t few_relays = 0;
  };

  Pass& open(Visit visit, const NodeSet& targets, Progress progress);
  void excuse(const Pass& pass, const NodeSet& dead);
  void go_round_relays(Pass& pass, Duration again_after);
  void visit_directly(const Pass& pass, const NodeSet& nodes);
  void send(NodeId node, const Visit& visit);
  void relay(Incarnation asker, const Visit& visit);
  void answer(Incarnation asker, const Visit& visit);
  void answer_the_unhurried();
  void on(Visited&& reply);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const KernelOptions& options_;
  InFlight& in_flight_;
  ActiveWaves& active_waves_;
  Broadcasts& broadcasts_;
  absl::btree_map<Token, Pass> passes_;
  Token last_token_ = 0;
  std::vector<std::pair<Incarnation, Visit>> to_answer_later_;
  Timer answer_timer_;
};

}  // namespace vproc

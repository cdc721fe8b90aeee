// Takes a wave to a set of nodes and brings back their findings, through relays and round slow ones.
//
// Invariant: a node answers only when the members that it had already sent away have landed. Otherwise a
// member could leave before the wave came, and arrive after the wave was retired.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>

#include "link/post.h"
#include "vproc/waves/wave.h"

namespace vproc {

struct Core;

class Echoes {
 public:
  enum class Round : std::uint8_t {
    deliver,  // Wait for members in flight.
    flush,    // And for zombies in flight: afterwards, every member has been seen by some node.
    collect,  // Wait only for children in doubt, and bring back the rows.
    linger,   // After SIGSTOP or SIGCONT: wait until it has taken effect. See Stops.
  };
  using Token = std::uint64_t;
  using Progress = std::function<void(Findings&& findings, bool complete)>;

  explicit Echoes(Core& core);

  // `targets` must not be empty. Every echo ends silently at a view change.
  Token start(const Wave& wave, Round round, const NodeSet& targets, Duration reroute_after,
              Progress progress);
  void cancel(Token token) { echoes_.erase(token); }
  NodeSet unanswered(Token token) const;

  // Something that we had sent away has landed, or a stop or a continue has taken effect.
  void on_landing();
  std::size_t size() const { return echoes_.size() + waiting_.size(); }

 private:
  struct Visit {
    static constexpr std::string_view name = "Visit";
    Token token;
    RequestId wave;
    Scope scope;
    Round round;
    ViewNumber view;
    Urgency urgency;               // Of the answer.
    std::vector<NodeId> relay_to;  // None: the receiver answers for itself.
  };
  struct Visited;
  struct Echo {
    Visit visit;
    NodeSet pending;
    Progress progress;
    std::unique_ptr<Timer> reroute;
  };
  struct Waiting {
    Incarnation asker;
    Visit visit;
    std::uint64_t last_departure, last_exit, last_join;
  };

  Echo& open(Visit visit, const NodeSet& targets, Progress progress);
  void visit_directly(const Echo& echo);
  void relay(Incarnation asker, const Visit& visit);
  bool try_answer(const Waiting& waiting);
  void on(Visited&& reply);

  Core& core_;
  absl::btree_map<Token, Echo> echoes_;
  Token last_token_ = 0;
  std::vector<Waiting> waiting_;
  Timer recheck_;
};

}  // namespace vproc

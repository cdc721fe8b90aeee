// Sees a wave through, on the node that was asked for it.
//
// Each round asks the tracker for the node set and visits those nodes. The tracker takes the wave as it
// answers, so a node that joins later learns of it with the confirmation of its claim. A round counts only
// if it begins and ends in one settled view; repeating one delivers nothing twice.
#pragma once

#include <map>

#include "vproc/waves/echoes.h"

namespace vproc {

class Sweeps {
 public:
  explicit Sweeps(Core& core);

  void signal(RequestId id, const Kill& request, std::function<void(Result<>)> done);
  // Whether the group has members, and what a process that joins it needs to know.
  void probe_group(Pgid group, std::function<void(Pgid resolved, const Findings&)> done);
  // Whether some member keeps the group from being orphaned, and whether one is owed a hang-up.
  void seek_anchor(Pgid group, std::function<void(const Findings&)> done);
  void hang_up(Pgid group, std::function<void()> done);
  void list(Scope scope, Duration patience, bool partial, std::function<void(Result<Listing>)> done);
  // Finishes a signal whose sender may have died.
  void adopt(const Wave& wave);

  // For signals that the cluster itself sends.
  RequestId fresh_id();
  std::size_t size() const { return sweeps_.size(); }

 private:
  struct AskNodes;
  struct Nodes;
  using Round = Echoes::Round;
  struct Sweep {
    Sweep(Timers& timers, std::function<void()> on_slow) : slow(timers, std::move(on_slow)) {}
    Wave wave;
    std::function<void(Sweep&)> done;
    Round round = Round::deliver;
    bool flushed_again = false;
    std::uint64_t question = 0;  // Which AskNodes we are waiting on, if any.
    Echoes::Token echo = 0, flood = 0;
    NodeSet targets, trackers;
    Findings findings;
    Timer slow;
    std::unique_ptr<Timer> deadline;
    std::vector<NodeId> gaps;
  };
  using Key = std::uint64_t;

  Key start(const Wave& wave, std::function<void(Sweep&)> done);
  void restart(Key key, Sweep& sweep);
  void ask_nodes(Key key, Sweep& sweep);
  void on(Incarnation from, const AskNodes& question);
  void on(const Nodes& answer);
  void end_round(Key key, Sweep& sweep);
  void settle_doubts(Key key, Sweep& sweep);
  void flood(Key key, Sweep& sweep);
  void glance(Key key, Sweep& sweep);
  void finish(Key key);
  Echoes::Progress gather(Key key, std::function<void(Sweep&)> on_complete);

  Core& core_;
  std::map<Key, Sweep> sweeps_;
  std::uint64_t last_number_ = 0;
};

}  // namespace vproc

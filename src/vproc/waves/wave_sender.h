// Sees a wave through, on the node that was asked for it.
//
// Each stage asks the tracker for the node set and visits those nodes. The tracker takes the wave as it
// answers, so a node that joins later learns of it with the confirmation of its claim. A node that dies
// without answering may have passed a member on, so the next stage waits for the muster of its verdict.
//
// Answers are kept across views, and only a new tracker restarts a wave. That delivers nothing twice.
#pragma once

#include <map>

#include "base/timers.h"
#include "link/barrier.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/presences.h"
#include "vproc/tracking/tracker.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/listings.h"
#include "vproc/waves/wave_tree.h"

namespace vproc {

class WaveSender {
 public:
  WaveSender(const Roster& roster, Timers& timers, Post& post, const Barrier& barrier, Tracker& tracker,
             const Presences& presences, ActiveWaves& active_waves, WaveTree& wave_tree, Listings& listings);

  // `measured` is told, as nodes answer, the most members that the signal has met on one of them.
  void signal(RequestId id, const Kill& request, std::function<void(std::size_t)> measured,
              std::function<void(Result<>)> done);
  // Whether the group has members, and what a process that joins it needs to know.
  void probe_group(Pgid group,
                   std::function<void(Pgid resolved, bool has_members, const JoinFindings&)> done);
  // Whether some member keeps the group from being orphaned, and whether one is owed a hang-up.
  void seek_anchor(Pgid group, std::function<void(const AnchorFindings&)> done);
  void hang_up(Pgid group, std::function<void()> done);
  // The result gives the listing up, if it is still under way.
  std::function<void()> list(Scope scope, purpose::List manner, Duration patience, bool partial,
                             std::function<void(Result<Listing>)> done);

  // For signals that the cluster itself sends.
  RequestId fresh_id();
  std::size_t size() const { return sendings_.size(); }
  bool has_only_listings() const;

  void on_view(const ViewChange& change);

 private:
  struct AskNodes;
  struct Nodes;
  using Round = WaveTree::Round;
  // A calm signal has the first alone, and a listing begins at `flush`.
  enum class Stage : std::uint8_t {
    deliver,
    catch_up,  // After a ghost or a new view: deliver to the nodes that have joined the set.
    flush,
    collect,
    linger,
    check,  // A view came during the last pass: is the tracker still the same?
  };
  using Tenure = std::pair<NodeId, ViewNumber>;
  struct Sending {
    Sending(Timers& timers, std::function<void()> on_slow) : slow(timers, std::move(on_slow)) {}
    void add(Findings&& found);

    Wave wave;
    std::function<void(Sending&)> done;
    std::function<void(std::size_t)> measured;
    Stage stage = Stage::deliver;
    std::optional<Tenure> tenure;
    ViewNumber set_taken_in = 0;
    ViewNumber last_loss = 0;  // The latest view in which a node of the set may have died without answering.
    ViewNumber begun_in = 0;
    bool flushed_again = false;
    std::uint64_t question = 0;  // Which AskNodes we are waiting on, if any.
    WaveTree::Token pass = 0, flood = 0;
    NodeSet targets, trackers;
    Findings findings;
    std::shared_ptr<RowTally> tally;  // A listing's details are kept here instead.
    Chores::Steps conclusion;         // What has yet to be done to those.
    Timer slow;
    std::unique_ptr<Timer> deadline;
    ViewNumber loss_at_deadline = 0;
    int extensions = 0;
    std::vector<NodeId> gaps;
  };
  using Key = std::uint64_t;

  RequestId id_for_looking();
  Key start(const Wave& wave, std::function<void(Sending&)> done);
  void adopt(NodeId asker, const AdoptWave& request);
  void restart(Key key, Sending& sending);
  void ask_nodes(Key key, Sending& sending, Stage stage);
  void consider(Incarnation from, const AskNodes& question);
  void on(Incarnation from, const AskNodes& question);
  void on(const Nodes& answer);
  void visit(Key key, Sending& sending, Round round, const NodeSet& nodes);
  std::optional<Stage> next_stage(Sending& sending) const;
  void end_stage(Key key, Sending& sending);
  void conclude(Key key, Sending& sending);
  void give_up_listing(Key key, Sending& sending, bool partial);
  void flood(Key key, Sending& sending);
  void glance(Key key, Sending& sending);
  void retire(Sending& sending);
  void finish(Key key);
  WaveTree::Progress gather(Key key, std::function<void(Sending&)> on_complete);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Barrier& barrier_;
  Tracker& tracker_;
  const Presences& presences_;
  ActiveWaves& active_waves_;
  WaveTree& wave_tree_;
  Listings& listings_;
  std::map<Key, Sending> sendings_;
  std::vector<RequestId> over_;  // Retired waves that only looked, and have no successor yet.
  std::uint64_t last_number_ = 0;
};

}  // namespace vproc

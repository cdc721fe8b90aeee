// Which active waves go ahead of which messages, and who has been told.
//
// A wave *bears on* a job once its effects may have reached that job's processes: it has met a stake of the
// job, or a job that it bears on has signalled this one. It goes ahead of the messages of those jobs alone,
// and tells the receiver which job that is. So a wave stays among the nodes of its own job, however long it
// lasts, and no member sees an effect of it first.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>

#include "link/bearing.h"
#include "link/roster.h"
#include "vproc/waves/wave.h"

namespace vproc {

class Prefaces {
 public:
  using Order = std::uint64_t;  // Names an active wave.
  // The job is empty if the wave is not known to bear on any.
  using Send = std::function<void(NodeId, Order, JobId)>;

  Prefaces(const Roster& roster, Send send) : roster_(roster), send_(std::move(send)) {}

  void add(Order order, const Wave& wave);
  void remove(Order order);
  void bear_on(Order order, JobId job);
  // A process of that job has had a signal, which may be an effect of any wave that bears on `cause`.
  void link(Bearing cause, JobId job);
  void note_told(NodeId peer, Order order, JobId job);
  Bearing bearing_of(Order order) const;  // The first job that it has come to bear on, if any.

  void tell(NodeId peer, Bearing bearing);
  void introduce(NodeId peer, Order order);  // That wave, whatever it bears on.

 private:
  using Stamp = std::uint64_t;
  // That a wave is active, or that it bears on a job.
  struct Fact {
    Order wave;
    JobId job;
    NodeSet told;
  };
  struct Known {
    Bearing cause;
    absl::InlinedVector<Stamp, 2> facts;       // The first is that it is active.
    absl::InlinedVector<Bearing, 3> bearings;  // Of the messages that this first fact goes ahead of.
  };
  // The facts that go ahead of the messages of one bearing.
  struct Line {
    absl::btree_set<Stamp> facts;
    absl::flat_hash_map<NodeId, Stamp> told_up_to;  // Kept only while it is long.
    absl::flat_hash_map<JobId, Stamp> linked_up_to;
  };

  Fact* find(Order order, JobId job);
  void add_fact(Order order, JobId job, absl::Span<const Bearing> bearings);
  void remove_from(Bearing bearing, Stamp fact);
  void forget_former_peers();
  void tell_line(NodeId peer, Bearing bearing, Stamp up_to);
  void tell_fact(NodeId peer, Stamp stamp, Stamp up_to);

  const Roster& roster_;
  Send send_;
  absl::btree_map<Order, Known> known_;
  std::map<Stamp, Fact> facts_;  // A B-tree would move them.
  std::map<Bearing, Line> lines_;
  ViewNumber told_in_ = 0;  // All who have been told anything are the incarnations of this view.
  Stamp last_stamp_ = 0;
};

}  // namespace vproc

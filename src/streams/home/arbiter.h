// Brings together the holders of a stream whose home is dead, and whichever node has that stream now or can
// inherit it. Each view gives each stream one arbiter.
//
// Invariant: no node lets a view settle before the arbiters have its claims and its candidates. So in a
// settled view an arbiter knows every holder that has lost touch, and that a stream with no candidate is
// lost.
#pragma once

#include <absl/container/btree_map.h>

#include "link/barrier.h"
#include "streams/protocol.h"

namespace vproc::streams {

NodeId arbiter_of(const Roster& roster, const StreamId& id);

// From a home that has moved, or from a deputy or an assured reader whose home is dead.
struct Candidate {
  static constexpr std::string_view name = "StreamCandidate";
  ViewNumber view = 0;
  StreamId id;
  std::uint32_t moves = 0;
  bool is_home = false;
  bool is_pipe = false;
};
struct CandidateNoted {
  static constexpr std::string_view name = "StreamCandidateNoted";
  ViewNumber view = 0;
};
// To each candidate, once the view has settled. The chosen one is to count the claimants as holders.
struct Ruling {
  static constexpr std::string_view name = "StreamRuling";
  ViewNumber view = 0;
  StreamId id;
  bool is_chosen = false;
  std::vector<std::pair<Incarnation, Claim>> claims;
};

class Arbiter {
 public:
  Arbiter(Roster& roster, Post& post, Barrier& barrier);

  std::size_t size() const { return cases_.size(); }

 private:
  struct Case {
    std::vector<std::pair<Incarnation, Candidate>> candidates;
    absl::btree_map<std::pair<Incarnation, Direction>, Claim> claims;
  };

  void on_claim(Incarnation from, Claim claim);
  void decide(const StreamId& id, Case& open);

  Roster& roster_;
  Post& post_;
  Barrier& barrier_;
  absl::btree_map<StreamId, Case> cases_;
  // For a process that arrives later in this view with a dead address. The next view clears it.
  absl::btree_map<StreamId, Address> chosen_;
};

}  // namespace vproc::streams

// Brings together the holders of a stream whose home is dead, and whichever node has that stream now or can
// inherit it. It also finds the holders that a dead one may have hidden from a home that has moved.
//
// Nodes send their claims and candidates again in each view, so a case is complete once the arbiter has
// rebuilt it by two musters. It then knows every holder that has lost touch, and that a stream with no
// candidate is lost. Arbiters are coordinators, so that they seldom change, and share their musters.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "link/barrier.h"
#include "streams/protocol.h"

namespace vproc::streams {

NodeId arbiter_of(const Roster& roster, const StreamId& id);

// From a home that has a dead address or a ghost, or from a deputy or an assured reader whose home is dead.
struct Candidate {
  static constexpr std::string_view name = "StreamCandidate";
  ViewNumber view = 0;
  StreamId id;
  std::uint32_t moves = 0;
  bool is_home = false;
  bool is_pipe = false;
  bool wants_ruling = false;
  bool is_unconfirmed = false;  // Its former home may still carry on. It stands again once it knows.
  bool is_reserve = false;      // See Deputies.
};
struct CandidateNoted {
  static constexpr std::string_view name = "StreamCandidateNoted";
  ViewNumber view = 0;
};
// To each candidate. The chosen one is to count the claimants as holders.
struct Ruling {
  static constexpr std::string_view name = "StreamRuling";
  ViewNumber view = 0;
  StreamId id;
  std::uint32_t moves = 0;  // The candidate's.
  bool is_chosen = false;
  ViewNumber covers = 0;  // Every node has had its say in this view.
  std::vector<std::pair<Incarnation, Claim>> claims;
};

class Arbiter {
 public:
  Arbiter(Roster& roster, Post& post, Barrier& barrier);

  std::size_t size() const {
    return std::ranges::count_if(cases_, [](const auto& entry) { return entry.second.since != 0; });
  }

 private:
  struct Case {
    absl::btree_map<Incarnation, Candidate> candidates;
    absl::btree_map<std::pair<Incarnation, Token>, Claim> claims;
    std::uint32_t moves = 0;  // Of the latest home that anybody is, or is looking for.
    ViewNumber since = 0;     // It is being rebuilt from this view on. If 0, it lasts only for this view.
  };

  Case* case_for(const StreamId& id, ViewNumber sent_in);
  void note(const StreamId& id, std::uint32_t moves, ViewNumber sent_in, bool wants_ruling);
  void rebuild(const StreamId& id);
  void decide(const StreamId& id, Case& open);
  static std::optional<Incarnation> choose(const Case& open);
  void on_view_change();

  Roster& roster_;
  Post& post_;
  Barrier& barrier_;
  absl::btree_map<StreamId, Case> cases_;
  ViewNumber last_view_ = 0;
};

}  // namespace vproc::streams

// The record in the store from which views are made: a view, and what is needed to change it safely.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <optional>

#include "base/result.h"
#include "membership/types.h"

namespace vproc::membership {

// A node's latest incarnation. It stays on record after its death.
struct Enrolment {
  Member member;
  std::uint64_t nonce = 0;       // Chosen by the joiner, which knows by it that the incarnation is its own.
  Duration lease{};              // What it asks for.
  bool is_beside_store = false;  // A member of the store runs on its machine.
  bool alive = false;
  enum class Fate : std::uint8_t { silent, left, daemon_died } fate = Fate::silent;  // If it is not alive.
  // It has no data path. It gets no lease, and once dead cannot come back, until it has proved its path.
  bool cut_off = false;
  bool held_nothing = false;  // When it was found to be cut off.
  // It was losing packets when it last lost a coordinator's seat. Its later incarnations are marked too.
  bool was_lossy = false;
  ViewNumber changed = 0;
  std::string drain_reason;  // With one, it is draining, and so are its later incarnations.
  // Where the member's tags differ from those that it asked for: whether it has each. They outlast it.
  Box<std::map<std::string, bool>> tag_changes;
};

// What the operator has said of a machine whose number another has taken. It waits for that machine's return.
struct Unnumbered {
  static constexpr std::size_t most = 64;  // The oldest go first.
  std::string machine;
  std::string drain_reason;
  Box<std::map<std::string, bool>> tag_changes;
};

// Its coordinators may not have heard of its end yet, and may still be granting leases.
struct FormerTerm {
  ViewNumber ended_by = 0;
  std::vector<NodeId> coordinators;
  Duration lease{};
};

struct Setting {
  std::string value;
  ViewNumber changed = 0;
};

struct Charter {
  // MembershipOptions's, of the node that wrote it. First in every version, so that a mismatch can be
  // explained.
  std::uint32_t protocol = 0;
  std::uint64_t cluster = 0;   // Random. Keeps daemons that outlived a wiped store away from its new users.
  std::uint64_t store_id = 0;  // Of the store that it was written to. Earlier releases did not note it.
  ViewNumber number = 0;
  ViewNumber term = 0;  // The view that last changed the coordinators.
  std::vector<NodeId> coordinators;
  std::vector<FormerTerm> former;
  Duration lease{};
  ViewNumber sound = 0;  // The latest view in which every member is known to have had a data path.
  // The coordinator that last found the store's leader on its own machine. Views name it first, so it writes
  // the jobs' records, and a commit crosses the network twice less.
  NodeId nearest_to_store = no_node;
  NodeId steady_seat = no_node;  // As in a View.
  ViewNumber whole_in = 0;  // The last view that the store has whole. It has later ones as changes since.
  std::map<std::string, Setting> settings;
  std::vector<Unnumbered> unnumbered;
  boost::container::flat_map<NodeId, Enrolment> nodes;

  const Enrolment* find_alive(NodeId node) const;
  // A member on another machine that goes by the name of the joiner's. While there is one it may not join.
  const Member* namesake_of(const Member& joiner) const;
  bool is_coordinator(NodeId node) const;
  std::vector<NodeId> coordinators_in_order() const;  // As a View names them.
  NodeId steady_coordinator() const;                  // There must be one.
  NodeSet cut_off() const;
  // Whether this node too may be removed for having no data path. One failure, which lasts until a view is
  // sound, may cost one node or a tenth of them. While it is confined to one machine, nodes that hold
  // nothing cost nothing.
  bool may_cut_off(NodeId node, bool holds_nothing) const;
  // Whether it is one of those, beyond the limit. Views go on without it, but to users it is still a suspect.
  bool stands_aside(NodeId node) const;
  // `refused` for a node that lives and is to be forgotten, and `limit_reached` for too many tags.
  std::optional<Error> objection_to(const RecordEdit& edit) const;
  // Empty if there is no such setting.
  std::string_view setting(const std::string& key) const;
  // A key that is absent counts as set by the latest removal of any.
  bool has_set_since(const std::string& key, ViewNumber view) const;
  // Whether any coordinator, or any member, is one that can be given work.
  bool has_working_coordinator() const;
  bool has_working_member() const;
  // Lets the node work or not, by its word on the shared folders. True if that has changed anything.
  bool heed(NodeId node, FolderProof proof, bool is_joining = false);
  View view() const;
  // The view, for one who lacks only what has become of those nodes.
  ViewNews news_of(const NodeSet& changed) const;
  NodeSet changed_since(ViewNumber base) const;
  bool is_well_formed() const;

  // A charter that holds only the nodes changed since view `base`. It needs no history, as none is dropped.
  Charter changes_since(ViewNumber base) const;
  bool can_take(const Charter& changes) const;  // Whether the result would be well formed.
  void take(Charter changes);

  // For building the next charter.
  Charter successor() const;
  Enrolment& admit(Member member, std::uint64_t nonce, Duration wanted_lease);
  // Takes the longest lease that a member asks for. A shorter one begins a new term.
  void choose_lease();
  void set(const std::string& key, const std::string& value);  // An empty value removes it.
  Enrolment& amend(NodeId node);
  bool edit(const RecordEdit& edit);  // False if it is void, or cannot be made.
  void forget(NodeId node);           // It must not be alive.
  void appoint(std::vector<NodeId> successors);
  void name_nearest_to_store(NodeId coordinator);
  void end_term();

 private:
  Unnumbered take_orders_for(const Member& joiner);
};

inline constexpr std::size_t most_coordinators = 3;
constexpr std::size_t majority_of(std::size_t count) { return count / 2 + 1; }

// Up to three coordinators, on different machines if there are that many, and on the store's if it can be,
// with as few changes as that allows. Those in `unfit` are replaced, and only `candidates` are brought in.
// With `keeps_incumbents`, no other change is made than that and the filling of vacant seats.
std::vector<NodeId> choose_coordinators(const Charter& charter, const NodeSet& unfit,
                                        const NodeSet& candidates, bool keeps_incumbents = false);

}  // namespace vproc::membership

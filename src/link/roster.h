// Who is in the cluster, as far as this node knows. Membership writes it; every other layer reads it.
#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/box.h"
#include "base/ids.h"
#include "link/machines.h"
#include "link/node_set.h"

namespace vproc {

// What a node has to give to processes that ask for room.
struct Capacity {
  static constexpr std::size_t most_tags = 12,
                               most_kinds_of_device = 4;  // So that a request to join fits a datagram.
  std::uint32_t cores = 1;
  std::uint64_t memory = std::uint64_t{1} << 30;
  boost::container::flat_set<std::string> tags;
  bool copies_ahead = false;  // Otherwise a real program is frozen for the whole of a move from it.
  bool is_transient = false;  // Its machine may be reclaimed, so it is given nothing but needs.
  Box<std::map<std::string, std::uint32_t>> devices;  // How many of each kind, if it has any.
  bool awaits_folders = false;  // It will take work once it has the farm's shared folders.
  std::uint32_t host = 0;       // Tells apart machines of one name. It changes at each boot.
  bool operator==(const Capacity&) const = default;
};

// Every node holds two of these for each member, so their size counts.
struct Member {
  NodeId node{};
  ViewNumber since = 0;
  bool draining = false;
  bool takes_work = true;  // Otherwise it serves clients, and what it ran before it lost a folder.
  std::string machine;
  std::string address;
  Capacity capacity;

  // This stays the same for as long as the incarnation lasts.
  bool is_meant_to_work() const { return takes_work || capacity.awaits_folders; }
  bool takes_needs() const { return takes_work && !draining; }
  // Whether other processes, streams and duties may be sent to it too.
  bool is_open() const { return takes_needs() && !capacity.is_transient; }
  bool operator==(const Member&) const = default;
};

// Whether a user means that machine by `name`: case does not matter, nor a domain that only one of them has.
bool is_name_of(std::string_view machine, std::string_view name);

// Views are numbered, and all nodes agree on each one. A node may skip views, but never goes back.
struct View {
  ViewNumber number = 0;
  std::vector<Member> members;  // The live incarnations, in order of node.
  std::vector<NodeId> coordinators;
  std::map<std::string, std::string> settings;  // Cluster-wide, such as the balancer's.
  ViewNumber seated_in =
      0;  // Since this view the coordinators have been the same incarnations, in this order.
  // The coordinator for work that bears no pause, if the last has had to hand that on. See SteadySeat.
  NodeId steady_seat = no_node;
  bool operator==(const View&) const = default;
};

// A view, for one who has an earlier view. Thousands of nodes take in every view, so none of them reads or
// copies the members that are as they were.
struct ViewNews {
  View view;     // Of the members it has at least those that have joined or changed.
  NodeSet gone;  // No member is in this. It has at least the nodes that have ceased to be members.
  // The view in which each of those members and nodes last changed. A later entry overrides an earlier one,
  // and a node that has none counts as changed in this view.
  std::vector<std::pair<NodeId, ViewNumber>> changed_in;

  static ViewNews of_whole(View view);
  void apply_to(View& earlier) &&;
  void add(ViewNews later);
};

struct ViewChange {
  NodeSet died;     // Nodes whose incarnation in our previous view is gone. They may be back as new ones.
  NodeSet joined;   // Nodes that have an incarnation which our previous view lacked.
  NodeSet amended;  // Both of those, and all others whose Roster::changed_in may differ.
  bool has_died(NodeId node) const { return died.test(number_of(node)); }
};

// A Roster, and everything built on it, lasts for one incarnation.
class Roster {
 public:
  explicit Roster(Incarnation self, bool share_memory = true) : self_(self), share_memory_(share_memory) {}

  Incarnation self() const { return self_; }
  NodeId here() const { return self_.node; }
  const View& view() const { return view_; }
  const Machines& machines() const { return machines_; }
  const Member* find(NodeId node) const;
  const NodeSet& up() const { return up_; }      // The members.
  const NodeSet& open() const { return open_; }  // Those that are Member::is_open.
  bool is_up(NodeId node) const { return is_valid(node) && up_[number_of(node)]; }
  bool is_alive(Incarnation incarnation) const;
  Incarnation incarnation_of(NodeId node) const { return {node, find(node)->since}; }  // It must be up.
  bool is_draining(NodeId node) const { return is_up(node) && find(node)->draining; }
  bool is_open(NodeId node) const { return is_valid(node) && open_[number_of(node)]; }
  const std::string& machine() const { return find(here())->machine; }  // Once a view has been installed.
  bool is_on_this_machine(NodeId node) const { return is_up(node) && find(node)->machine == machine(); }
  // One of the other nodes there that accept work, or no_node. `choice` picks among them.
  NodeId peer_on(std::string_view machine, std::size_t choice) const;
  // The same, for a machine as a user names it. This node comes first, and one that accepts no work last.
  NodeId node_on(std::string_view name, std::size_t choice) const;
  NodeId heard_coordinator() const;  // The first that is no suspect, or else this node.
  // The last view by which a node may have died. One may have come and gone in views that this node skipped.
  ViewNumber last_loss() const { return last_loss_; }
  // By node: the last view in which it joined, died or was amended. All that have this view agree on it,
  // whichever views they have skipped. Nodes beyond its end have never joined.
  const std::vector<ViewNumber>& changed_in() const { return changed_in_; }

  // Takes a later view that includes this incarnation, then calls the listeners in the order they came.
  void follow(ViewNews news);
  void install(View view) { follow(ViewNews::of_whole(std::move(view))); }
  void on_change(std::function<void(const ViewChange&)> listener);

  // Advice for choosing nodes: no answer may depend on it.
  bool is_suspect(NodeId node) const { return is_valid(node) && suspects_.test(number_of(node)); }
  bool accepts_work(NodeId node) const { return is_open(node) && !is_suspect(node); }
  const NodeSet& suspects() const { return suspects_; }
  void set_suspects(const NodeSet& suspects) { suspects_ = suspects; }
  // Advice too: its datagrams wait in queues, though most nodes' do not. So it should be sent nothing
  // optional.
  bool is_late(NodeId node) const { return is_valid(node) && late_.test(number_of(node)); }
  void set_late(const NodeSet& late) { late_ = late; }

 private:
  ViewChange change_by(const ViewNews& news) const;
  void date_changes(const ViewNews& news, const NodeSet& amended);

  Incarnation self_;
  bool share_memory_;
  View view_;
  Machines machines_;
  ViewNumber last_loss_ = 0;
  std::vector<ViewNumber> changed_in_;
  std::vector<std::uint16_t> slots_;  // By node: one more than its place among the members, or 0.
  NodeSet up_, open_, suspects_, late_;
  std::vector<std::function<void(const ViewChange&)>> listeners_;
};

}  // namespace vproc

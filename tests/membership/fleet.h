// Daemons that run membership and nothing else, on the simulator's clock, network and store.
//
// Throughout, it checks that all nodes agree on each view, that datagrams fit, and that no incarnation holds
// a lease once any node has seen a view without it.
#pragma once

#include <map>

#include "membership/membership.h"
#include "sim/cluster/memory_store.h"

namespace vproc::sim {

struct FleetOptions {
  int nodes = 5;
  int per_machine = 1;
  std::uint64_t seed = 1;
  int drift_percent = 0;  // Each clock runs up to this much fast or slow.
  Duration lease = MembershipTiming().lease;
  NodeId no_work = no_node;          // This one only serves clients.
  bool is_beside_store = false;      // The first machine is, and has the store's leader.
  bool is_in_demand = false;         // Whoever has the steady seat.
  bool has_store_on_three = false;   // The first three machines are beside it, and any may have its leader.
  bool is_each_named_apart = false;  // Each node gives its machine a name of its own.
  bool trace = false;
  std::function<void(MembershipOptions&)> adjust = [](MembershipOptions&) {};  // At each start.
};

class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);
  ~Fleet();

  Random& random() { return random_; }
  Network& network() { return network_; }
  MemoryStore& store() { return store_; }
  Duration now() const { return agenda_.now(); }
  void after(Duration delay, std::function<void()> action) { agenda_.after(delay, std::move(action)); }
  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit);

  void stop_settling() { settles_ = false; }
  // For daemons that start from now on.
  void set_lease(Duration lease) { options_.lease = lease; }
  void set_protocol(std::uint32_t protocol) { protocol_ = protocol; }
  void start(NodeId node, bool replace_coordinators = false);  // Crashes it first if need be.
  void crash(NodeId node);
  void crash_announced(NodeId node);  // Its machine sends its obituary.
  void pause(NodeId node);
  void resume(NodeId node);
  // Cuts the wires between `side` and the other nodes. Both sides still reach the store.
  void split(const std::vector<NodeId>& side);
  // Loses the node's data for a while, though its heartbeats pass. All others have data waiting for it.
  void cut_data(NodeId node, Duration span);
  // By default every node holds work.
  void set_idle(NodeId node, bool is_idle) { idle_[number_of(node)] = is_idle; }
  // Sees each datagram as it is sent, and may lose it by returning false.
  using Tap = std::function<bool(NodeId from, NodeId to, std::string_view datagram)>;
  void set_tap(Tap tap) { tap_ = std::move(tap); }
  void on(NodeId node, std::function<void(Membership&)> action);

  std::vector<NodeId> nodes() const;
  const View& view() const { return views_.rbegin()->second; }  // The latest that any node has seen.
  NodeId any_bystander() const;                                 // A member that is no coordinator.
  bool is_member(NodeId node) const;
  bool holds_lease(NodeId node) const;
  const Membership& membership(NodeId node) const;
  const NodeSet& suspects_of(NodeId node) const;
  // The view holds exactly the daemons that are running, and each of them has that view and a lease.
  bool is_whole() const;
  int expulsions() const { return expulsions_; }
  const NodeSet& displaced() const { return displaced_; }
  std::size_t datagrams() const { return datagrams_; }

 private:
  struct Daemon;
  int host_of(NodeId node) const;
  std::string address_of(NodeId node) const;
  MembershipHooks hooks_for(Daemon& daemon);
  DataPathHooks data_path_for(NodeId node);
  void input(NodeId node, std::uint64_t boot, std::function<void()> action);
  void turn(Daemon& daemon);
  Instant clock(const Daemon& daemon) const;
  void learn(const View& view);
  void check_lease(const Daemon& daemon) const;

  FleetOptions options_;
  Agenda agenda_;
  Random random_;
  Network network_;
  MemoryStore store_;
  std::map<NodeId, std::unique_ptr<Daemon>> daemons_;
  std::map<ViewNumber, View> views_{{0, {}}};
  std::map<NodeId, Duration> without_data_;  // Since when.
  NodeSet idle_, displaced_;
  Tap tap_;
  bool settles_ = true;
  std::uint32_t protocol_ = 0;
  int expulsions_ = 0;
  std::size_t datagrams_ = 0;
};

}  // namespace vproc::sim

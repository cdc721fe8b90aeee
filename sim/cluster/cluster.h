// A whole cluster in one thread: the real Node and membership of every node, over a seeded clock, network
// and store. The same seed and the same calls give the same run.
//
//   Cluster cluster({.nodes = 5, .seed = seed}, [](Node& node) { return std::make_shared<MyLayer>(node); });
//   cluster.await_ready();
//   cluster.on(NodeId{2}, [&](Node& node) { cluster.layers<MyLayer>(NodeId{2}).start(); });
//   cluster.crash(NodeId{3});
//   EXPECT_TRUE(cluster.run_until([&] { return done; }, 30s));
#pragma once

#include <fmt/core.h>

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "membership/membership.h"
#include "node/node.h"
#include "sim/cluster/network.h"

namespace vproc::sim {

class Machine;
class MemoryStore;

struct ClusterOptions {
  int nodes = 3;  // Numbered from 1.
  int nodes_per_machine = 1;
  std::uint64_t seed = 1;
  Weather weather;
  NodeOptions node;
  int drift_ppm = 0;         // Each node's clock runs up to this much fast or slow.
  bool balancing = true;     // Without it nodes hear of no loads, so the balancer moves nothing.
  NodeId no_work = no_node;  // This one only serves clients.
  std::function<Capacity(NodeId)> capacity = [](NodeId) { return Capacity{}; };
  // Membership's clock runs this many times slower. For long runs with no fault, which are mostly heartbeats.
  int membership_slowdown = 1;
  int obituary_percent = 0;  // Of crashes, so many are announced by the watcher on the node's machine.
  Duration
      settling_delay{};  // A view that follows a death settles only after this, as if more nodes were silent.
  Duration connection_life = 100ms;  // When idle. Short, so that pairs keep changing their way.
  bool trace = false;                // Prints every message and fault.
};

struct Sent {
  Incarnation from;
  NodeId to;
  std::string_view name;
  std::string_view bytes;
};

class Cluster {
 public:
  // Builds the layers above the core, for each new incarnation. The result outlives the pprocs, not the Node.
  using Equip = std::function<std::shared_ptr<void>(Node&)>;

  explicit Cluster(const ClusterOptions& options, Equip equip = {});
  ~Cluster();

  const ClusterOptions& options() const { return options_; }
  std::vector<NodeId> nodes() const;
  NodeId any_node() { return static_cast<NodeId>(random_.between(1, options_.nodes)); }
  Random& random() { return random_; }
  Network& network() { return network_; }

  // Time passes only inside the three calls that run.
  Duration now() const { return agenda_.now(); }
  Duration wall_clock() const { return now() + skipped_; }
  void after(Duration delay, std::function<void()> action) { agenda_.after(delay, std::move(action)); }
  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit);  // False if the limit came first.
  bool await_ready(Duration limit = 60s);
  // Every node that has not crashed is in the latest view, has it settled, and can start jobs.
  bool is_ready() const;
  // A stalled store or a slow wire still holds something back.
  bool has_aftermath() const;
  // Moves every clock on at once, as if all nodes had been paused that long.
  void skip(Duration span);

  // The node's present incarnation, or null. For looking only: changes go through `on`.
  Node* node(NodeId id) const;
  template <class Layers>
  Layers& layers(NodeId id) const {
    return *static_cast<Layers*>(equipment(id));
  }
  // Runs `action` in the next turn of the node's present incarnation, if it lives to have one.
  void on(NodeId id, std::function<void(Node&)> action);
  // Asks for one of the node's processes to be moved anywhere. Call it in that node's turn.
  void move_someone(Node& node);
  // Whether it has crashed, or been declared dead, even if it does not know yet.
  bool is_dead(Incarnation incarnation) const;
  const View& view() const { return view_; }  // The latest that any node has learnt.
  // These last at least as long as the present incarnation. Call them only in its turn.
  Membership& membership(NodeId id) const;
  Store& store(NodeId id) const;
  std::size_t keys_read() const;  // From the store, by all nodes.
  std::size_t path_probes() const { return path_probes_; }

  // No fault: the node's work waits so long, as in a long turn or for a processor, and its membership goes
  // on.
  void hold_up(NodeId id, Duration span);

  // Faults; see also network(). From inside a node's turn they take effect when it ends, and a crash then
  // loses a random part of what the turn sent.
  void crash(NodeId id);
  void restart(NodeId id);  // With an empty disk. Crashes it first if need be.
  void pause(NodeId id);
  void resume(NodeId id);
  void isolate(NodeId id);  // From the other nodes and the store, until network().heal().
  void stall_store(Duration span);
  bool has_crashed(NodeId id) const;

  // Sees each message of the layers above Links as it is sent. Call it before the cluster first runs.
  void observe(std::function<void(const Sent&)> observer) { observers_.push_back(std::move(observer)); }
  // Sees each hop of each packet as it leaves.
  void observe_packets(std::function<void(NodeId from, NodeId to)> observer) {
    packet_observer_ = std::move(observer);
  }

  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (options_.trace) print(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  friend class Machine;
  Machine& machine(NodeId id) const;
  void* equipment(NodeId id) const;
  void learn(const ViewNews& news);
  void check_agreement(const View& view) const;
  void print(std::string_view line) const;

  ClusterOptions options_;
  Equip equip_;
  Agenda agenda_;
  Random random_;
  Network network_;
  Duration skipped_{};
  std::size_t path_probes_ = 0;
  View view_;
  std::vector<ViewNumber> admitted_;  // By node: its incarnation in view_, or 0.
  std::vector<std::function<void(const Sent&)>> observers_;
  std::function<void(NodeId, NodeId)> packet_observer_;
  std::unique_ptr<MemoryStore> store_;
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace vproc::sim

// A simulated cluster that runs one job: the real shell and streams on every node, a disk and a client.
//
//   ShellCluster farm({.nodes = 4, .seed = seed});
//   farm.start("echo a | { read x; echo $x; } & wait");
//   farm.shuffle(1ms);
//   EXPECT_TRUE(farm.finish());
//   EXPECT_EQ(farm.devices.output, "a\n");
#pragma once

#include "shell/host.h"
#include "sim/cluster/cluster.h"
#include "sim/shells/memory_devices.h"
#include "sim/shells/memory_files.h"

namespace vproc::sim {

class ShellCluster {
 public:
  // On separate machines, /local is each one's own, and processes have ties.
  enum class Machines : std::uint8_t { alike, separate };

  explicit ShellCluster(const ClusterOptions& options, const ShellOptions& shell = {},
                        Machines machines = Machines::alike);
  ~ShellCluster();

  Cluster& cluster() { return cluster_; }
  Streams& streams(NodeId node) const;
  ClientStreams& client() { return client_; }

  // Starts the job in /tmp, and connects the client to its node. Background children go to random nodes.
  void start(std::string script, NodeId node = NodeId{1});
  using MakeLeader = std::function<std::unique_ptr<Pproc>(Streams&, ShellHost&, Descriptors)>;
  void start(const MakeLeader& make_leader, NodeId node = NodeId{1});
  void start_another(std::string script, NodeId node);  // A further job, which has no client.
  JobId job() const { return job_; }
  const std::optional<Status>& status() const { return status_; }  // The leader's, unless it was lost.
  const Notices& notices() const { return notices_; }

  // Until the job ends: moves a random process, or the stream homes of a random node, about this often.
  void shuffle(Duration mean_gap);
  void shuffle_homes(Duration mean_gap);
  std::size_t moves() const { return moves_; }
  void signal(Scope target, int signal);

  // Breaks the client's connection, losing what is on the way, and makes a new one.
  void reconnect(NodeId node, Attaching attaching = Attaching::again);
  // The client reads nothing from its connection for this long.
  void stop_client(Duration span) { client_wakes_ = cluster_.now() + span; }
  // The client goes away. `state` is what the nodes are then told.
  void disconnect(ClientPlace::State state);

  // Runs until no process is left and the client has written all its output. False if `limit` came first.
  bool finish(Duration limit = 600s);
  // Lets the cluster go quiet, and gives the stream tables that are not empty.
  std::map<std::string, std::size_t> leftovers();

  Disk& own_disk(NodeId node);  // That of the node's machine.

  Disk disk;
  MemoryDevices devices;

 private:
  struct Layers;
  struct Connection;
  std::shared_ptr<Layers> equip(Node& node);
  void carry(const std::shared_ptr<Connection>& connection, Direction direction, std::string frame);
  void repeat(Duration mean_gap, std::function<void(Node&)> action);
  bool has_processes() const;

  ShellOptions shell_options_;
  Machines machines_;
  std::map<int, Disk> own_disks_;
  int nodes_per_machine_;
  Cluster cluster_;
  ClientStreams client_;
  std::shared_ptr<Connection> connection_;
  ClientPlace place_;
  JobId job_;
  std::optional<Status> status_;
  Notices notices_;
  Duration client_wakes_{};
  bool is_over_ = false;
  std::size_t moves_ = 0;
  std::uint64_t kills_ = 0;
};

}  // namespace vproc::sim

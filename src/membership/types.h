// What membership takes from, and gives to, whoever drives it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/timers.h"
#include "link/folder_settings.h"
#include "link/roster.h"
#include "link/stall.h"
#include "membership/packed_nodes.h"

namespace vproc {

struct Load {
  static constexpr std::uint32_t one_core = 1000;
  std::uint32_t processes = 0;
  // Cores that needs hold, and other processes that keep wanting a core, in units of 1 / one_core.
  std::uint32_t busy = 0;
  bool shedding = false;          // The balancer is moving work away, or is about to.
  std::uint32_t size = one_core;  // The cores that the node has, in the same units.
  std::int32_t spare_mib = 0;     // Of memory, before the node is short of it. Below 0 if it is.

  // How busy a node of this size would be if it were as loaded as `other`.
  std::uint32_t busy_like(const Load& other) const {
    return static_cast<std::uint32_t>(
        std::min<std::uint64_t>(std::uint64_t{other.busy} * size / std::max(other.size, 1U), 1U << 30));
  }
  double cores() const { return busy / double{one_core}; }
  // By more than placement in runs explains, or by enough that a move would speed something up.
  bool is_well_above(const Load& mean) const {
    const std::uint32_t fair = busy_like(mean);
    return processes > mean.processes + mean.processes / 4 + 32 ||
           (busy >= 2 * one_core && busy >= fair + std::max(fair / 4, one_core * 9 / 10));
  }
  auto operator<=>(const Load&) const = default;
};

struct PeerLoad {
  NodeId node{};
  Load load;
};

// What a coordinator last said about the nodes that can take work: those that are open and not suspect.
struct LoadHints {
  Load mean;
  std::vector<PeerLoad> light;  // A few lightly loaded ones, sampled afresh for each heartbeat.
  PackedNodes crowded;          // Those well above the mean, or short of memory while the farm is not.
  std::uint32_t shedding = 0;   // How many nodes are shedding.
  PackedNodes late;             // As in a Roster. They are crowded too.
};

enum class NodeState : std::uint8_t { up, suspect, draining, down };

constexpr std::string_view name_of(NodeState state) {
  switch (state) {
    case NodeState::up: return "up";
    case NodeState::suspect: return "suspect";
    case NodeState::draining: return "draining";
    case NodeState::down: break;
  }
  return "down";
}

struct NodeRow {
  NodeId node{};
  NodeState state = NodeState::down;
  bool coordinator = false;
  std::string machine;
  std::string address;
  ViewNumber since = 0;
  Load load;
  bool takes_work = true;
  std::string why;  // It is suspect or down.
  Capacity capacity;
  std::string drain_reason;
};

// An operator's change to the record of any node. It is void if a view after `made_in` has changed that.
struct RecordEdit {
  NodeId node{};
  bool forgets = false;
  std::map<std::string, bool> tags;  // Whether it is to have each. Capacity::most_tags of them at most.
  ViewNumber made_in = 0;
  bool operator==(const RecordEdit&) const = default;
};

// The same on every node, since the charter gives the lease. Clocks may run at rates that differ by up to a
// tenth.
struct MembershipTiming {
  Duration heartbeat = 500ms;
  Duration suspicion = 1200ms;  // Of silence, before a node is a suspect.
  Duration lease = 3500ms;      // From the sending of a heartbeat.
  Duration verdict = 4s;        // Of silence, before a coordinator votes a node dead.
  Duration mandate = 6s;        // How long a coordinator may go on without proof that it still is one.

  static constexpr Duration shortest_lease = 500ms;
  static constexpr Duration longest_lease = 30s;
  // Heartbeats are never rarer than by default, nor a mandate shorter, since etcd's elections are no faster.
  static constexpr MembershipTiming with_lease(Duration lease) {
    const Duration heartbeat = std::min<Duration>(lease / 7, 500ms);
    return {heartbeat, heartbeat * 12 / 5, lease, lease * 8 / 7, std::max<Duration>(lease * 12 / 7, 6s)};
  }

  // Long enough on any clock for `span` to have passed on any other.
  static constexpr Duration outlasting(Duration span) { return span + span / 8; }
};

struct MembershipOptions {
  NodeId node{};
  std::string machine;
  std::string address;     // Only one running daemon can have it. At most 200 bytes, as is `machine`.
  std::uint64_t seed = 0;  // Must differ at every start.
  // The operator's word that all the coordinators on record have stopped for good, so that this node may
  // replace them. Never needed if any one of them is started again.
  bool replace_coordinators = false;
  Duration lease = MembershipTiming().lease;  // The cluster uses the longest that any member asks for.
  bool takes_work = true;
  Capacity capacity;
  bool is_beside_store = false;  // A member of the store runs on its machine.
  // The version of the messages between nodes. A node joins a cluster of another only to replace its
  // coordinators.
  std::uint32_t protocol = 0;
  bool draining = false;                              // From the start.
  FolderProof folders = FolderProof::of_no_settings;  // Likewise.
  // If a NumberClaim gave `node`: the view in which it did. See MembershipHooks::displaced.
  std::optional<ViewNumber> claimed_in;
};

// The way that packets go between nodes, which may fail while datagrams pass.
struct DataPathHooks {
  // Straight to a node on record, member or not, whose driver hands the bytes to Membership::receive.
  // The transport pads it, so that it fills one of the network's largest packets.
  std::function<void(NodeId to, std::string_view probe)> send = [](NodeId, std::string_view) {};
  // Whether the transport sees that its bytes do not arrive at that node's machine. A busy node's do.
  std::function<bool(NodeId)> is_blocked = [](NodeId) { return false; };
  std::function<void(NodeId)> disconnect = [](NodeId) {};
  // Whether the end of this incarnation would cost no process, status or stream.
  std::function<bool()> holds_nothing = [] { return false; };
  // The peers that have acknowledged nothing for at least so long, although data is waiting.
  std::function<std::vector<Stall>(Duration)> stalls = [](Duration) { return std::vector<Stall>(); };
};

// Only `send` is required. None is called from the constructor, and none may destroy the Membership.
struct MembershipHooks {
  // An unreliable datagram of at most Membership::max_datagram bytes, never to this node itself.
  std::function<void(NodeId to, const std::string& address, std::string_view datagram)> send;
  // A new incarnation begins: build its Roster and all above it. `view_changed` follows at once.
  std::function<void(Incarnation self)> admitted;
  std::function<void(ViewNews)> view_changed;  // For one who has had all since `admitted`.
  // The incarnation is over: destroy its processes and all its state before returning. Unless the node is
  // leaving, it then rejoins by itself.
  std::function<void()> expelled;
  // The number that this daemon claimed has been forgotten or given to another, or the store has a later
  // cluster. So it joins no more, and must start again.
  std::function<void()> displaced;
  // The lease was extended, to Membership::lease_end().
  std::function<void()> lease_extended;
  std::function<void(const NodeSet&)> suspects_changed;
  std::function<Load()> load;  // Asked at each heartbeat.
  // Whether work is waiting for what only the coordinator in the steady seat does. See SteadySeat.
  std::function<bool()> is_in_demand = [] { return false; };
  std::function<bool()> keeps_up = [] { return true; };  // Whether the node gets to that work promptly.
  std::function<void(std::string_view line)> log;
  // A datagram that ends this incarnation at once, and where to send it. Only whoever knows that the daemon
  // and all its programs have ended may do so.
  std::function<void(std::string_view obituary, std::vector<std::string> addresses)> will_changed;
  DataPathHooks data_path;
};

}  // namespace vproc

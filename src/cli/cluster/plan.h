// Writes the configuration of a cluster's daemons and etcd members. `vp cluster up` starts whatever its
// folder holds, so one machine of many is started just as a local cluster is.
#pragma once

#include "cli/cluster/folder.h"

namespace vproc::cli {

// The settings of docs/machines.md. Those that are empty are left at their defaults.
struct PlaceOptions {
  std::string scratch, history;
  std::vector<std::string> local, untied, uncompared;
  std::vector<std::string> exact, refreshable, unchanging, ignored;  // docs/shared-paths.md
  bool counts_changes = false;

  bool empty() const {
    return scratch.empty() && local.empty() && untied.empty() && uncompared.empty() && exact.empty() &&
           refreshable.empty() && unchanging.empty() && ignored.empty() && !counts_changes;
  }
};

// The settings of docs/room.md. The lists of sizes are repeated over the nodes.
struct RoomOptions {
  struct SomeDevices {
    std::string nodes;  // A list of nodes or machines.
    std::string kind;
    std::uint32_t count = 0;  // For each node.
  };
  std::vector<std::uint32_t> cores;
  std::vector<std::string> memory;
  std::vector<std::pair<std::string, std::string>> tags;  // A list of nodes or machines, and a tag for them.
  std::vector<SomeDevices> devices;
  std::vector<std::string> needs, reconnects;
  std::string transient;  // A list of nodes or machines.

  bool empty() const {
    return cores.empty() && memory.empty() && tags.empty() && needs.empty() && reconnects.empty() &&
           transient.empty() && devices.empty();
  }
};

struct LocalPlan {
  std::uint16_t nodes = 0;
  std::string transport;
  std::string no_work;  // A list of nodes or machines.
  PlaceOptions places;
  unsigned lease_ms = 0;  // 0: the default.
  RoomOptions room;
};

// Whether the plan in the folder lets that node take work.
bool takes_work(const Folder& folder, Server node);

// Keeps the address, credentials and etcd members of an earlier plan in the folder, so its records live on.
Outcome<> write_plan(const Folder& folder, const LocalPlan& plan);

struct FarmPlan {
  std::vector<std::string> machines;  // Names or IP addresses. The first three also run etcd.
  std::uint16_t nodes_each = 1;
  std::uint16_t first_port = 7400;
  std::string no_work;
  PlaceOptions places;
  unsigned lease_ms = 0;
  RoomOptions room;
  // A folder for any number of further machines, with one node each. In lists of nodes it is `joiner`.
  std::filesystem::path joiner;
  unsigned leave_after_idle = 0;  // Seconds, for those. 0: never.
};

// A folder for each machine, below `parent`.
Outcome<> write_plan(const std::filesystem::path& parent, const FarmPlan& plan);

}  // namespace vproc::cli

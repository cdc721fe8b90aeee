// Breaks and mends a local cluster's network. Each function gives vp's exit status.
#pragma once

#include "cli/cluster/folder.h"

namespace vproc::cli {

struct PartitionOptions {
  std::vector<std::string> from;  // The other side. Empty: all other nodes, and etcd.
  bool one_way = false;
  bool data_only = false;  // Heartbeats pass.
};

struct Degradation {
  std::uint16_t delay_ms = 0;
  unsigned loss_percent = 0;
};

int cluster_partition(const Folder& folder, const std::vector<Server>& side, const PartitionOptions& options,
                      const NodesOfMachine& nodes_of);
int cluster_degrade(const Folder& folder, const std::vector<Server>& nodes, const Degradation& degradation);
int cluster_heal(const Folder& folder);

}  // namespace vproc::cli

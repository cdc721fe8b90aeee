#include "cli/cluster/network.h"

#include <algorithm>

#include "cli/report.h"
#include "net/faults.h"

namespace vproc::cli {
namespace {

using net::Faults;
using Nodes = decltype(Faults::Sender::cut);

int change_faults(const Folder& folder, const std::vector<Server>& named, auto change) {
  if (!std::ranges::all_of(named, &Server::is_node))
    return complain(usage_error, "only nodes can be named here; pause an etcd member to silence it");
  if (std::error_code ignored; !exists(folder.secret("faults"), ignored))
    return complain(final_no, "only a local cluster's network can be changed");
  const auto faults = Faults::map(folder.secret("faults"));
  if (!faults) return complain(final_no, faults.error());
  change(**faults);
  return success;
}

Nodes set_of(const std::vector<Server>& servers) {
  Nodes nodes;
  for (const Server server : servers) nodes.set(server.is_node() ? server.number : number_of(Faults::store));
  return nodes;
}

}  // namespace

int cluster_partition(const Folder& folder, const std::vector<Server>& side, const PartitionOptions& options,
                      const NodesOfMachine& nodes_of) {
  auto words = options.from;
  std::ranges::replace(words, std::string("etcd"), std::string("etcd1"));  // Any member stands for them all.
  const auto others = parse_servers(words, nodes_of);
  if (!others) return complain(usage_error, others.error());
  const Nodes inside = set_of(side);
  const Nodes outside = (others->empty() ? Nodes().set() : set_of(*others)) & ~inside;
  return change_faults(folder, side, [&](Faults& faults) {
    for (std::size_t node = 1; node <= max_node; ++node) {
      Faults::Sender& sender = faults.senders[node];
      Nodes& cut = options.data_only ? sender.cut_for_data : sender.cut;
      if (inside[node]) cut |= outside;
      if (outside[node] && !options.one_way) cut |= inside;
    }
  });
}

int cluster_degrade(const Folder& folder, const std::vector<Server>& nodes, const Degradation& degradation) {
  return change_faults(folder, nodes, [&](Faults& faults) {
    for (const Server server : nodes) {
      faults.of(server.node()).delay_ms = degradation.delay_ms;
      faults.of(server.node()).loss_percent = static_cast<std::uint8_t>(degradation.loss_percent);
    }
  });
}

int cluster_heal(const Folder& folder) {
  return change_faults(folder, {}, [](Faults& faults) { faults.senders.fill({}); });
}

}  // namespace vproc::cli

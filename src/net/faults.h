// Network faults for a local cluster, without root or a firewall. The table is a file that every daemon maps,
// so a change reaches all of them at once, paused ones too, and tells none of them.
#pragma once

#include <array>
#include <bitset>
#include <memory>

#include "base/ids.h"
#include "net/system.h"

namespace vproc::net {

// Each node applies its own entry to what it sends. All zeros is a healthy network.
struct Faults {
  static constexpr NodeId store = no_node;  // As a destination: etcd.

  struct Sender {
    std::bitset<max_node + 1> cut;           // By destination.
    std::bitset<max_node + 1> cut_for_data;  // Likewise, but datagrams pass.
    std::uint16_t delay_ms;
    std::uint8_t loss_percent;
  };
  std::array<Sender, max_node + 1> senders;

  Sender& of(NodeId node) { return senders[number_of(node)]; }
  // Creates the file if need be.
  static Outcome<std::shared_ptr<Faults>> map(const std::filesystem::path& path);
};

}  // namespace vproc::net

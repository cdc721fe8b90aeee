// The gate: one node's table in nftables, which drops the machine's packets to NFS servers unless the node
// has its lease. It is in the caller's network namespace, and outlives the caller.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "base/timers.h"

struct nft_ctx;

namespace vproc::spawner {

using Ports = std::set<std::uint16_t>;

class Gate {
 public:
  explicit Gate(std::string name);
  Gate(const Gate&) = delete;

  // Each gives what went wrong, if anything. With no time left, the gate is shut.
  std::string set(const Ports& ports, Duration left);
  std::string remove();
  bool exists();

 private:
  std::string run(const std::string& commands);

  std::string table_;
  void* library_ = nullptr;
  nft_ctx* context_ = nullptr;
  std::string trouble_;  // Why there is no context.
};

// Requests that have been failed may still lie in a connection's buffer. False if it could not be done.
bool destroy_connections_to(const Ports& ports);

}  // namespace vproc::spawner

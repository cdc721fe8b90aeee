// A NodeSet for a datagram: in a few bytes if it has few runs of nodes, and in none if it is empty.
#pragma once

#include "base/wire.h"
#include "link/roster.h"

namespace vproc {

class PackedNodes {
 public:
  static constexpr std::size_t most_bytes = 1 + (max_node + 8) / 8;

  PackedNodes() = default;
  explicit PackedNodes(const NodeSet& nodes);
  NodeSet unpack() const;
  void write(Writer& out) const { out(bytes_); }
  void read(Reader& in) { in(bytes_); }

 private:
  std::string bytes_;
};

}  // namespace vproc

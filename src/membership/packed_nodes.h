// A NodeSet in at most 128 bytes, and in none when it is empty.
#pragma once

#include "base/wire.h"
#include "link/roster.h"

namespace vproc {

class PackedNodes {
 public:
  PackedNodes() = default;
  explicit PackedNodes(const NodeSet& nodes);
  NodeSet unpack() const;
  void write(Writer& out) const { out(bits_); }
  void read(Reader& in) { in(bits_); }

 private:
  std::string bits_;
};

}  // namespace vproc

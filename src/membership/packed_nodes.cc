#include "membership/packed_nodes.h"

namespace vproc {

PackedNodes::PackedNodes(const NodeSet& nodes) {
  for (std::size_t bit = nodes._Find_first(); bit < nodes.size(); bit = nodes._Find_next(bit)) {
    bits_.resize(bit / 8 + 1);
    bits_.back() = static_cast<char>(bits_.back() | 1 << bit % 8);
  }
}

NodeSet PackedNodes::unpack() const {
  NodeSet nodes;
  for (std::size_t bit = 0; bit < std::min(bits_.size() * 8, nodes.size()); ++bit) {
    nodes[bit] = (bits_[bit / 8] >> bit % 8 & 1) != 0;
  }
  return nodes;
}

}  // namespace vproc

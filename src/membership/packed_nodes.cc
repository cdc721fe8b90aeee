#include "membership/packed_nodes.h"

namespace vproc {
namespace {

// The first byte. Runs are the lengths of absent and of present nodes by turns.
constexpr char as_bitmap = 'b', as_runs = 'r';
using Runs = std::vector<std::uint16_t>;

Runs runs_of(const std::vector<NodeId>& nodes) {
  Runs runs;
  std::size_t end = 0;
  for (const NodeId node : nodes) {
    if (runs.empty() || number_of(node) != end)
      runs.insert(runs.end(), {static_cast<std::uint16_t>(number_of(node) - end), 0});
    ++runs.back();
    end = number_of(node) + 1;
  }
  return runs;
}

}  // namespace

PackedNodes::PackedNodes(const NodeSet& nodes) {
  const std::vector<NodeId> listed = nodes_in(nodes);
  if (listed.empty()) return;
  bytes_ = as_runs + encode(runs_of(listed));
  const std::size_t bitmap_size = number_of(listed.back()) / 8 + 1;
  if (bytes_.size() <= 1 + bitmap_size) return;
  bytes_ = as_bitmap + std::string(bitmap_size, 0);
  for (const NodeId node : listed) {
    char& byte = bytes_[1 + number_of(node) / 8];
    byte = static_cast<char>(byte | 1 << number_of(node) % 8);
  }
}

NodeSet PackedNodes::unpack() const {
  NodeSet nodes;
  if (bytes_.empty()) return nodes;
  const std::string_view rest = std::string_view(bytes_).substr(1);
  if (bytes_.front() == as_bitmap) {
    for (std::size_t bit = 0; bit < std::min(rest.size() * 8, nodes.size()); ++bit)
      nodes[bit] = (rest[bit / 8] >> bit % 8 & 1) != 0;
    return nodes;
  }
  std::size_t bit = 0;
  bool is_present = false;
  for (const std::size_t run : decode<Runs>(rest).value_or(Runs())) {
    const std::size_t end = std::min(bit + run, nodes.size());
    for (; is_present && bit < end; ++bit) nodes.set(bit);
    bit = end;
    is_present = !is_present;
  }
  return nodes;
}

}  // namespace vproc

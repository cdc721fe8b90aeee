// What travels between nodes: a header, and then one piece of a batch of messages.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "link/way.h"

namespace vproc {

enum class PacketKind : std::uint8_t {
  last_piece,  // Ends a batch, and is usually all of it.
  piece,
  ack,
  probe,    // Asks for an answer at once, by the way it came.
  answer,   // Its `acknowledged` shows whether anything sent before the probe was lost.
  blocked,  // From a node on a probe's way, in the name of its receiver: the next hop is not getting through.
  // Not for Links, and with no header after this byte: a probe of the data path, for membership.
  path_probe,
};

struct PacketHeader {
  PacketKind kind{};
  Incarnation from, to;
  Way way;
  ViewNumber view = 0;             // The sender's.
  std::uint64_t acknowledged = 0;  // How many pieces the sender has had from `to`, with no gap.
  std::uint64_t sequence = 0;      // Pieces count from 0. A probe and its answer carry the round instead.
};

inline constexpr std::size_t jumbo_frame = 9 << 10;  // The largest packet of an Ethernet.

// Pads it to `size` bytes.
std::string wrap_path_probe(std::string_view probe, std::size_t size);
// Empty if the packet is of another kind.
std::optional<std::string_view> unwrap_path_probe(std::string_view packet);

// Packets in order, packed into one buffer so that a small one costs no allocation.
class PacketQueue {
 public:
  void push(NodeId hop, std::string_view packet);
  void push(const PacketHeader& header, std::string_view payload);

  // Calls `bool take(NodeId hop, std::string_view packet)` on each, and stops before the first it refuses.
  // `take` must not push to this queue.
  template <class Take>
  void drain(Take take) {
    std::size_t count = 0;
    std::size_t offset = 0;
    for (const Entry& entry : entries_) {
      if (!take(entry.hop, std::string_view(bytes_).substr(offset, entry.size))) break;
      offset += entry.size;
      ++count;
    }
    drop(count, offset);
  }

  void shrink_to_fit() {
    bytes_.shrink_to_fit();
    entries_.shrink_to_fit();
  }

  bool empty() const { return entries_.empty(); }
  std::size_t bytes() const { return bytes_.size() + entries_.size() * sizeof(Entry); }

 private:
  struct Entry {
    NodeId hop;
    std::uint32_t size;
  };
  void drop(std::size_t count, std::size_t size);

  std::string bytes_;
  std::vector<Entry> entries_;
};

}  // namespace vproc

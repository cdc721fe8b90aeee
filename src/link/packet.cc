#include "link/packet.h"

#include "base/bulk_room.h"
#include "base/wire.h"

namespace vproc {

std::string wrap_path_probe(std::string_view probe, std::size_t size) {
  std::string packet = encode(PacketKind::path_probe) + encode(probe);
  packet.resize(std::max(packet.size(), size));
  return packet;
}

std::optional<std::string_view> unwrap_path_probe(std::string_view packet) {
  if (!packet.starts_with(static_cast<char>(PacketKind::path_probe))) return std::nullopt;
  return Reader(packet.substr(1)).take<std::string_view>();
}

void PacketQueue::push(NodeId hop, std::string_view packet) {
  make_bulk_room(bytes_, packet.size());
  bytes_.append(packet);
  entries_.push_back({hop, static_cast<std::uint32_t>(packet.size())});
}

void PacketQueue::push(const PacketHeader& header, std::string_view payload) {
  make_bulk_room(bytes_, payload.size());
  const std::size_t start = bytes_.size();
  Writer out(bytes_);
  out(header);
  bytes_.append(payload);
  const NodeId hop = header.way.is_direct() ? header.to.node : header.way.first;
  entries_.push_back({hop, static_cast<std::uint32_t>(bytes_.size() - start)});
}

void PacketQueue::drop(std::size_t count, std::size_t size) {
  constexpr std::size_t worth_keeping = 64 << 10;  // A burst must not raise a node's memory for good.
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(count));
  bytes_.erase(0, size);
  if (bytes_.empty() && bytes_.capacity() > worth_keeping) bytes_.shrink_to_fit();
}

}  // namespace vproc

#include "membership/stored_charter.h"

#include "base/wire.h"

namespace vproc::membership {
namespace {

constexpr std::uint32_t previous_protocol = 4;

struct PreviousEnrolment {
  Member member;
  std::uint64_t nonce = 0;
  Duration lease{};
  bool is_beside_store = false;
  bool alive = false;
  Enrolment::Fate fate = Enrolment::Fate::silent;
  bool cut_off = false;
  ViewNumber changed = 0;
};

struct PreviousCharter {
  std::uint32_t protocol = 0;
  std::uint64_t cluster = 0;
  ViewNumber number = 0;
  ViewNumber term = 0;
  std::vector<NodeId> coordinators;
  std::vector<std::vector<NodeId>> former;
  Duration lease{};
  Duration former_lease{};
  NodeId nearest_to_store = no_node;
  std::map<std::string, std::string> settings;
  boost::container::flat_map<NodeId, PreviousEnrolment> nodes;
};

// The former terms are dropped: every daemon of that release has been stopped.
Charter converted(PreviousCharter old) {
  Charter charter{.protocol = old.protocol,
                  .cluster = old.cluster,
                  .number = old.number,
                  .term = old.term,
                  .coordinators = std::move(old.coordinators),
                  .lease = old.lease,
                  .nearest_to_store = old.nearest_to_store};
  for (const auto& [key, value] : old.settings) charter.settings[key] = {value, old.number};
  for (const auto& [node, was] : old.nodes) {
    charter.nodes[node] = {.member = was.member,
                           .nonce = was.nonce,
                           .lease = was.lease,
                           .is_beside_store = was.is_beside_store,
                           .alive = was.alive,
                           .fate = was.fate,
                           .cut_off = was.cut_off,
                           .changed = was.changed};
  }
  return charter;
}

}  // namespace

std::optional<Charter> decode_stored_charter(std::string_view record) {
  if (Reader(record).take<std::uint32_t>() != previous_protocol) return decode<Charter>(record);
  std::optional<PreviousCharter> old = decode<PreviousCharter>(record);
  if (!old) return std::nullopt;
  return converted(std::move(*old));
}

}  // namespace vproc::membership

#include "link/way.h"

namespace vproc {
namespace {

void append(Way& way, NodeId relay) {
  if (way.first == no_node) {
    way.first = relay;
  } else if (way.second == no_node) {
    way.second = relay;
  } else {
    way.further.push_back(relay);
  }
}

std::vector<NodeId> relays_of(const Way& way) {
  std::vector<NodeId> relays = way.further;
  relays.insert(relays.begin(), {way.first, way.second});
  std::erase(relays, no_node);
  return relays;
}

}  // namespace

NodeId Way::after(NodeId relay) const {
  if (relay == first) return second;
  NodeId last = second;
  for (const NodeId next : further) {
    if (last == relay) return next;
    last = next;
  }
  return no_node;
}

Way Way::before(NodeId relay) const {
  Way start;
  for (const NodeId next : relays_of(*this)) {
    if (next == relay) break;
    append(start, next);
  }
  return start;
}

Way Way::followed_by(const Way& rest) const {
  Way whole = *this;
  for (const NodeId next : relays_of(rest)) append(whole, next);
  return whole;
}

Way Way::reversed() const {
  if (further.empty()) return through(second, first);
  Way back;
  const std::vector<NodeId> relays = relays_of(*this);
  std::for_each(relays.rbegin(), relays.rend(), [&](NodeId next) { append(back, next); });
  return back;
}

}  // namespace vproc

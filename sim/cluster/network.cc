#include "sim/cluster/network.h"

namespace vproc::sim {

void Network::carry(NodeId from, NodeId to, std::function<void()> arrive) {
  const Wire path = wire(from, to);
  if (path.cut || random_.percent(weather_.loss_percent)) return;
  if (path.extra > Duration::zero())
    last_slow_arrival_ = std::max(last_slow_arrival_, agenda_.now() + path.extra);
  if (random_.percent(weather_.repeat_percent)) {
    agenda_.after(path.extra + delay() + random_.any_scale(weather_.straggle), arrive);
  }
  agenda_.after(path.extra + delay(), std::move(arrive));
}

Network::Wire Network::wire(NodeId from, NodeId to) const {
  const auto found = wires_.find({from, to});
  return found == wires_.end() ? Wire{} : found->second;
}

Duration Network::delay() {
  const Duration usual = weather_.latency + random_.between(Duration::zero(), weather_.jitter);
  return random_.percent(weather_.straggle_percent) ? usual + random_.any_scale(weather_.straggle, 8) : usual;
}

}  // namespace vproc::sim

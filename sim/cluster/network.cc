#include "sim/cluster/network.h"

namespace vproc::sim {

void Network::carry(NodeId from, NodeId to, std::function<void()> arrive) {
  Wire path = wire(from, to);
  path.extra += skew(from, to);
  carry(path, std::move(arrive));
}

void Network::carry(Wire path, std::function<void()> arrive) {
  if (path.cut || random_.percent(std::max(weather_.loss_percent, path.loss_percent))) return;
  if (path.extra > Duration::zero())
    last_slow_arrival_ = std::max(last_slow_arrival_, agenda_.now() + path.extra);
  if (random_.percent(weather_.repeat_percent)) {
    agenda_.after(path.extra + delay() + random_.any_scale(weather_.straggle), arrive);
  }
  agenda_.after(path.extra + delay(), std::move(arrive));
}

void Network::carry_data(NodeId from, NodeId to, std::size_t size, std::function<void()> arrive) {
  Wire path = wire(from, to);
  path.extra += skew(from, to) + path.extra_for_data;
  if (!are_together(from, to)) path.extra += weather_.between_machines;
  if (size <= path.most_data.value_or(size)) carry(path, std::move(arrive));
}

bool Network::blocks_data(NodeId from, NodeId to) const {
  const Wire out = wire(from, to);
  const Wire back = wire(to, from);
  return out.cut || back.cut || out.most_data || back.most_data == 0U;
}

Network::Wire Network::wire(NodeId from, NodeId to) const {
  const auto found = wires_.find({from, to});
  return found == wires_.end() ? Wire{} : found->second;
}

Duration Network::skew(NodeId from, NodeId to) {
  if (weather_.skew == Duration::zero()) return {};
  const auto [entry, fresh] = skews_.try_emplace({from, to});
  if (fresh && random_.percent(30)) entry->second = random_.any_scale(weather_.skew, 4);
  return entry->second;
}

Duration Network::delay() {
  const Duration usual = weather_.latency + random_.between(Duration::zero(), weather_.jitter);
  return random_.percent(weather_.straggle_percent) ? usual + random_.any_scale(weather_.straggle, 8) : usual;
}

}  // namespace vproc::sim

// The wires between simulated nodes: they delay, lose, repeat and reorder, and can be cut one way.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "base/ids.h"
#include "sim/cluster/agenda.h"
#include "sim/cluster/random.h"

namespace vproc::sim {

struct Weather {
  Duration latency = 100us;
  Duration jitter = 100us;
  int loss_percent = 0;
  int repeat_percent = 0;
  int straggle_percent = 0;  // Held up to `straggle` longer, so that others pass.
  Duration straggle = 200ms;
  // Each wire is always slower by an amount of its own, up to this. So news can go round a slow wire in many
  // hops.
  Duration skew{};
  Duration between_machines{};   // More, for data that leaves its machine.
  Duration store_jitter = 20ms;  // Each way.
};

class Network {
 public:
  Network(Agenda& agenda, Random& random, const Weather& weather, int nodes_per_machine = 1)
      : agenda_(agenda), random_(random), weather_(weather), nodes_per_machine_(nodes_per_machine) {}

  int host_of(NodeId id) const { return (number_of(id) - 1) / nodes_per_machine_ + 1; }
  bool are_together(NodeId one, NodeId other) const { return host_of(one) == host_of(other); }

  // Calls `arrive` once for each copy that gets through.
  void carry(NodeId from, NodeId to, std::function<void()> arrive);

  // The same for the data path, which may fail while datagrams pass.
  void carry_data(NodeId from, NodeId to, std::size_t size, std::function<void()> arrive);

  const Weather& weather() const { return weather_; }
  void set_weather(const Weather& weather) { weather_ = weather; }
  // These act on one direction, until `mend` or `heal`.
  void cut(NodeId from, NodeId to) { wires_[{from, to}].cut = true; }
  // Data of more than `most_bytes` is lost.
  void cut_data(NodeId from, NodeId to, std::size_t most_bytes = 0) {
    wires_[{from, to}].most_data = most_bytes;
  }
  void lose(NodeId from, NodeId to, int percent) { wires_[{from, to}].loss_percent = percent; }
  void slow(NodeId from, NodeId to, Duration extra) { wires_[{from, to}].extra = extra; }
  void slow_data(NodeId from, NodeId to, Duration extra) { wires_[{from, to}].extra_for_data = extra; }
  void mend(NodeId from, NodeId to) { wires_.erase({from, to}); }
  void heal() { wires_.clear(); }
  bool has_latecomers() const { return agenda_.now() < last_slow_arrival_; }
  bool is_cut(NodeId from, NodeId to) const { return wire(from, to).cut; }
  // Whether TCP would be retransmitting a full-size probe.
  bool blocks_data(NodeId from, NodeId to) const;

 private:
  struct Wire {
    bool cut = false;
    std::optional<std::size_t> most_data;
    Duration extra{};
    Duration extra_for_data{};
    int loss_percent = 0;
  };
  void carry(Wire path, std::function<void()> arrive);
  Wire wire(NodeId from, NodeId to) const;
  Duration skew(NodeId from, NodeId to);
  Duration delay();

  Agenda& agenda_;
  Random& random_;
  Weather weather_;
  int nodes_per_machine_;
  Duration last_slow_arrival_{};
  absl::flat_hash_map<std::pair<NodeId, NodeId>, Duration> skews_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, Wire> wires_;  // Only those that are not sound.
};

}  // namespace vproc::sim

#include "sim/cluster/faults.h"

#include <algorithm>

#include "sim/cluster/memory_store.h"

namespace vproc::sim {

Faults::Faults(Cluster& cluster) : cluster_(cluster), random_(cluster.random()), mix_{Kind::crash} {
  using enum Kind;
  for (const Kind kind : {crash, crash, pause, pause, isolate, cut, split, slow, storm, store, no_data}) {
    if (random_.percent(50)) mix_.push_back(kind);
  }
  cluster.observe([this](const Sent& sent) { watch(sent); });
}

void Faults::spread(int count, Duration span) {
  Duration at{};
  for (int i = 0; i < count; ++i) {
    // One that follows closely hits the same moment; one a verdict later hits the recovery.
    const int timing = i == 0 ? 0 : random_.between(0, 3);
    if (timing <= 1) at = random_.between(Duration::zero(), span);
    if (timing == 2) at += random_.any_scale(100ms);
    if (timing == 3) at += random_.between(3500ms, 5s);
    later(at, [this] {
      if (random_.percent(60)) {
        aim_at_random();
      } else {
        strike(cluster_.any_node());
      }
    });
  }
}

void Faults::aim(std::string name, int nth) { aims_.push_back({std::move(name), nth}); }

// Every kind of message is as likely a target as any other, so rare ones get their share.
void Faults::aim_at_random() {
  if (random_.percent(25) || names_.empty()) return aim("", random_.between(1, 30));
  if (random_.percent(25)) {
    ++ambushes_;
    return;
  }
  aim(std::string(random_.pick(names_)), random_.between(1, 3));
}

void Faults::watch(const Sent& sent) {
  int hits = 0;
  if (std::ranges::find(names_, sent.name) == names_.end()) {
    names_.push_back(sent.name);
    if (ambushes_ > 0 && random_.percent(50)) {
      --ambushes_;
      ++hits;
    }
  }
  for (Aim& aim : aims_) aim.countdown -= aim.name.empty() || aim.name == sent.name ? 1 : 0;
  hits += static_cast<int>(std::erase_if(aims_, [](const Aim& aim) { return aim.countdown <= 0; }));
  for (; hits > 0; --hits) {
    const NodeId victim = random_.percent(60) ? sent.from.node : sent.to;
    if (random_.percent(70)) {
      strike(victim);
    } else {
      later(random_.any_scale(2ms, 4), [this, victim] { strike(victim); });
    }
  }
}

void Faults::strike(NodeId victim) {
  // Shorter than a lease, about as long, or long enough for a verdict.
  const Duration span =
      random_.one_of<Duration>({random_.any_scale(2s), random_.between(3s, 5s), random_.between(5s, 12s)});
  const NodeId other = cluster_.any_node();
  Network& network = cluster_.network();
  switch (random_.pick(mix_)) {
    case Kind::crash:
      cluster_.crash(victim);
      return later(span, [this, victim] {
        if (cluster_.has_crashed(victim)) cluster_.restart(victim);
      });
    case Kind::pause: cluster_.pause(victim); return later(span, [this, victim] { cluster_.resume(victim); });
    case Kind::isolate: {
      const int directions = random_.between(1, 4);  // Out, in, or (twice as often) both.
      for (int peer = 0; peer <= cluster_.options().nodes; ++peer) {
        if (directions != 2) cut(victim, static_cast<NodeId>(peer), span);
        if (directions != 1) cut(static_cast<NodeId>(peer), victim, span);
      }
      return;
    }
    case Kind::cut:
      if (random_.percent(50)) cut(other, victim, span);
      return cut(victim, other, span);
    case Kind::no_data: return cut_data(victim, span);
    case Kind::split: return split(victim, span);
    case Kind::slow:
      cluster_.trace("FAULT n{} -> n{} is slow", number_of(victim), number_of(other));
      network.slow(victim, other, random_.any_scale(3s, 8));
      return later(span, [=, &network] { network.mend(victim, other); });
    case Kind::storm:
      cluster_.trace("FAULT a storm of loss for {} ms", span / 1ms);
      network.set_weather(
          {.loss_percent = random_.between(10, 70), .repeat_percent = 20, .straggle_percent = 20});
      return later(span, [this, &network] { network.set_weather(cluster_.options().weather); });
    case Kind::store: return cluster_.stall_store(span);
  }
}

void Faults::cripple(NodeId victim) {
  constexpr Duration for_ever = 1000h;
  const std::vector<NodeId> coordinators = cluster_.view().coordinators;
  const NodeId spared = random_.pick(coordinators);
  const int directions = random_.between(1, 3);
  const auto cut_from = [&](NodeId peer) {
    if (directions != 2) cut(victim, peer, for_ever);
    if (directions != 1) cut(peer, victim, for_ever);
  };
  switch (random_.between(0, 5)) {
    case 0: return cut_from(cluster_.any_node());
    case 1: return cut_from(MemoryStore::address);
    case 2: return cut_data(victim, for_ever);
    case 3: return keep_restarting(victim);
    case 4: {
      const Duration delay = random_.between(100ms, 8s);
      cluster_.trace("FAULT n{} is late by {} ms", number_of(victim), delay / 1ms);
      for (const NodeId peer : cluster_.nodes()) {
        if (peer != victim) cluster_.network().slow(victim, peer, delay);
      }
      return;
    }
    default:
      for (const NodeId peer : cluster_.nodes()) {
        if (peer != spared) cut_from(peer);
      }
  }
}

void Faults::keep_restarting(NodeId victim) {
  cluster_.restart(victim);
  later(random_.between(500ms, 8s), [this, victim] { keep_restarting(victim); });
}

void Faults::cut(NodeId from, NodeId to, Duration span) {
  if (from == to) return;
  cluster_.trace("FAULT n{} -> n{} is cut for {} ms", number_of(from), number_of(to), span / 1ms);
  cluster_.network().cut(from, to);
  later(span, [=, this] { cluster_.network().mend(from, to); });
}

// Heartbeats pass. All data is lost, or only the large packets, one way or both.
void Faults::cut_data(NodeId victim, Duration span) {
  const int directions = random_.between(1, 3);
  const auto most_bytes = random_.one_of<std::size_t>({0, 100});
  cluster_.trace("FAULT n{} loses data of over {} bytes for {} ms", number_of(victim), most_bytes,
                 span / 1ms);
  const auto cut_wire = [&](NodeId from, NodeId to) {
    cluster_.network().cut_data(from, to, most_bytes);
    later(span, [=, this] { cluster_.network().mend(from, to); });
  };
  for (const NodeId peer : cluster_.nodes()) {
    if (peer == victim) continue;
    if (directions != 2) cut_wire(victim, peer);
    if (directions != 1) cut_wire(peer, victim);
  }
}

void Faults::split(NodeId victim, Duration span) {
  std::vector<NodeId> near, far;
  for (const NodeId node : cluster_.nodes())
    (node == victim || random_.percent(35) ? near : far).push_back(node);
  (random_.percent(30) ? near : far).push_back(MemoryStore::address);
  for (const NodeId one : near) {
    for (const NodeId other : far) {
      cut(one, other, span);
      cut(other, one, span);
    }
  }
}

void Faults::stop() {
  cluster_.trace("the faults stop");
  active_.emplace();
  aims_.clear();
  ambushes_ = 0;
  cluster_.network().heal();
  const Weather& usual = cluster_.options().weather;
  cluster_.network().set_weather({.latency = usual.latency, .jitter = usual.jitter});
  for (const NodeId node : cluster_.nodes()) {
    if (cluster_.has_crashed(node)) {
      cluster_.restart(node);
    } else {
      cluster_.resume(node);
    }
  }
}

void Faults::later(Duration delay, std::function<void()> action) {
  cluster_.after(delay, active_->guard(std::move(action)));
}

}  // namespace vproc::sim

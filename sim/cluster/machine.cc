#include "sim/cluster/machine.h"

#include <fmt/format.h>
#include "room/matcher.h"

#include "base/callbacks.h"
#include "node/turn_store.h"
#include "sim/cluster/memory_store.h"

namespace vproc::sim {
namespace {

constexpr std::int64_t million = 1'000'000;
constexpr Duration shortest_turn = 2us;
constexpr std::string_view address_prefix = "node";

}  // namespace

Machine::Machine(Cluster& cluster, NodeId id)
    : cluster_(cluster),
      id_(id),
      clock_offset_(cluster.random().between(1h, 1000h)),
      drift_ppm_(cluster.random().between(-cluster.options().drift_ppm, cluster.options().drift_ppm)) {}

Machine::~Machine() { expel(); }

void Machine::boot() {
  ++boots_;
  timers_.set_now(membership_clock());
  store_ = cluster_.store_->connect(id_, [this, boot = boots_](std::function<void()> answer) {
    if (boot == boots_) enqueue(std::move(answer));
  });
  const int host = cluster_.network().host_of(id_);
  const MembershipOptions options{.node = id_,
                                  .machine = fmt::format("host{}", host),
                                  .address = fmt::format("{}{}", address_prefix, number_of(id_)),
                                  .seed = cluster_.random().next(),
                                  .takes_work = id_ != cluster_.options().no_work,
                                  .capacity = cluster_.options().capacity(id_)};
  membership_ = std::make_unique<Membership>(options, timers_, *store_, membership_hooks());
  wake_soon();
}

MembershipHooks Machine::membership_hooks() {
  MembershipHooks hooks;
  hooks.send = [this](NodeId to, const std::string&, std::string_view datagram) {
    outbox_.push_back({to, true, std::string(datagram)});
  };
  hooks.admitted = [this](Incarnation self) { tell_loop([=, this] { admit(self); }); };
  hooks.view_changed = [this](ViewNews news) {
    cluster_.learn(news);
    cluster_.trace("n{} has view {}", number_of(id_), news.view.number);
    tell_loop([this, news = std::move(news)]() mutable { node_->follow(std::move(news)); });
  };
  hooks.expelled = [this] { tell_loop([this] { expel(); }); };
  hooks.suspects_changed = [this](const NodeSet& suspects) {
    tell_loop([=, this] {
      if (node_) node_->roster().set_suspects(suspects);
    });
  };
  hooks.load = [this] {
    if (node_ == nullptr) return Load{};
    node_->roster().set_late(membership_->load_hints().late.unpack());
    return node_->heartbeat(cluster_.options().balancing ? membership_->load_hints() : LoadHints{});
  };
  hooks.is_in_demand = [this] { return node_ != nullptr && node_->room().matcher().size() != 0; };
  hooks.will_changed = [this](std::string_view obituary, const std::vector<std::string>& addresses) {
    will_.clear();
    for (const std::string& address : addresses) {
      const auto to = static_cast<NodeId>(std::stoi(address.substr(address_prefix.size())));
      will_.push_back({to, true, std::string(obituary)});
    }
  };
  hooks.data_path.send = [this](NodeId to, std::string_view probe) {
    ++cluster_.path_probes_;
    outbox_.push_back({to, false, wrap_path_probe(probe, jumbo_frame)});
  };
  hooks.data_path.is_blocked = [this](NodeId to) { return cluster_.network().blocks_data(id_, to); };
  hooks.data_path.holds_nothing = [this] { return node_ && node_->kernel().is_dispensable(); };
  hooks.data_path.stalls = [this](Duration least) {
    return node_ && !stale_lease_ ? node_->links().stalls(clock(), least) : std::vector<Stall>();
  };
  if (cluster_.options().trace) {
    hooks.log = [this](std::string_view line) { cluster_.trace("n{} membership: {}", number_of(id_), line); };
  }
  return hooks;
}

void Machine::tell_loop(std::function<void()> news) {
  if (!stale_lease_) return news();
  news_.push_back(std::move(news));
}

void Machine::hold_up(Duration span) {
  if (has_crashed() || stale_lease_) return;
  cluster_.trace("n{} is busy for {} ms", number_of(id_), span / 1ms);
  stale_lease_ = membership_->lease_end();
  held_until_ = cluster_.now() + span;
  cluster_.after(span, [this] { wake_soon(); });
}

// It ends the turn that it was in before it looks at the news.
void Machine::let_loop_go_on() {
  if (node_) node_->turn(clock());
  stale_lease_.reset();
  for (const auto& news : std::exchange(news_, {})) news();
}

void Machine::admit(Incarnation self) {
  NodeOptions options = cluster_.options().node;
  options.kernel.seed = cluster_.random().next();
  NodeDriver driver;
  driver.has_lease = [this] {
    return !lapsed_ && timers_.now() < stale_lease_.value_or(membership_->lease_end());
  };
  const int spell_percent = std::array{0, 5, 40}.at(cluster_.options().seed % 3);
  driver.spell_ends = [=, this] { return spell_percent != 0 && cluster_.random().percent(spell_percent); };
  driver.lossy = [this] { return membership_->lossy(); };
  driver.closing.set_drain_reason = [this](const std::string& reason) {
    return membership_->set_drain_reason(reason);
  };
  driver.closing.set_draining = [this](bool draining) { membership_->set_draining(draining); };
  driver.on_record = [this](NodeId node) { return membership_->on_record(node); };
  driver.transmit = [this](NodeId to, std::string_view packet) {
    outbox_.push_back({to, false, std::string(packet)});
    connected_until_[to] = cluster_.now() + cluster_.options().connection_life;
  };
  driver.links.is_connected = [this](NodeId to) {
    return cluster_.network().are_together(id_, to) || cluster_.now() < connected_until_[to];
  };
  driver.links.catch_up = [this](ViewNumber view, NodeId peer) { membership_->catch_up(view, peer); };
  node_ = std::make_unique<Node>(self, options, std::move(driver));
  node_->roster().on_change([this](const ViewChange&) { cluster_.check_agreement(node_->roster().view()); });
  node_->barrier().on_settled([this] { membership_->note_settled(node_->roster().view().number); });
  add_listener(node_->kernel().hooks().ready, [this, self] { membership_->note_ready(self); });
  if (const Duration delay = cluster_.options().settling_delay; delay != 0s) delay_settling(delay);
  if (cluster_.options().trace || !cluster_.observers_.empty()) {
    node_->post().observe([this](auto... message) { observe(message...); });
  }
  turn_store_ = std::make_unique<TurnStore>(*store_, *node_);
  if (cluster_.equip_) equipment_ = cluster_.equip_(*node_);
}

void Machine::delay_settling(Duration delay) {
  const auto until = std::make_shared<Duration>();
  node_->roster().on_change([=, this](const ViewChange& change) {
    if (change.died.any()) *until = cluster_.now() + delay;
  });
  node_->barrier().add_participant([=, this, self = node_->roster().self()](const Barrier::Done& done) {
    if (cluster_.now() >= *until) return done();
    cluster_.after(*until - cluster_.now(), [=, this] {
      if (!cluster_.is_dead(self)) cluster_.on(id_, [done](Node&) { done(); });
    });
  });
}

void Machine::observe(NodeId to, std::string_view name, std::string_view bytes) {
  cluster_.trace("n{} -> n{} {} ({} bytes)", number_of(id_), number_of(to), name, bytes.size());
  for (const auto& observer : cluster_.observers_) observer({node_->roster().self(), to, name, bytes});
}

void Machine::expel() {
  if (node_ == nullptr) return;
  last_ended_ = node_->roster().self().since;
  node_->post().observe(nullptr);  // Closing streams sends messages, and a fault aimed at one would re-enter.
  node_->kernel().destroy_pprocs();
  equipment_.reset();
  turn_store_.reset();
  node_.reset();
}

void Machine::crash() {
  if (in_turn_) {
    after_turn_ = [this] { crash(); };
    return;
  }
  if (has_crashed()) return;
  cluster_.trace("FAULT n{} crashes", number_of(id_));
  std::erase_if(outbox_, [&](const Outgoing&) { return cluster_.random().percent(50); });
  transmit();
  expel();
  membership_.reset();
  store_.reset();
  stale_lease_.reset();
  news_.clear();
  inputs_.clear();
  outbox_.clear();
  paused_ = lapsed_ = false;
  const int percent = cluster_.options().obituary_percent;
  if (percent != 0 && cluster_.random().percent(percent)) announce_death();
  will_.clear();
}

// The last copy is so late that it may find the node's next incarnation.
void Machine::announce_death() {
  cluster_.trace("n{} has an obituary", number_of(id_));
  for (const Duration delay : {Duration(1ms), Duration(30ms), cluster_.random().between(60ms, 15s)}) {
    cluster_.after(delay, [this, will = will_] {
      for (const Outgoing& copy : will) {
        cluster_.network().carry(
            id_, copy.to, [&peer = cluster_.machine(copy.to), copy] { peer.receive(true, copy.bytes); });
      }
    });
  }
}

void Machine::restart() {
  if (in_turn_) {
    after_turn_ = [this] { restart(); };
    return;
  }
  crash();
  cluster_.trace("n{} starts again", number_of(id_));
  boot();
}

void Machine::pause() {
  if (has_crashed() || std::exchange(paused_, true)) return;
  cluster_.trace("FAULT n{} pauses", number_of(id_));
  lapsed_ = in_turn_ && cluster_.random().percent(50);
}

void Machine::resume() {
  if (!std::exchange(paused_, false)) return;
  cluster_.trace("n{} resumes", number_of(id_));
  lapsed_ = false;
  transmit();  // It was past its check of the lease when it stopped.
  wake_soon();
}

void Machine::skip(Duration span) {
  clock_offset_ += span;
  wake_soon();
}

void Machine::submit(std::function<void(Node&)> action) {
  if (node_ == nullptr) return;
  node_->submit([&node = *node_, action = std::move(action)] { action(node); });
  wake_soon();
}

// A node whose lease is running out, or whose data path failed, may yet be voted dead, though the fault is
// over.
bool Machine::is_ready() const {
  if (has_crashed() || membership_->is_cut_off() || membership_->doubts_its_path()) return false;
  return node_ != nullptr && !paused_ && !stale_lease_ &&
         node_->roster().view().number == cluster_.view().number &&
         membership_->lease_end() - membership_clock() > MembershipTiming().lease / 2 &&
         node_->barrier().is_settled() && node_->kernel().is_ready();
}

Instant Machine::clock() const {
  const Duration now = cluster_.now();
  const std::int64_t whole = now.count() / million, part = now.count() % million;
  return Instant(clock_offset_ + now + Duration(whole * drift_ppm_ + part * drift_ppm_ / million));
}

Instant Machine::membership_clock() const {
  return Instant(clock().time_since_epoch() / cluster_.options().membership_slowdown);
}

void Machine::receive(bool is_datagram, std::string bytes) {
  if (is_datagram) return enqueue([this, bytes = std::move(bytes)] { membership_->receive(bytes); });
  if (const auto probe = unwrap_path_probe(bytes)) return receive(true, std::string(*probe));
  if (node_ == nullptr) return;
  node_->receive(bytes);
  wake_soon();
}

void Machine::enqueue(std::function<void()> input) {
  if (has_crashed()) return;
  inputs_.push_back(std::move(input));
  wake_soon();
}

void Machine::wake_soon() { wake_within(shortest_turn + cluster_.random().any_scale(200us, 6)); }

void Machine::wake_within(Duration delay) {
  if (cluster_.now() + delay >= wake_at_) return;
  wake_at_ = cluster_.now() + delay;
  cluster_.after(delay, [this] {
    if (cluster_.now() != wake_at_) return;
    wake_at_ = Duration::max();
    if (!has_crashed() && !paused_) turn();
  });
}

void Machine::turn() {
  in_turn_ = true;
  timers_.set_now(membership_clock());
  taken_inputs_.swap(inputs_);
  for (const auto& input : taken_inputs_) input();
  taken_inputs_.clear();
  timers_.fire_due();
  if (stale_lease_ && cluster_.now() >= held_until_) let_loop_go_on();
  if (node_ && !stale_lease_) node_->turn(clock());
  in_turn_ = false;
  if (after_turn_) return std::exchange(after_turn_, {})();
  if (!paused_) transmit();
  await_deadline();
}

void Machine::transmit() {
  for (Outgoing& outgoing : outbox_) {
    const NodeId to = outgoing.to;
    const bool is_datagram = outgoing.is_datagram;
    if (!is_datagram && cluster_.packet_observer_) cluster_.packet_observer_(id_, to);
    const std::size_t size = outgoing.bytes.size();
    auto arrive = [&peer = cluster_.machine(to), outgoing = std::move(outgoing)]() mutable {
      peer.receive(outgoing.is_datagram, std::move(outgoing.bytes));
    };
    if (is_datagram) {
      cluster_.network().carry(id_, to, std::move(arrive));
    } else {
      cluster_.network().carry_data(id_, to, size, std::move(arrive));
    }
  }
  outbox_.clear();
}

void Machine::await_deadline() {
  Duration by_own_clock = 1h;
  if (const auto due = timers_.next_deadline())
    by_own_clock = std::min(by_own_clock, (*due - timers_.now()) * cluster_.options().membership_slowdown);
  if (const auto due = node_ && !stale_lease_ ? node_->next_deadline() : std::nullopt)
    by_own_clock = std::min(by_own_clock, *due - clock());
  by_own_clock = std::max(by_own_clock, Duration::zero());
  wake_within(by_own_clock * million / (million + drift_ppm_) + shortest_turn);
}

}  // namespace vproc::sim

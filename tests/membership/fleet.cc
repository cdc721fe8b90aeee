#include "fleet.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace vproc::sim {

struct Fleet::Daemon {
  NodeId node{};
  std::uint64_t boot = 0;
  std::uint32_t protocol = 0;
  int rate_percent = 100;
  bool paused = false;
  std::vector<std::function<void()>> inputs;
  Duration wake_at = Duration::max();
  ViewNumber since = 0;
  View view;
  NodeSet suspects;
  std::string obituary;
  std::vector<std::string> heirs;  // Their addresses.
  Timers timers;
  std::unique_ptr<Store> store;
  std::unique_ptr<Membership> membership;
};

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      random_(options.seed),
      network_(agenda_, random_, {}),
      store_(agenda_, random_, network_) {
  for (const NodeId node : nodes()) start(node);
}

Fleet::~Fleet() = default;

void Fleet::run_for(Duration span) {
  for (const Duration end = now() + span; agenda_.step(end);) {
  }
}

bool Fleet::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Duration end = now() + limit; !done(); run_for(10ms)) {
    if (now() >= end) return false;
  }
  return true;
}

int Fleet::host_of(NodeId node) const { return (number_of(node) - 1) / options_.per_machine; }

std::string Fleet::address_of(NodeId node) const {
  const int host = host_of(node);
  return fmt::format("192.168.{}.{}:{}", 100 + host / 100, 100 + host % 100, 20000 + number_of(node));
}

void Fleet::start(NodeId node, bool replace_coordinators) {
  Daemon& daemon = *(daemons_[node] = std::make_unique<Daemon>());
  daemon.node = node;
  daemon.protocol = protocol_;
  daemon.boot = random_.next();
  daemon.rate_percent += random_.one_of({-1, 0, 1}) * options_.drift_percent;
  daemon.timers.set_now(clock(daemon));
  daemon.store =
      store_.connect(node, [this, node, boot = daemon.boot](auto answer) { input(node, boot, answer); });
  const int machines_beside_store = options_.has_store_on_three ? 3 : int{options_.is_beside_store};
  MembershipOptions options{
      .node = node,
      .machine = fmt::format("host{}", options_.is_each_named_apart ? number_of(node) : host_of(node)),
      .address = address_of(node),
      .seed = daemon.boot,
      .replace_coordinators = replace_coordinators,
      .lease = options_.lease,
      .takes_work = node != options_.no_work,
      .is_beside_store = number_of(node) <= machines_beside_store * options_.per_machine,
      .protocol = protocol_};
  options_.adjust(options);
  daemon.membership = std::make_unique<Membership>(options, daemon.timers, *daemon.store, hooks_for(daemon));
  turn(daemon);
}

MembershipHooks Fleet::hooks_for(Daemon& daemon) {
  MembershipHooks hooks;
  hooks.send = [this, from = daemon.node, protocol = daemon.protocol](NodeId to, const std::string&,
                                                                      std::string_view datagram) {
    EXPECT_LE(datagram.size(), Membership::max_datagram);
    ++datagrams_;
    if (tap_ && !tap_(from, to, datagram)) return;
    network_.carry(from, to, [this, to, protocol, bytes = std::string(datagram)] {
      if (daemons_.contains(to) && daemons_.at(to)->protocol != protocol) return;
      on(to, [bytes](Membership& membership) { membership.receive(bytes); });
    });
  };
  hooks.is_in_demand = [this] { return options_.is_in_demand; };
  hooks.admitted = [&daemon](Incarnation self) { daemon.since = self.since; };
  // There is no barrier here.
  const auto settle = [this, &daemon] {
    if (settles_) daemon.membership->note_settled(daemon.view.number);
    daemon.membership->note_ready({daemon.node, daemon.since});
  };
  hooks.view_changed = [this, &daemon, settle](ViewNews news) {
    EXPECT_GT(news.view.number, daemon.view.number);
    std::move(news).apply_to(daemon.view);
    learn(daemon.view);
    if (holds_lease(daemon.node)) settle();
  };
  hooks.expelled = [this, &daemon] {
    daemon.since = 0;
    ++expulsions_;
  };
  hooks.displaced = [this, &daemon] { displaced_.set(number_of(daemon.node)); };
  hooks.lease_extended = [this, &daemon, settle] {
    check_lease(daemon);
    settle();
  };
  hooks.suspects_changed = [&daemon](const NodeSet& suspects) { daemon.suspects = suspects; };
  hooks.load = [&daemon] { return Load{.processes = 10U * number_of(daemon.node)}; };
  hooks.will_changed = [&daemon](std::string_view obituary, std::vector<std::string> addresses) {
    daemon.obituary = obituary;
    daemon.heirs = std::move(addresses);
  };
  hooks.data_path = data_path_for(daemon.node);
  if (options_.trace) {
    hooks.log = [this, &daemon](std::string_view line) {
      fmt::print("{:8} ms  n{} {}\n", now() / 1ms, number_of(daemon.node), line);
    };
  }
  return hooks;
}

DataPathHooks Fleet::data_path_for(NodeId node) {
  DataPathHooks hooks;
  hooks.send = [this, node](NodeId to, std::string_view probe) {
    if (without_data_.contains(node) || without_data_.contains(to)) return;
    network_.carry(node, to, [this, to, bytes = std::string(probe)] {
      on(to, [bytes](Membership& membership) { membership.receive(bytes); });
    });
  };
  hooks.is_blocked = [this, node](NodeId to) {
    return without_data_.contains(node) || without_data_.contains(to) || network_.blocks_data(node, to);
  };
  hooks.holds_nothing = [this, node] { return idle_.test(number_of(node)); };
  hooks.stalls = [this, node](Duration least) {
    std::vector<Stall> stalls;
    for (const auto& [peer, since] : without_data_) {
      if (peer != node && now() - since >= least) stalls.push_back({peer, now() - since});
    }
    return stalls;
  };
  return hooks;
}

void Fleet::cut_data(NodeId node, Duration span) {
  without_data_.try_emplace(node, now());
  after(span, [this, node] { without_data_.erase(node); });
}

void Fleet::crash(NodeId node) { daemons_.erase(node); }

void Fleet::crash_announced(NodeId node) {
  const auto dead = daemons_.extract(node);
  if (!dead) return;
  for (const NodeId to : nodes()) {
    if (std::ranges::count(dead.mapped()->heirs, address_of(to)) == 0) continue;
    network_.carry(node, to, [this, to, bytes = dead.mapped()->obituary] {
      on(to, [bytes](Membership& membership) { membership.receive(bytes); });
    });
  }
}

void Fleet::pause(NodeId node) {
  if (daemons_.contains(node)) daemons_[node]->paused = true;
}

void Fleet::resume(NodeId node) {
  if (daemons_.contains(node) && std::exchange(daemons_[node]->paused, false)) turn(*daemons_[node]);
}

void Fleet::split(const std::vector<NodeId>& side) {
  for (const NodeId outside : nodes()) {
    if (std::ranges::count(side, outside) != 0) continue;
    for (const NodeId inside : side) {
      network_.cut(inside, outside);
      network_.cut(outside, inside);
    }
  }
}

void Fleet::on(NodeId node, std::function<void(Membership&)> action) {
  const auto found = daemons_.find(node);
  if (found == daemons_.end()) return;
  input(node, found->second->boot,
        [&daemon = *found->second, action = std::move(action)] { action(*daemon.membership); });
}

void Fleet::input(NodeId node, std::uint64_t boot, std::function<void()> action) {
  const auto found = daemons_.find(node);
  if (found == daemons_.end() || found->second->boot != boot) return;
  found->second->inputs.push_back(std::move(action));
  turn(*found->second);
}

// After a pause, timers fire before the waiting datagrams are read: the worse order of the two.
void Fleet::turn(Daemon& daemon) {
  if (daemon.paused) return;
  daemon.timers.set_now(clock(daemon));
  daemon.timers.fire_due();
  for (const auto& action : std::exchange(daemon.inputs, {})) action();

  const std::optional<Instant> deadline = daemon.timers.next_deadline();
  if (!deadline) return;
  const Duration delay = std::max<Duration>(*deadline - clock(daemon), 0s) * 100 / daemon.rate_percent + 1us;
  if (daemon.wake_at > now() && daemon.wake_at <= now() + delay) return;
  daemon.wake_at = now() + delay;
  after(delay, [this, node = daemon.node] {
    if (daemons_.contains(node) && daemons_[node]->wake_at == now()) turn(*daemons_[node]);
  });
}

Instant Fleet::clock(const Daemon& daemon) const {
  return Instant(1h * (daemon.boot % 1000) + now() * daemon.rate_percent / 100);
}

void Fleet::learn(const View& view) {
  const auto [known, fresh] = views_.try_emplace(view.number, view);
  EXPECT_TRUE(known->second == view) << "two views are numbered " << view.number;
  if (!fresh) return;
  for (const auto& [node, daemon] : daemons_) check_lease(*daemon);
}

void Fleet::check_lease(const Daemon& daemon) const {
  if (daemon.since > view().number || clock(daemon) >= daemon.membership->lease_end()) return;
  const auto member = std::ranges::find(view().members, daemon.node, &Member::node);
  EXPECT_TRUE(member != view().members.end() && member->since == daemon.since)
      << "node " << number_of(daemon.node) << " holds a lease after its verdict, at " << now() / 1ms << " ms";
}

std::vector<NodeId> Fleet::nodes() const {
  std::vector<NodeId> all;
  for (int number = 1; number <= options_.nodes; ++number) all.push_back(static_cast<NodeId>(number));
  return all;
}

NodeId Fleet::any_bystander() const {
  return std::ranges::find_if(
             view().members,
             [&](const Member& member) { return std::ranges::count(view().coordinators, member.node) == 0; })
      ->node;
}

bool Fleet::is_member(NodeId node) const {
  return std::ranges::count(view().members, node, &Member::node) != 0;
}

bool Fleet::holds_lease(NodeId node) const {
  return clock(*daemons_.at(node)) < membership(node).lease_end();
}

const Membership& Fleet::membership(NodeId node) const { return *daemons_.at(node)->membership; }

const NodeSet& Fleet::suspects_of(NodeId node) const { return daemons_.at(node)->suspects; }

bool Fleet::is_whole() const {
  return view().members.size() == daemons_.size() &&
         std::ranges::all_of(view().members, [&](const Member& member) {
           const auto found = daemons_.find(member.node);
           return found != daemons_.end() && found->second->since == member.since &&
                  found->second->view.number == view().number && holds_lease(member.node);
         });
}

}  // namespace vproc::sim

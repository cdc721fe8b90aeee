// A farm of nodes whose processes are only records, for tests of balancing and draining. Messages and moves
// take a step of 10 ms, and loads go round at each heartbeat, one beat out of date.
#pragma once

#include <algorithm>
#include <memory>

#include "balance/balancer.h"
#include "balance/drain.h"

namespace vproc::balance {

inline View view_of(int nodes, ViewNumber number = 1) {
  View view{.number = number};
  for (int node = 1; node <= nodes; ++node) view.members.push_back({.node = NodeId(node), .since = 1});
  return view;
}

class Farm {
 public:
  struct Process {
    bool hungry = false, pinned = false, immovable = false;
    std::uint64_t bytes = 0;
  };

  struct Site final : Residents {
    Site(Farm& whole, NodeId node) : farm(whole), roster({node, 1}) {}
    std::size_t count() const override { return processes.size(); }
    std::int64_t spare_memory() const override {
      std::int64_t spare = memory;
      for (const auto& [pid, process] : processes) spare -= static_cast<std::int64_t>(process.bytes);
      return spare;
    }
    bool is_machine_short() const override { return false; }
    std::vector<Resident> all() const override { return list(false); }
    std::vector<Resident> running() const override { return list(true); }
    std::vector<Resident> list(bool only_hungry) const {
      std::vector<Resident> residents;
      for (const auto& [pid, process] : processes) {
        if (process.hungry || !only_hungry) residents.push_back({pid, process.pinned, false, process.bytes});
      }
      return residents;
    }
    void move(Pid pid, NodeId to, std::function<void(MoveResult)> done) override {
      ++farm.attempts;
      if (processes.at(pid).immovable)
        return done(tl::unexpected(MoveError{Error::refused, "it has a socket"}));
      const auto arrive = [=, this] {
        farm[number_of(to)].processes.insert(processes.extract(pid));
        ++farm.moves;
        done({});
      };
      const auto mib = static_cast<int>(processes.at(pid).bytes >> 20);
      if (mib == 0) return farm.next_step_.push_back(arrive);
      copies.emplace_back(farm.timers_, arrive).set(mib * 2ms);
    }

    std::list<Timer> copies;
    Farm& farm;
    std::int64_t memory = std::int64_t{1} << 40;
    std::map<Pid, Process> processes;
    Roster roster;
    Post post{roster, farm.timers_};
    Barrier barrier{roster, farm.timers_, post};
    Placer placer{roster, farm.timers_, 1};
    Balancer balancer{roster, farm.timers_, post, *this};
    Drain drain{roster, farm.timers_, barrier, *this, placer};
    Load load;
  };

  explicit Farm(int nodes) : view(view_of(nodes, 0)) {
    for (const Member& member : view.members) sites.push_back(std::make_unique<Site>(*this, member.node));
    announce();
  }

  Site& operator[](int node) { return *sites.at(node - 1); }
  void add(int node, int count, Process process) {
    for (int i = 0; i < count; ++i) (*this)[node].processes[Pid{++serial_, 1}] = process;
  }
  void announce() {
    ++view.number;
    for (const auto& site : sites) site->roster.install(view);
  }
  void configure(const Settings& settings) {
    for (const auto& site : sites) site->balancer.configure(settings);
  }
  std::size_t fullest() const {
    return (*std::ranges::max_element(sites, {}, [](const auto& site) { return site->count(); }))->count();
  }

  void run_for(Duration span) {
    for (const Instant end = timers_.now() + span; timers_.now() < end;) {
      timers_.set_now(timers_.now() + 10ms);
      if (timers_.now().time_since_epoch() % 500ms == 0s) beat();
      timers_.fire_due();
      for (const auto& action : std::exchange(next_step_, {})) action();
      for (const auto& site : sites) {
        site->post.deliver_local();
        site->post.flush([&, from = site->roster.self()](NodeId to, std::string batch) {
          ++batches;
          next_step_.emplace_back([=, this] { (*this)[number_of(to)].post.deliver(from, batch); });
        });
      }
    }
  }

 private:
  void beat() {
    LoadHints hints;
    for (const auto& site : sites) {
      hints.mean.processes += site->load.processes;
      hints.mean.busy += site->load.busy;
      hints.shedding += site->load.shedding ? 1 : 0;
    }
    hints.mean.processes /= sites.size();
    hints.mean.busy /= sites.size();
    std::vector<PeerLoad> light;
    for (const auto& site : sites) {
      const Load& load = site->load;
      if (load.processes <= hints.mean.processes || load.busy < hints.mean.busy)
        light.push_back({site->roster.here(), load});
    }
    for (const auto& site : sites) {
      hints.light.clear();
      std::ranges::sample(light, std::back_inserter(hints.light), 4, random_);
      if (only_sample != no_node) hints.light = {{only_sample}};
      site->load = site->balancer.measure(hints);
      if (site->balancer.wants_review()) site->balancer.review();
    }
  }

  Timers timers_;
  std::vector<std::function<void()>> next_step_;
  std::mt19937 random_{1};
  std::uint32_t serial_ = 1;

 public:
  View view;
  NodeId only_sample = no_node;  // If set, the one light node that every heartbeat names.
  std::vector<std::unique_ptr<Site>> sites;
  int moves = 0, attempts = 0, batches = 0;
};

}  // namespace vproc::balance

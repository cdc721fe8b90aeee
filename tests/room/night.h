// A simulated farm that keeps a record of every attempt, for tests of how needs end.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/farm/farm.h"

namespace vproc::sim {

class Night {
 public:
  struct Attempt {
    Pid pid;
    JobId job;
    std::string command;
    NodeId node{};  // Where it began.
    std::uint64_t memory = 0;
    Duration began{}, ended{};
    std::optional<Status> status;
  };

  static auto cores(std::uint32_t count) {
    return [count](NodeId) { return Capacity{count, std::uint64_t{count} << 30}; };
  }

  explicit Night(const ClusterOptions& options) : farm(options, [this](Node& node) { watch(node); }) {}

  Night& ready() {
    EXPECT_TRUE(cluster.await_ready());
    return *this;
  }
  JobId start(std::string script, int user = 1, int node = 1) {
    return farm.start({Uid(user), std::move(script), NodeId(node)});
  }
  // The code that a shell would give, or -1 if the job does not end.
  int finish(JobId job, Duration limit = 600s) {
    if (!cluster.run_until([&] { return farm.statuses().contains(job); }, limit)) return -1;
    return farm.statuses().at(job).shell_code();
  }
  int run(std::string script) { return finish(start(std::move(script))); }
  void await_attempts(std::size_t count) {
    EXPECT_TRUE(cluster.run_until([&] { return attempts.size() >= count; }, 60s));
  }

  // Those whose command begins so.
  std::vector<Vproc*> processes(std::string_view command = "") const {
    std::vector<Vproc*> found;
    farm.each_process([&](Node& node, Vproc& process) {
      if (node.kernel().pproc_of(process).command().starts_with(command)) found.push_back(&process);
    });
    return found;
  }
  void on(const Vproc& process, std::function<void(Node&, Vproc&)> action) {
    cluster.on(process.node(), [pid = process.pid(), action = std::move(action)](Node& node) {
      if (Vproc* resident = node.kernel().find(pid)) action(node, *resident);
    });
  }
  // The order is given once. `progress` is what the node answers.
  void drain(NodeId target, balance::DrainWish wish) {
    cluster.on(target, [=, this](Node& node) {
      node.balance().order_drain(target, wish, std::nullopt, [=, this, &node](const auto& first) {
        if (!first) return;
        node.balance().order_drain(target, wish, first->turn, [this](const auto& answer) {
          if (answer) progress = answer->progress;
        });
      });
    });
  }
  MoveResult requeue(Pid pid, int user = 1) {
    std::optional<MoveResult> result;
    cluster.on(NodeId{2}, [&](Node& node) {
      node.kernel().requeue(Uid(user), pid, [&](const MoveResult& answer) { result = answer; });
    });
    EXPECT_TRUE(cluster.run_until([&] { return result.has_value(); }, 60s));
    return result.value();
  }
  room::Occupancy survey() {
    std::optional<room::Occupancy> found;
    cluster.on(NodeId{1}, [&](Node& node) {
      node.room().survey([&](const auto& answer) { found = answer.value_or(room::Occupancy()); });
    });
    cluster.run_until([&] { return found.has_value(); }, 10s);
    return *found;
  }
  std::ptrdiff_t count_on(int node, JobId job) const {
    return std::ranges::count_if(
        attempts, [&](const Attempt& one) { return one.job == job && one.node == NodeId(node); });
  }
  void expect_empty_tables() {
    cluster.run_for(8s);
    for (const NodeId node : cluster.nodes())
      EXPECT_EQ(cluster.node(node)->room().size(), 0U) << number_of(node);
  }

  std::vector<Attempt> attempts;
  balance::DrainProgress progress;
  Farm farm;
  Cluster& cluster = farm.cluster();

 private:
  void watch(Node& node) {
    node.room().hooks().began = [this, &node](Vproc& process, const std::string& command) {
      const room::Hold* hold = node.room().holds().find(Kernel::tenancy_of(process)->hold);
      attempts.push_back(
          {process.pid(), process.job().id, command, process.node(), hold->amount.memory, cluster.now()});
    };
    node.room().hooks().ended = [this](Vproc& process, const std::string&, Status status) {
      Attempt& attempt = *std::ranges::find(attempts, process.pid(), &Attempt::pid);
      attempt.status = status;
      attempt.ended = cluster.now();
    };
  }
};

}  // namespace vproc::sim

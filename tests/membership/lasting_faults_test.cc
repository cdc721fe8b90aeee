// Partial faults that never heal. The nodes that they do not touch must live, and their views must settle.
#include <gtest/gtest.h>

#include "base/lifetime.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/memory_store.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

// As in the job ledger, a coordinator holds up each view until it has read the store.
class Loader {
 public:
  Loader(Node& node, Store& store) : node_(node), store_(store) {
    node.barrier().add_participant(
        [this](const Barrier::Done& done) { load(node_.roster().view().number, done); });
  }

 private:
  void load(ViewNumber number, const Barrier::Done& done) {
    const View& view = node_.roster().view();
    if (view.number != number || std::ranges::count(view.coordinators, node_.roster().here()) == 0)
      return done();
    store_.read("jobs/", lifetime_.guard([=, this](const Result<Store::Entries>& entries) {
      if (entries) return done();
      load(number, done);
    }));
  }

  Node& node_;
  Store& store_;
  Lifetime lifetime_;
};

class SickFarm {
 public:
  SickFarm(std::uint64_t seed, bool trace)
      : cluster({.nodes = static_cast<int>((5 + seed % 3) * (1 + seed % 2)),
                 .nodes_per_machine = static_cast<int>(1 + seed % 2),
                 .seed = seed,
                 .drift_ppm = 50'000,
                 .trace = trace},
                [this](Node& node) {
                  return std::make_shared<Loader>(node, cluster.store(node.roster().here()));
                }) {
    EXPECT_TRUE(cluster.await_ready());
    cluster.run_for(8s);
    first_view_ = cluster.view();
    Random& random = cluster.random();
    const NodeId one = random.percent(50) ? random.pick(first_view_.coordinators) : cluster.any_node();
    for (const NodeId node : cluster.nodes())
      (cluster.network().are_together(node, one) ? sick : healthy).push_back(node);
  }

  // The sick machine's nodes fail up to 3 s apart.
  void strike(const std::function<void(Network&, NodeId sick_node)>& fault) {
    for (const NodeId node : sick)
      cluster.after(cluster.random().between(0s, 3s), [=, this] { fault(cluster.network(), node); });
  }

  void expect_progress() {
    cluster.run_for(30s);
    const NodeId crashed = cluster.random().pick(healthy);
    std::erase(healthy, crashed);
    const Incarnation lost = first_life_of(crashed);
    EXPECT_FALSE(cluster.is_dead(lost));
    cluster.crash(crashed);
    EXPECT_TRUE(cluster.run_until(
        [&] { return std::ranges::count(cluster.view().members, crashed, &Member::node) == 0; }, 10s));

    cluster.run_for(30s);
    const ViewNumber view = cluster.view().number;
    cluster.run_for(20s);
    EXPECT_EQ(cluster.view().number, view);
    for (const NodeId node : healthy) {
      ASSERT_FALSE(cluster.is_dead(first_life_of(node))) << "node " << number_of(node);
      EXPECT_TRUE(cluster.node(node)->barrier().is_settled()) << "node " << number_of(node);
    }

    cluster.network().heal();
    EXPECT_TRUE(cluster.await_ready(30s));
  }

  Cluster cluster;
  std::vector<NodeId> sick, healthy;

 private:
  Incarnation first_life_of(NodeId node) const {
    return {node, first_view_.members.at(number_of(node) - 1).since};
  }

  View first_view_;
};

TEST(LastingFaults, AMachineThatReachesOnlyOneOtherHoldsNobodyUp) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool trace) {
    SickFarm farm(seed, trace);
    Random& random = farm.cluster.random();
    std::vector<NodeId> far = farm.healthy;
    std::erase(far, random.pick(farm.cluster.view().coordinators));
    farm.strike([far, way = random.below(3)](Network& network, NodeId node) {
      for (const NodeId other : far) {
        if (way != 0) network.cut(node, other);
        if (way != 1) network.cut(other, node);
      }
    });
    farm.expect_progress();
  });
}

TEST(LastingFaults, AMachineWhosePacketsComeLateHoldsNobodyUp) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool trace) {
    SickFarm farm(seed, trace);
    const Duration delay = farm.cluster.random().between(3800ms, 7s);
    farm.strike([far = farm.healthy, delay, outward = seed % 4 < 2](Network& network, NodeId node) {
      for (const NodeId other : far) network.slow(outward ? node : other, outward ? other : node, delay);
    });
    farm.expect_progress();
  });
}

TEST(LastingFaults, AMachineThatCannotCallTheStoreHoldsNobodyUp) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool trace) {
    SickFarm farm(seed, trace);
    farm.strike([](Network& network, NodeId node) { network.cut(node, MemoryStore::address); });
    farm.expect_progress();
  });
}

TEST(LastingFaults, AnIdleMachineWithoutADataPathHoldsNobodyUp) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool trace) {
    SickFarm farm(seed, trace);
    farm.strike([far = farm.healthy](Network& network, NodeId node) {
      for (const NodeId other : far) network.cut_data(node, other);
    });
    farm.expect_progress();
  });
}

}  // namespace
}  // namespace vproc::sim

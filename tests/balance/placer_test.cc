#include "balance/placer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "farm.h"
#include "vproc/moves/launch_plan.h"

namespace vproc::balance {
namespace {

struct Site {
  Site(NodeId node, const View& view) : roster({node, 1}), placer(roster, timers, 7) { roster.install(view); }
  // The nodes of the first `count` children of one parent, none of which has been reaped.
  std::set<NodeId> place_children(std::uint32_t count, PlacePolicy policy = PlacePolicy::automatic) {
    std::set<NodeId> nodes;
    for (std::uint32_t k = 0; k < count; ++k) nodes.insert(placer.place(policy, {Pid{9, 1}, false, count}));
    return nodes;
  }
  // Where the last goes, of `count` children that a parent has one at a time.
  NodeId place_in_turn(Pid parent, int count, Duration life) {
    NodeId node = no_node;
    for (int k = 0; k < count; ++k) {
      node = placer.place(PlacePolicy::automatic, {parent});
      timers.set_now(timers.now() + life);
    }
    return node;
  }
  std::set<NodeId> place_for_many_parents(int count, Duration life) {
    std::set<NodeId> nodes;
    for (std::uint32_t parent = 1; parent <= 100; ++parent)
      nodes.insert(place_in_turn({parent, 1}, count, life));
    return nodes;
  }
  Timers timers;
  Roster roster;
  Placer placer;
};

TEST(Placer, KeepsOnlyTheFirstChildOfOneAmongManyParentsBesideIt) {
  const int nodes = 100;
  Site site(NodeId{1}, view_of(nodes));
  const auto is_kept = [&](std::uint32_t parent, std::uint32_t family, int generation) {
    Birth birth{Pid{parent, 1}, false, family, static_cast<std::uint16_t>(whole_farm / generation)};
    birth.is_workers_child = true;
    return site.placer.place(PlacePolicy::automatic, birth) == site.roster.here();
  };
  EXPECT_TRUE(is_kept(1, 1, 2000));
  EXPECT_FALSE(is_kept(1, 1, 2000));
  EXPECT_FALSE(is_kept(2, 5, 2000));
  EXPECT_FALSE(is_kept(3, 1, nodes));
}

TEST(Placer, GivesAFewWorkersANodeEach) {
  for (const int nodes : {8, 10, 1000}) {
    EXPECT_EQ(Site(NodeId{1}, view_of(nodes)).place_children(8).size(), 8U) << nodes << " nodes";
  }
}

TEST(Placer, DealsRealProgramsEvenlyAndLetsEachFollowItsPredecessor) {
  Site site(NodeId{1}, view_of(8));
  const auto place = [&](NodeId seat) {
    return site.placer.place(PlacePolicy::automatic, {.parent = {9, 1}, .is_program = true, .seat = seat});
  };
  std::map<NodeId, int> programs{{NodeId{1}, 1}};  // The first stays beside its parent.
  for (int k = 1; k < 32; ++k) ++programs[place(no_node)];
  for (const auto& [node, count] : programs) EXPECT_EQ(count, 4) << number_of(node);
  EXPECT_EQ(place(NodeId{5}), NodeId{5});
  site.placer.set_crowded(NodeSet().set(1).set(5));
  EXPECT_NE(place(NodeId{5}), NodeId{5});
  EXPECT_EQ(place(NodeId{1}), NodeId{1});
}

TEST(Placer, SendsOneChildAtATimeToTheSameOtherNode) {
  Site site(NodeId{1}, view_of(100));
  std::set<NodeId> nodes;
  for (int i = 0; i < 500; ++i) nodes.insert(site.place_in_turn({9, 1}, 1, 1s));
  ASSERT_EQ(nodes.size(), 1U);
  EXPECT_NE(*nodes.begin(), NodeId{1});
}

TEST(Placer, SendsShortLivedOnlyChildrenToTwoMutualPartnersOnOtherMachines) {
  for (const int machines : {3, 7, 50}) {
    View view = view_of(100);
    for (Member& member : view.members) member.machine = std::to_string(number_of(member.node) % machines);
    std::map<NodeId, std::set<NodeId>> partners;
    for (const Member& member : view.members)
      partners[member.node] = Site(member.node, view).place_for_many_parents(20, 1ms);
    for (const auto& [node, others] : partners) {
      EXPECT_EQ(others.size(), 2U);
      for (const NodeId other : others) {
        EXPECT_TRUE(partners[other].contains(node));
        EXPECT_NE(number_of(node) % machines, number_of(other) % machines);
      }
    }
  }
}

TEST(Placer, KeepsOnlyChildrenThatDoRealWorkSpread) {
  Site site(NodeId{1}, view_of(1000));
  EXPECT_GT(site.place_for_many_parents(4, 1ms).size(), 85U) << "after a few quick steps";
  EXPECT_GT(site.place_for_many_parents(20, 1s).size(), 85U) << "frame after frame";
  ASSERT_EQ(site.place_for_many_parents(20, 1ms).size(), 2U);
  EXPECT_GT(site.place_for_many_parents(2, 1s).size(), 85U) << "once they have slowed down";
}

TEST(Placer, LeavesPartnersThatAreCrowdedSuspectOrDraining) {
  View view = view_of(10);
  Site site(NodeId{5}, view);
  ASSERT_EQ(site.place_for_many_parents(20, 1ms), (std::set{NodeId{4}, NodeId{6}}));
  site.placer.set_crowded(NodeSet().set(4));
  EXPECT_EQ(site.place_for_many_parents(20, 1ms), std::set{NodeId{6}});
  site.roster.set_suspects(NodeSet().set(6));
  const std::set<NodeId> others = site.place_for_many_parents(20, 1ms);
  EXPECT_FALSE(others.contains(NodeId{4}) || others.contains(NodeId{6}));
  view.members[5].draining = true;
  ++view.number;
  site.roster.install(view);
  EXPECT_EQ(site.place_for_many_parents(20, 1ms), std::set{NodeId{7}});
}

TEST(Placer, KeepsChildrenHereWhenAskedOrAlone) {
  const std::set here{NodeId{1}};
  EXPECT_EQ(Site(NodeId{1}, view_of(10)).place_children(100, PlacePolicy::here), here);
  EXPECT_EQ(Site(NodeId{1}, view_of(1)).place_children(100), here);
  EXPECT_EQ(Site(NodeId{1}, view_of(1)).place_children(100, PlacePolicy::random), here);
}

TEST(Placer, NeverChoosesASuspectDrainingOrDeadNode) {
  for (const auto policy : {PlacePolicy::automatic, PlacePolicy::random}) {
    Site site(NodeId{1}, view_of(6));
    site.place_children(101, policy);  // Leaves a run unfinished.
    View view = view_of(5, 2);
    view.members[0].draining = view.members[1].draining = true;
    site.roster.install(view);
    site.roster.set_suspects(NodeSet().set(3).set(4));
    EXPECT_EQ(site.place_children(500, policy), std::set{NodeId{5}});
  }
}

TEST(Placer, PassesOverCrowdedNodesUnlessThereIsNoOther) {
  Site site(NodeId{1}, view_of(4));
  site.placer.set_crowded(NodeSet().set(2).set(3));
  EXPECT_EQ(site.place_children(3), std::set{NodeId{4}});
  site.placer.set_crowded(NodeSet().set());
  EXPECT_NE(site.placer.next_peer(), no_node);
}

// A job shaped as bench/shot.sh is: group leaders under one root, and groups whose sizes follow Zipf's law.
class Shots {
 public:
  struct Layout {
    std::map<NodeId, int> counts;
    std::set<std::pair<NodeId, NodeId>> links;  // From a parent's node to a child's.
    int processes = 0, away = 0;
    int fullest() const {
      return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->second;
    }
  };

  explicit Shots(int nodes, int nodes_each = max_node) : view_(view_of(nodes)) {
    for (Member& member : view_.members)
      member.machine = std::to_string((number_of(member.node) - 1) / nodes_each);
  }

  void forget_sites() { sites_.clear(); }  // Each has a copy of the view.

  // With `is_size_known`, the leaders follow a LaunchPlan.
  Layout launch(int workers, int groups, bool is_size_known = false, double skew = 1) {
    Layout layout;
    const auto fork = [&](NodeId from, const Birth& birth) {
      const NodeId to =
          sites_.try_emplace(from, from, view_).first->second.placer.place(PlacePolicy::automatic, birth);
      ++layout.counts[to];
      ++layout.processes;
      layout.away += to != from;
      layout.links.emplace(from, to);
      return to;
    };
    const Pid root{++serial_, 1};
    const auto entry = NodeId(1 + random_() % view_.members.size());
    // A parent forks about this many children in a turn, and placement knows of no later ones.
    const auto known = [](std::uint32_t k, std::uint32_t all) { return std::min(all, (k / 500 + 1) * 500); };
    std::uint32_t rank = 0;
    LaunchPlan plan(sites_.try_emplace(entry, entry, view_).first->second.roster,
                    NodeSet().set(number_of(entry)), serial_);
    for (const std::uint32_t size : sizes(workers, groups, skew)) {
      const std::uint32_t leaders = known(rank++, groups);
      const NodeId home = fork(entry, {root, true, leaders});
      const Pid leader{++serial_, 1};
      const auto share = static_cast<std::uint16_t>(whole_farm / leaders);
      if (is_size_known && groups >= 16 && size >= 8) {
        plan.add(leader, {home, 1}, share, size);
        continue;
      }
      for (std::uint32_t k = 0; k < size; ++k)
        fork(home, {.parent = leader, .family = known(k, size), .parent_share = share});
    }
    for (const LaunchPlan::Deal& deal : plan.deal()) {
      for (const LaunchPlan::Plot& plot : deal.plots) {
        for (std::uint32_t k = 0; k < plot.children; ++k)
          fork(deal.home.node, {.parent = deal.parent, .plot = plot.node});
      }
    }
    EXPECT_EQ(layout.processes, workers + groups);
    return layout;
  }

 private:
  std::vector<std::uint32_t> sizes(int workers, int groups, double skew) {
    double weights = 0;
    for (int rank = 1; rank <= groups; ++rank) weights += std::pow(rank, -skew);
    std::vector<std::uint32_t> sizes;
    for (int rank = 1; rank <= groups; ++rank)
      sizes.push_back(1 + (workers - groups) / weights / std::pow(rank, skew));
    sizes[0] += workers - std::accumulate(sizes.begin(), sizes.end(), 0);
    std::ranges::shuffle(sizes, random_);
    return sizes;
  }

  View view_;
  std::map<NodeId, Site> sites_;
  std::mt19937 random_{1};
  std::uint32_t serial_ = 1;
};

// As bench/shot.py demands.
void expect_spread(const Shots::Layout& layout, int nodes) {
  const int used = static_cast<int>(layout.counts.size());
  EXPECT_GE(2 * layout.away, layout.processes);
  EXPECT_GE(2 * used, std::min(nodes, layout.processes / 4));
  EXPECT_LE(layout.fullest(), 10 * layout.processes / used);
}

TEST(Placer, SpreadsAShotOfAnyShapeOverAFarmOfAnySize) {
  for (const int nodes : {3, 10, 30, 100, 300, 1000}) {
    Shots shots(nodes);
    for (const int workers : {40, 120, 400, 1000, 2000, 3000, 4000, 6000, 20000}) {
      for (const int groups : {1, 2, 3, 5, 10, 20, 30, 60, 100, 150, 200, 300, 1000}) {
        for (int trial = 0; trial < 8 && groups <= workers; ++trial) {
          SCOPED_TRACE(testing::Message()
                       << nodes << " nodes, " << workers << " workers, " << groups << " groups");
          expect_spread(shots.launch(workers, groups), nodes);
        }
      }
    }
  }
}

TEST(Placer, SpreadsAShotWhoseSizeIsKnown) {
  for (const auto& [nodes, nodes_each] : {std::pair(300, 1), {1000, 1}, {1000, 25}, {1000, 1000}}) {
    Shots shots(nodes, nodes_each);
    for (const int workers : {400, 1000, 2000, 4000, 6000, 12000, 20000, 40000}) {
      for (const int groups : {16, 30, 60, 100, 200, 300, 1000}) {
        for (const double skew : {0.0, 0.5, 1.0}) {
          SCOPED_TRACE(testing::Message() << nodes << " nodes, " << nodes_each << " a machine, " << workers
                                          << " workers, " << groups << " groups, skew " << skew);
          if (groups <= workers) expect_spread(shots.launch(workers, groups, true, skew), nodes);
        }
      }
    }
  }
}

TEST(Placer, SpreadsTheMainJobOver4000Nodes) {
  Shots shots(4000, 1);
  for (int trial = 0; trial < 6; ++trial) {
    const auto layout = shots.launch(20000, 300, true);
    expect_spread(layout, 4000);
    EXPECT_LT(layout.fullest(), 64) << "as when two runs of 32 meet";
    shots.forget_sites();
  }
}

// The mean is 508 a machine. With strides that bunched, the fullest had up to 990, and 2,450 links crossed.
TEST(Placer, SpreadsALargeShotEvenlyOverMachinesWithFewLinksBetweenThem) {
  constexpr int nodes_each = 25;
  const auto machine_of = [](NodeId node) { return (number_of(node) - 1) / nodes_each; };
  const auto crosses = [&](const auto& link) { return machine_of(link.first) != machine_of(link.second); };
  Shots shots(1000, nodes_each);
  for (int trial = 0; trial < 50; ++trial) {
    const auto layout = shots.launch(20000, 300);
    std::vector<int> machines(1000 / nodes_each);
    for (const auto& [node, count] : layout.counts) machines[machine_of(node)] += count;
    EXPECT_LT(std::ranges::max(machines), 750);
    EXPECT_GT(layout.counts.size(), 940U);
    EXPECT_LT(std::ranges::count_if(layout.links, crosses), 1700);
  }
}

TEST(Placer, KeepsAShotOfKnownSizeOnFewerLinksAndMostOfThemInLine) {
  const auto needs_a_corner = [](const auto& link) {
    const int from = number_of(link.first), to = number_of(link.second);
    return from / 32 != to / 32 && from % 32 != to % 32;
  };
  Shots shots(1000, 1);
  for (int trial = 0; trial < 300; ++trial) {
    const auto layout = shots.launch(20000, 300, true);
    expect_spread(layout, 1000);
    EXPECT_LT(layout.links.size(), 900U) << "of which 300 are within a node";
    EXPECT_LT(layout.counts.size(), 600U);
    EXPECT_LT(layout.fullest(), 60);
    EXPECT_LT(std::ranges::count_if(layout.links, needs_a_corner), 400)
        << "of which the leaders' are about 280";
  }
}

TEST(Placer, KeepsOneLargeFamilyOnLittleOverHalfOfALargeFarm) {
  EXPECT_NEAR(Site(NodeId{1}, view_of(1000)).place_children(50000).size(), 563, 1);
  EXPECT_EQ(Site(NodeId{1}, view_of(1000)).place_children(1000).size(), 1000U);
}

TEST(LaunchPlan, SizesPlotsByCoresAndSharesNoNode) {
  View view = view_of(1000);
  for (Member& member : view.members) member.capacity.cores = number_of(member.node) % 2 == 0 ? 48 : 16;
  Site site(NodeId{1}, view);
  site.roster.set_suspects(NodeSet().set() << 900);
  LaunchPlan plan(site.roster, NodeSet().set() << 800 & ~site.roster.suspects(), 1);
  for (std::uint32_t parent = 1; parent <= 20; ++parent)
    plan.add({parent, 1}, {NodeId(parent), 1}, whole_farm / 20, 1000);
  std::map<NodeId, std::uint32_t> children;
  std::array<std::uint32_t, 2> largest{};
  for (const LaunchPlan::Deal& deal : plan.deal()) {
    for (const auto [node, count] : deal.plots) {
      EXPECT_TRUE(children.emplace(node, count).second);
      largest[number_of(node) % 2] = std::max(largest[number_of(node) % 2], count);
    }
  }
  EXPECT_LT(number_of(children.rbegin()->first), 800) << "it is avoided or suspect";
  EXPECT_NEAR(largest[0], 3 * largest[1], 2);
}

TEST(LaunchPlan, StaysSpreadHoweverTheCountsAreBatched) {
  Site site(NodeId{1}, view_of(1000));
  for (const bool is_largest_first : {true, false}) {
    for (const std::uint32_t batch : {1, 10, 100, 150}) {
      LaunchPlan plan(site.roster, {}, batch);
      Shots::Layout layout;
      for (std::uint32_t parent = 1; parent <= 300; ++parent) {
        plan.add({parent, 1}, {NodeId(parent), 1}, whole_farm / 300,
                 3200 / (is_largest_first ? parent : 301 - parent));
        if (parent % batch != 0) continue;
        for (const LaunchPlan::Deal& deal : plan.deal()) {
          for (const auto [node, count] : deal.plots) {
            layout.counts[node] += static_cast<int>(count);
            layout.processes += static_cast<int>(count);
            if (node != deal.home.node) layout.away += static_cast<int>(count);
          }
        }
      }
      SCOPED_TRACE(testing::Message() << batch << " at a time, largest first: " << is_largest_first);
      EXPECT_GT(layout.processes, 19900);
      expect_spread(layout, 1000);
    }
  }
}

TEST(Placer, KeepsALargeShotOnFewLinks) {
  Shots shots(1000);
  for (int trial = 0; trial < 20; ++trial) EXPECT_LT(shots.launch(20000, 300).links.size(), 2800U);
}

}  // namespace
}  // namespace vproc::balance

// Ties on simulated machines, each with two nodes and a /local of its own, under moves and failures.
#include "streams/scripts.h"
#include "vproc/process/resident.h"

namespace vproc::sim {
namespace {

template <class Test>
void on_four_machines(std::uint64_t seeds, Test test) {
  for_seeds(seeds, [&](ClusterOptions options) {
    options.nodes = 8;
    options.nodes_per_machine = 2;
    ShellCluster farm(options, {}, ShellCluster::Machines::separate);
    test(farm);
  });
}

std::vector<std::string> names_on(ShellCluster& farm, int node) {
  return farm.own_disk(static_cast<NodeId>(node)).list("/local").value();
}

TEST(Ties, KeepAFamilyOnItsMachineWhileItIsShuffled) {
  on_four_machines(20, [](ShellCluster& farm) {
    farm.start(R"(migrate 3; echo scene >/local/scene; echo tied
      for i in 1 2 3 4 5 6; do { sleep 0.1; whereami; } & done; wait; whereami)");
    ASSERT_TRUE(await_output(farm, "tied\n"));
    farm.shuffle(1ms);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output.size(), 19);
    EXPECT_EQ(farm.devices.output.find_first_not_of("34\n", 5), std::string::npos) << farm.devices.output;
  });
}

TEST(Ties, EndWhenAStrangerRemovesTheThing) {
  on_four_machines(4, [](ShellCluster& farm) {
    farm.start(": >/local/a; migrate 5 2>&1; echo asked; sleep 0.2; migrate 5; whereami");
    ASSERT_TRUE(await_output(farm, "asked\n"));
    farm.own_disk(NodeId{1}).remove("/local/a");
    expect_clean_end(farm);
    EXPECT_TRUE(farm.devices.output.ends_with("made /local/a\nasked\n5\n")) << farm.devices.output;
  });
}

// Finds no ties, but gives its last word only when the test says so.
struct SlowKeeper final : TieKeeper {
  void note(Vproc&, TieNews) override { ++notes; }
  void seek(Vproc&, const Sought&, OnSought done) override { done({}); }
  bool may_keep(const Vproc&) const override {
    ++questions;
    return last_word == nullptr;
  }
  void watch() override {}
  void check(Vproc&, OnChecked done) override { done({}); }
  void release(Vproc&, OnChecked done) override { last_word = std::move(done); }
  void bequeath(Vproc&, std::function<void()> done) override { done(); }
  void hurry(Pid, std::function<void()> told) override { told(); }

  OnChecked last_word;
  int notes = 0;
  mutable int questions = 0;
};

TEST(Ties, AreNotSoughtForEachChildOfALargeFamily) {
  SlowKeeper keeper;
  keeper.last_word = [](const std::string&) {};
  ShellCluster farm({.nodes = 3, .balancing = false});
  farm.start("echo set; sleep 1; i=0; while [ $((i += 1)) -le 1000 ]; do sleep 1 & done; wait");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().on(NodeId{1}, [&](Node& node) { node.kernel().hooks().ties = &keeper; });
  expect_clean_end(farm);
  EXPECT_GT(keeper.questions, 0);
  EXPECT_LT(keeper.questions, 100);
}

TEST(Ties, AClientThatComesBackWhileTheyAreReleasedPutsTheMoveOff) {
  SlowKeeper keeper;
  ShellCluster farm({.nodes = 3, .balancing = false});
  Cluster& cluster = farm.cluster();
  farm.start("echo set; sleep 1; read x; whereami");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.stop_client(5s);
  cluster.run_for(2s);
  cluster.on(NodeId{1}, [&](Node& node) {
    Kernel& kernel = node.kernel();
    kernel.hooks().ties = &keeper;
    kernel.migrate(root_uid, leader_of(farm.job()), NodeId{2}, [](const MoveResult&) {});
  });
  ASSERT_TRUE(cluster.run_until([&] { return keeper.last_word != nullptr; }, 1s));
  farm.reconnect(NodeId{1});
  cluster.run_for(100ms);
  cluster.on(NodeId{1}, [&](Node&) { keeper.last_word({}); });
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\n2\n");
}

TEST(Ties, AListingLooksOnlyAtShellsThatCostLittleToLookAt) {
  for (const int length : {2, 2000}) {
    SlowKeeper keeper;
    ShellCluster farm({.nodes = 3}, {}, ShellCluster::Machines::separate);
    farm.start(fmt::format("exec 3>/local/{0} 4>/local/{0}; echo set; sleep 9; :", std::string(length, 'a')));
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.cluster().run_for(1s);
    bool is_listed = false;
    farm.cluster().on(NodeId{1}, [&](Node& node) {
      node.kernel().hooks().ties = &keeper;
      node.kernel().list(Scope::cluster(), 5s, false, [&](const Result<Listing>& listing) {
        EXPECT_TRUE(listing->rows.at(0).why.starts_with("it has /local/aa")) << listing->rows.at(0).why;
        is_listed = true;
      });
    });
    ASSERT_TRUE(farm.cluster().run_until([&] { return is_listed; }, 1s));
    EXPECT_EQ(keeper.notes > 0, length == 2);
  }
}

TEST(Ties, AShellThatCostsMuchToLookAtIsFrozenInItsOwnSliceAndStillMoves) {
  on_four_machines(2, [](ShellCluster& farm) {
    farm.start(fmt::format("exec 3>/tmp/{0} 4>/tmp/{0}; echo set; sleep 9; migrate 5; whereami",
                           std::string(2000, 'a')));
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.cluster().run_for(1s);
    farm.cluster().on(NodeId{1}, [&](Node& node) {
      Pproc& shell = *static_cast<Resident*>(node.kernel().find(leader_of(farm.job())))->pproc;
      EXPECT_EQ(shell.freeze(NodeId{5}).state, Pproc::Freeze::State::not_yet);
      shell.thaw();
    });
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\n5\n");
  });
}

// Once the script has said "made", the one process on that node has a System V object, as a real program
// might.
void make_object(ShellCluster& farm, int node) {
  ASSERT_TRUE(await_output(farm, fmt::format("made {}\n", node)));
  farm.cluster().on(static_cast<NodeId>(node), [](Node& self) {
    self.kernel().residents().at(0)->note(Made{{Thing::Kind::sysv_queue, "77"}});
  });
}

TEST(Legacy, DrawsAParentThatKeepsMoving) {
  on_four_machines(20, [](ShellCluster& farm) {
    farm.start("(migrate 7; echo made 7; sleep 2) & wait; whereami");
    make_object(farm, 7);
    farm.cluster().run_for(100ms);
    farm.shuffle(5ms);
    expect_clean_end(farm);
    EXPECT_TRUE(farm.devices.output == "made 7\n7\n" || farm.devices.output == "made 7\n8\n")
        << farm.devices.output;
    EXPECT_TRUE(farm.notices().all().empty());
  });
}

TEST(Legacy, FailsTheJobWhoseParentCannotBeOnTwoMachines) {
  on_four_machines(10, [](ShellCluster& farm) {
    farm.start("(migrate 3; echo made 3; sleep 4) & (migrate 5; sleep 2; echo made 5; sleep 2) & wait");
    make_object(farm, 3);
    make_object(farm, 5);
    expect_clean_end(farm);
    EXPECT_EQ(farm.notices().exit_code(0), 1);
  });
}

TEST(Legacy, HoldsUpNoJobWhenTheParentsNodeDies) {
  on_four_machines(30, [](ShellCluster& farm) {
    farm.start("(migrate 3; (migrate 7; echo made 7; sleep 2; echo ends) & wait; sleep 20) & wait");
    make_object(farm, 7);
    ASSERT_TRUE(await_output(farm, "ends\n"));
    farm.cluster().run_for(farm.cluster().random().any_scale(20ms));
    farm.cluster().crash(NodeId{3});
    expect_clean_end(farm);
  });
}

TEST(Legacy, DoesNotHoldUpSigkill) {
  on_four_machines(8, [](ShellCluster& farm) {
    farm.start(
        "migrate 3; (migrate 7; echo made 7; sleep 2; kill -s KILL $VPID) & wait $!; echo $?; sleep 2; "
        "whereami");
    make_object(farm, 7);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "made 7\n137\n7\n");
  });
}

void set_home_draining(ShellCluster& farm, bool draining) {
  for (const NodeId node : {NodeId{7}, NodeId{8}})
    farm.cluster().on(node, [=, &farm](Node&) { farm.cluster().membership(node).set_draining(draining); });
}

bool is_sealed(ShellCluster& farm, NodeId node) {
  return farm.cluster().node(node)->balance().drain().is_sealed();
}

TEST(LocalPlaces, AreTheSubmittingMachinesForProcessesThatKeepMoving) {
  on_four_machines(20, [](ShellCluster& farm) {
    farm.start(R"(for i in 1 2 3 4 5 6; do { sleep 0.1; echo $i >>/local/home; } & done; wait
      while read -r line; do sum=$((sum + line)); done </local/home; echo $sum)",
               NodeId{7});
    farm.shuffle(5ms);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "21\n");
    for (const int node : {1, 3, 5}) EXPECT_TRUE(names_on(farm, node).empty());
    EXPECT_EQ(farm.notices().exit_code(0), 0);
  });
}

TEST(LocalPlaces, EndAProcessAloudThatCannotGoHome) {
  on_four_machines(4, [](ShellCluster& farm) {
    farm.start("(migrate 3; exec 3>/local/tie; echo >/local/home; echo wrote) & wait $!; echo $?", NodeId{7});
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "126\n");
    EXPECT_EQ(farm.notices().exit_code(0), 1);
  });
}

// The sitter is tied, so one of the nodes is closed and not empty.
TEST(Drain, AdmitsOnlyAProcessOrNeedThatGoesToAThing) {
  on_four_machines(10, [](ShellCluster& farm) {
    farm.start(R"(write() { echo $1 >>/local/home; echo wrote; }
      (migrate 7; exec 3>/local/tie; : >tied; sleep 30) & migrate 1
      until [ -e tied ]; do sleep 0.1; done; echo set; sleep 3
      migrate 7 2>/dev/null || echo refused; (write script); need write need; echo over; wait)",
               NodeId{7});
    ASSERT_TRUE(await_output(farm, "set\n"));
    set_home_draining(farm, true);
    ASSERT_TRUE(await_output(farm, "over\n"));
    EXPECT_FALSE(is_sealed(farm, NodeId{7}) && is_sealed(farm, NodeId{8}));
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\nrefused\nwrote\nwrote\nover\n");
  });
}

// Whether the process comes just before the seal or just after it, the nodes can be stopped.
TEST(Drain, AdmitsNobodyOnceItIsSealed) {
  on_four_machines(60, [](ShellCluster& farm) {
    farm.start("migrate 1; echo set; sleep 2; echo pixels >/local/home; sleep 9; echo wrote", NodeId{7});
    ASSERT_TRUE(await_output(farm, "set\n"));
    Cluster& cluster = farm.cluster();
    farm.reconnect(NodeId{1});
    cluster.run_for(2s - cluster.random().any_scale(1s));
    set_home_draining(farm, true);
    ASSERT_TRUE(
        cluster.run_until([&] { return is_sealed(farm, NodeId{7}) && is_sealed(farm, NodeId{8}); }, 8s));
    const auto has_resident = [&] {
      return cluster.node(NodeId{7})->kernel().resident_count() +
                 cluster.node(NodeId{8})->kernel().resident_count() !=
             0;
    };
    EXPECT_FALSE(cluster.run_until(has_resident, 3s));
    for (const NodeId node : {NodeId{7}, NodeId{8}}) cluster.restart(node);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\nwrote\n");
    EXPECT_EQ(farm.notices().exit_code(0), 0);
  });
}

// Makes a call for the one process on that node, as a real program's host would.
void seek(ShellCluster& farm, NodeId node, Sought::Aim aim, std::optional<bool>& is_moving) {
  farm.cluster().on(node, [&, aim](Node& self) {
    self.kernel().hooks().ties->seek(
        *self.kernel().residents().at(0), {aim, {Thing::Kind::socket, "@farm"}},
        [&](std::optional<Error> error) { is_moving = error == Error::interrupted; });
  });
}

TEST(Listeners, AreFoundWhileTheirRegistrarDies) {
  on_four_machines(20, [](ShellCluster& farm) {
    farm.start(
        "(migrate 5; echo listener; exec sleep 30) & migrate 7; echo caller; sleep 0.5; exec sleep 30");
    ASSERT_TRUE(await_output(farm, "listener\n") && await_output(farm, "caller\n"));
    Cluster& cluster = farm.cluster();
    cluster.run_for(1s);
    cluster.after(cluster.random().any_scale(5ms), [&] { cluster.crash(NodeId{1}); });
    std::optional<bool> listening, moving;
    seek(farm, NodeId{5}, Sought::Aim::listen, listening);
    ASSERT_TRUE(cluster.run_until([&] { return listening.has_value(); }, 20s));
    seek(farm, NodeId{7}, Sought::Aim::connect, moving);
    ASSERT_TRUE(cluster.run_until([&] { return moving.has_value(); }, 20s));
    EXPECT_TRUE(*moving);
    EXPECT_TRUE(
        cluster.run_until([&] { return cluster.node(NodeId{5})->kernel().resident_count() == 2; }, 15s));
    expect_clean_end(farm);
  });
}

// Twelve machines, of which four take turns to fall silent, each before the last one's verdict. The job has
// one process on each of two others, and was begun on a third.
class ChurningFarm {
 public:
  explicit ChurningFarm(const ClusterOptions& options)
      : farm_(with_twelve_nodes(options), {}, ShellCluster::Machines::separate) {
    EXPECT_TRUE(cluster.await_ready());
    std::vector<NodeId> plain = cluster.nodes();
    std::erase_if(plain,
                  [&](NodeId node) { return std::ranges::count(cluster.view().coordinators, node) != 0; });
    frail_ = {plain.begin(), plain.begin() + 4};
    origin = plain.at(4);
    first = plain.at(7);
    second = plain.at(8);
    farm_.start(
        fmt::format("(migrate {}; echo first; exec sleep 60) & migrate {}; echo second; exec sleep 60",
                    number_of(first), number_of(second)),
        origin);
    EXPECT_TRUE(await_output(farm_, "first\n") && await_output(farm_, "second\n"));
    farm_.reconnect(first);
    cluster.run_for(1s);
    fail_next();
    cluster.run_for(6s);
  }

  // Whether the process there is held off or sent elsewhere. Nothing if it has no answer in time.
  std::optional<bool> is_turned_away(NodeId node, const Sought& sought, Duration limit) {
    const auto answer = std::make_shared<std::optional<bool>>();
    cluster.on(node, [=](Node& self) {
      self.kernel().hooks().ties->seek(*self.kernel().residents().at(0), sought,
                                       [=](std::optional<Error> error) { *answer = error.has_value(); });
    });
    cluster.run_until([&] { return answer->has_value(); }, limit);
    return *answer;
  }

  void expect_nothing_left() {
    frail_.clear();
    expect_clean_end(farm_);
  }

 private:
  static ClusterOptions with_twelve_nodes(ClusterOptions options) {
    options.nodes = 12;
    return options;
  }

  void fail_next() {
    if (frail_.empty()) return;
    cluster.crash(frail_.front());
    cluster.after(6s, [this, node = frail_.front()] { cluster.restart(node); });
    std::ranges::rotate(frail_, frail_.begin() + 1);
    cluster.after(2250ms, [this] { fail_next(); });
  }

  ShellCluster farm_;
  std::vector<NodeId> frail_;

 public:
  Cluster& cluster = farm_.cluster();
  NodeId origin, first, second;
};

constexpr Duration no_wait = 2s, five_verdicts = 21s;

TEST(Listeners, AreFoundOrMissedWhileNodesKeepFailing) {
  for_seeds(6, [](const ClusterOptions& options) {
    ChurningFarm farm(options);
    const Thing farms{Thing::Kind::socket, "/tmp/socket"}, jobs{Thing::Kind::socket, "@socket"};
    for (const Thing& socket : {farms, jobs})
      EXPECT_EQ(farm.is_turned_away(farm.second, {Sought::Aim::connect, socket}, no_wait), false);
    EXPECT_EQ(farm.is_turned_away(farm.first, {Sought::Aim::listen, jobs}, no_wait), false);

    // The next registrar hears from the listener's node last.
    farm.cluster.crash(farm.origin);
    for (const NodeId node : farm.cluster.nodes()) farm.cluster.network().slow_data(farm.first, node, 200ms);
    farm.cluster.run_for(1s);
    EXPECT_EQ(farm.is_turned_away(farm.second, {Sought::Aim::connect, jobs}, five_verdicts), true);
    farm.expect_nothing_left();
  });
}

TEST(Locks, HoldAndPassOnWhileNodesKeepFailing) {
  for_seeds(6, [](const ClusterOptions& options) {
    ChurningFarm farm(options);
    Cluster& cluster = farm.cluster;
    const auto lock = [](int number) {
      return Sought{Sought::Aim::write_lock, Thing::at(fmt::format("/tmp/{}", number))};
    };
    constexpr int locks = 6;  // So that each coordinator has some.
    for (int number = 0; number < locks; ++number) {
      EXPECT_EQ(farm.is_turned_away(farm.first, lock(number), no_wait), false);
      EXPECT_EQ(farm.is_turned_away(farm.second, lock(number), no_wait), true);
    }

    // The new registrars hear from the holder's node last.
    for (const NodeId node : cluster.nodes()) cluster.network().slow_data(farm.first, node, 200ms);
    const std::vector<NodeId> seats = cluster.view().coordinators;
    cluster.crash(seats.front());
    for (int number = 0; number < locks; ++number)
      EXPECT_EQ(farm.is_turned_away(farm.second, lock(number), five_verdicts), true);

    bool has_let_go = false;
    cluster.on(farm.first, [&](Node& node) {
      node.kernel().residents().at(0)->note(TriedLock{lock(0).thing.name});
      has_let_go = true;
    });
    ASSERT_TRUE(cluster.run_until([&] { return has_let_go; }, no_wait));
    EXPECT_EQ(farm.is_turned_away(farm.second, lock(0), five_verdicts), false);
    EXPECT_EQ(farm.is_turned_away(farm.first, lock(0), five_verdicts), true);
    farm.expect_nothing_left();
  });
}

}  // namespace
}  // namespace vproc::sim

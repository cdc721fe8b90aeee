// The ledger on the real core and membership, in the simulator.
#include <gtest/gtest.h>

#include <ranges>

#include "fates.h"
#include "jobs/ledger/expiry.h"
#include "sim/cluster/faults.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

class LedgerTest : public testing::Test {
 protected:
  void build(const ClusterOptions& cluster_options) {
    options.wall_clock = [this] { return std::chrono::floor<WallTime>(cluster->wall_clock()) + clock_jump; };
    cluster.emplace(cluster_options, [this](Node& node) {
      auto office = std::make_shared<Office>(*cluster, node, options);
      office->ledger.on_abandoned([this](const JobRecord& record) { abandoned.push_back(record.id); });
      office->ledger.on_rerun_owed([this](const JobRecord& record) { rerun.insert(record.id); });
      office->onlooker = [this, &node](int code, Step step) {
        if (fates) fates->note(node.roster().self(), code, step);
      };
      return office;
    });
    cluster->observe([this](const Sent& sent) { messages.insert(sent.name); });
  }
  void form(const ClusterOptions& cluster_options = {.nodes = 6}) {
    build(cluster_options);
    ASSERT_TRUE(cluster->await_ready());
    cluster->run_for(10s);
    coordinators = cluster->view().coordinators;
    others = cluster->nodes();
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(coordinators, node) != 0; });
  }
  void at(NodeId node, std::function<void(Office&)> action) {
    cluster->on(node,
                [this, node, action = std::move(action)](Node&) { action(cluster->layers<Office>(node)); });
  }
  // Runs the cluster until `call` has passed an answer to the function that it is given.
  template <class T, class Call>
  T await(NodeId node, Call call) {
    const auto answer = std::make_shared<std::optional<T>>();
    at(node, [=](Office& office) { call(office, [answer](T given) { *answer = std::move(given); }); });
    EXPECT_TRUE(cluster->run_until([&] { return answer->has_value(); }, 60s));
    return answer->value();
  }
  JobId start(NodeId node, const Plan& plan, std::optional<std::uint64_t> session = 1) {
    return await<JobId>(node, [=](Office& office, auto done) { office.start(plan, session, done); });
  }
  Result<JobRecord> get(NodeId node, JobId job) {
    return await<Result<JobRecord>>(node,
                                    [=](Office& office, auto done) { office.ledger.get(job, 2s, done); });
  }
  Status wait(NodeId node, JobId job) {
    const auto ask = [=](Office& office, auto done) { office.ledger.await_end(job, done); };
    return await<Result<JobRecord>>(node, ask).value().status.value();
  }
  std::vector<JobRecord> list(NodeId node) {
    std::vector<JobRecord> records;
    for (std::optional from = JobId{}; from;) {
      const auto ask = [=](Office& office, auto done) { office.ledger.list(*from, 2s, done); };
      const JobPage page = await<Result<JobPage>>(node, ask).value();
      EXPECT_LE(page.records.size(), options.page_size * cluster->view().coordinators.size());
      records.insert(records.end(), page.records.begin(), page.records.end());
      from = page.next;
    }
    return records;
  }
  void move(NodeId from, JobId job, NodeId to, std::function<void(MoveResult)> done) {
    cluster->on(from, [=](Node& node) { node.kernel().migrate(root_uid, leader_of(job), to, done); });
  }
  void move(NodeId from, JobId job, NodeId to) {
    ASSERT_TRUE(await<MoveResult>(from, [=, this](Office&, auto done) { move(from, job, to, done); }));
  }
  // Without end, a node falls silent before the last one has had its verdict.
  void keep_failing(std::vector<NodeId> victims) {
    cluster->crash(victims.front());
    cluster->after(6s, [this, node = victims.front()] { cluster->restart(node); });
    std::ranges::rotate(victims, victims.begin() + 1);
    cluster->after(2s, [=, this] { keep_failing(victims); });
  }
  void restart_everything() {
    for (const NodeId node : cluster->nodes()) cluster->restart(node);
    ASSERT_TRUE(cluster->await_ready());
  }
  void expect_nothing_left() {
    for (const NodeId node : cluster->nodes()) {
      auto census = cluster->layers<Office>(node).ledger.census();
      census.merge(cluster->node(node)->kernel().census());
      for (const auto& [table, size] : census) EXPECT_EQ(size, 0U) << table << " on node " << number_of(node);
    }
  }
  void run_random_faults(std::uint64_t seed, bool trace);

  LedgerOptions options;
  WallTime clock_jump{};
  std::multiset<std::string_view> messages;  // The kinds of those that have been sent.
  std::vector<JobId> abandoned;
  std::set<JobId> rerun;
  std::optional<Cluster> cluster;
  std::optional<Fates> fates;
  std::vector<NodeId> coordinators, others;
};

TEST_F(LedgerTest, AJobIsKnownEverywhereByItsNumberAndEndsWithItsLastProcess) {
  form();
  const Duration started = cluster->now();
  const JobId job = start(others[0], {.leader_lives = 1s, .code = 3, .child_lives = 5s});
  const JobRecord record = get(others[1], {job.number, 0}).value();
  EXPECT_EQ(record.id, job);
  EXPECT_EQ(record.command, "nap");
  EXPECT_EQ(record.client.node.node, others[0]);
  EXPECT_EQ(get(others[1], {job.number + 1, 0}), fail(Error::no_such_process));
  EXPECT_EQ(wait(others[2], job), Status::exited(3));
  EXPECT_GE(cluster->now() - started, 5s);
}

TEST_F(LedgerTest, WithoutAMajorityTheAnswerIsRetryableAndNeverNoSuchJob) {
  form();
  cluster->pause(coordinators[0]);
  cluster->pause(coordinators[1]);
  EXPECT_EQ(get(others[0], {12345, 0}), fail(Error::unavailable));
}

TEST_F(LedgerTest, JobsStartAndEndWhileTheFirstCoordinatorIsSilent) {
  form();
  cluster->pause(coordinators[0]);
  const ViewNumber view = cluster->view().number;
  EXPECT_EQ(wait(others[1], start(others[0], {.code = 2})), Status::exited(2));
  EXPECT_EQ(cluster->view().number, view);
}

TEST_F(LedgerTest, CoordinatorsThatWereReplacedUnawaresDoNotDenyANewJob) {
  form({.nodes = 7});
  for (const NodeId inside : {coordinators[0], coordinators[1]}) {
    cluster->network().cut(inside, no_node);
    for (const NodeId outside : {coordinators[2], others[0], others[1], others[2], others[3]}) {
      cluster->network().cut(inside, outside);
      cluster->network().cut(outside, inside);
    }
  }
  ASSERT_TRUE(cluster->run_until([&] { return cluster->view().coordinators != coordinators; }, 3s));
  const JobId job = start(others[0], {});
  std::optional<Result<JobRecord>> answer;
  at(coordinators[0],
     [&](Office& office) { office.ledger.get(job, 100ms, [&](auto got) { answer = got; }); });
  cluster->run_for(200ms);
  EXPECT_EQ(answer, fail(Error::unavailable));
}

TEST_F(LedgerTest, AJobWhoseLeaderIsLostEndsByNodeFailureOnceItsOtherProcessesHave) {
  form();
  const Duration started = cluster->now();
  const JobId job = start(others[0], {.leader_lives = 1h, .child_lives = 20s}, std::nullopt);
  move(others[0], job, coordinators[0]);
  cluster->crash(coordinators[0]);
  EXPECT_EQ(wait(others[1], job), Status::node_failure());
  EXPECT_GE(cluster->now() - started, 20s);
}

// The leaders move all the time, and some exit, so a search must neither miss one nor outrun its status.
TEST_F(LedgerTest, ALostLeaderIsReportedInTimeWhileOneNodeAfterAnotherFails) {
  for_each_seed(Seeds::fixed(40), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 14, .seed = seed, .trace = trace});
    fates.emplace(*cluster);
    Random& random = cluster->random();
    const JobId lost = start(others[0], {.leader_lives = 1h, .code = 99}, std::nullopt);
    std::map<JobId, int> codes;
    for (int code = 1; code <= 12; ++code) {
      const JobId job = start(cluster->any_node(), {random.between(1s, 6s), code}, std::nullopt);
      codes[job] = code;
      for (int moves = 0; moves < 10; ++moves) {
        cluster->after(random.between(0s, 12s), [=, this] {
          move(coordinators[0], job, cluster->any_node(), [](const MoveResult&) {});
        });
      }
    }
    cluster->crash(others[0]);
    if (seed % 2 == 0) cluster->crash(coordinators[1]);
    for (int next = 1; next <= 5; ++next)
      cluster->after(next * 2500ms, [=, this] { cluster->crash(others[next]); });
    const Duration crashed = cluster->now();
    const auto ask = [=](Office& office, auto done) { office.ledger.await_status(lost, done); };
    EXPECT_EQ(await<Result<JobRecord>>(coordinators[2], ask).value().status, Status::node_failure());
    EXPECT_LT(cluster->now() - crashed, 10s);
    cluster->run_for(30s);
    for (const auto& [job, code] : codes)
      EXPECT_TRUE(fates->allows(code, wait(coordinators[2], job))) << code;
    fates.reset();
  });
}

TEST_F(LedgerTest, LeadersThatTheirTrackersCanPlaceAreSoughtNowhereElse) {
  form({.nodes = 20});
  move(others[0], start(others[0], {.leader_lives = 1h}, std::nullopt), others[1]);
  messages.clear();
  for (int next = 0; next < 3; ++next)
    cluster->after(next * 2s, [=, this] { cluster->crash(others[2 + next]); });
  cluster->run_for(15s);
  EXPECT_GT(messages.count("SeekLeaders"), 0U);
  EXPECT_LE(messages.count("SeekLeaders"), 2 * 3U);  // The tracker and the host, after each death.
}

TEST_F(LedgerTest, AnOrphanDoesNotKeepItsNodeAwake) {
  form();
  start(others[0], {.child_lives = 1h}, std::nullopt);
  cluster->run_for(5s);
  ASSERT_TRUE(messages.contains("JobsWithOrphans"));
  std::map<NodeId, int> turns;
  for (const NodeId id : {others[0], others[1]})
    cluster->on(id, [&, id](Node& node) { node.on_flush([&, id] { ++turns[id]; }); });
  cluster->run_for(10s);
  EXPECT_LE(turns[others[0]], 2 * turns[others[1]]);
}

TEST_F(LedgerTest, AWitnessHearsOnlyOfChangesToItsOwnJobs) {
  form({.nodes = 12});
  constexpr std::size_t jobs = 6;
  for (std::size_t origin = 1; origin <= jobs; ++origin) {
    cluster->on(others[origin], [this](Node& node) {
      auto& office = cluster->layers<Office>(node.roster().here());
      const JobId job = office.start({.leader_lives = 1s}, std::nullopt, [](JobId) {}).value();
      auto child = std::make_unique<Napper>(node.timers(), office.onlooker, Plan{1h});
      ASSERT_TRUE(
          node.kernel().find(leader_of(job))->fork(std::move(child), {.place = true, .node = others[0]}));
    });
    cluster->run_for(3s);
  }
  EXPECT_EQ(messages.count("OrphansToWitness"), jobs);
}

TEST_F(LedgerTest, TheNoticesOfAFailedRackAreSubmittedAsOne) {
  form();
  const JobId job = start(others[0], {.leader_lives = 1h});
  cluster->run_for(1s);
  messages.clear();
  std::vector<NodeId> rack;
  for (int node = 100; node < 140; ++node) rack.push_back(static_cast<NodeId>(node));
  cluster->on(others[0], [&](Node& node) {
    for (const NodeId lost : rack | std::views::reverse) node.kernel().hooks().lost({}, job, lost);
  });
  cluster->run_for(1s);
  EXPECT_EQ(messages.count("SubmitJobRecord"), coordinators.size());
  EXPECT_EQ(get(others[1], job).value().notices.all().at(0).nodes, rack);
}

TEST_F(LedgerTest, JobsEndWhileOneNodeAfterAnotherFails) {
  for_each_seed(Seeds::fixed(20), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 18, .seed = seed, .trace = trace});
    const JobId lost = start(others[13], {.leader_lives = 1h}, std::nullopt);
    move(others[13], lost, others[0]);
    const JobId lost_with_origin = start(others[0], {.leader_lives = 1h}, std::nullopt);
    const JobId unharmed = start(others[14], {.leader_lives = 6s, .code = 3, .child_lives = 15s});
    for (int next = 0; next <= 10; ++next)
      cluster->after(next * 3s, [=, this] { cluster->crash(others[next]); });
    const Duration crashed = cluster->now();
    EXPECT_EQ(wait(coordinators[2], lost), Status::node_failure());
    EXPECT_LT(cluster->now() - crashed, 10s);
    EXPECT_EQ(wait(coordinators[2], lost_with_origin), Status::node_failure());
    EXPECT_LT(cluster->now() - crashed, 14s);
    EXPECT_EQ(wait(coordinators[2], unharmed), Status::exited(3));
    EXPECT_LT(cluster->now() - crashed, 17s);
  });
}

TEST_F(LedgerTest, JobsStartEndAndAreListedAtOnceWhileFailuresNeverStop) {
  for_each_seed(Seeds::fixed(10), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 11, .seed = seed, .trace = trace});
    keep_failing({others.begin(), others.begin() + 5});
    cluster->run_for(5s);
    messages.clear();
    for (std::size_t count = 1; count <= 30; ++count) {
      const Duration began = cluster->now();
      const JobId job = start(others[5], {.code = 3});
      EXPECT_EQ(wait(others[6], job), Status::exited(3));
      EXPECT_EQ(list(others[7]).size(), count);
      EXPECT_EQ(get(others[7], {job.number + 1, 0}), fail(Error::no_such_process));
      EXPECT_LT(cluster->now() - began, 1s);
      cluster->run_for(cluster->random().between(0s, 2s));
    }
    EXPECT_FALSE(messages.contains("Settled"));
  });
}

TEST_F(LedgerTest, ANewFirstCoordinatorListsJobsAndRerunsOneWhileFailuresNeverStop) {
  for_each_seed(Seeds::fixed(10), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 11, .seed = seed, .trace = trace});
    const JobId job = start(others[5], {.leader_lives = 1h}, std::nullopt);
    at(others[5], [](Office& office) { office.retries = 1; });
    const JobId retried = start(others[5], {.leader_lives = 1h}, std::nullopt);
    for (const JobId each : {job, retried}) move(others[5], each, coordinators[0]);
    keep_failing({others.begin(), others.begin() + 5});
    cluster->run_for(5s);
    messages.clear();
    rerun.clear();
    cluster->crash(coordinators[0]);
    ASSERT_TRUE(cluster->run_until([&] { return !rerun.empty(); }, 14s));  // Its verdict, and two more.
    EXPECT_EQ(list(others[6]).size(), 2U);
    EXPECT_EQ(wait(others[6], job), Status::node_failure());
    EXPECT_EQ(rerun, std::set{retried});
    EXPECT_FALSE(messages.contains("Settled"));
  });
}

TEST_F(LedgerTest, AViewWithTheSameSeatsAndNoDeathCostsNothingForEachJob) {
  options.page_size = 1;
  form();
  for (int jobs = 0; jobs < 100; ++jobs) {
    const JobId job = start(coordinators[jobs % 3], {.leader_lives = 1h});
    at(others[1], [job](Office& office) { office.ledger.await_end(job, [](const auto&) {}); });
  }
  cluster->restart(others[2]);
  cluster->run_for(5s);
  std::map<std::string_view, int> counts;
  cluster->observe([&](const Sent& sent) { ++counts[sent.name]; });
  const std::size_t read = cluster->keys_read();
  cluster->on(others[2], [this](Node&) {
    cluster->membership(others[2]).set_setting("pace", "1", cluster->view().number);
  });
  cluster->run_for(1s);
  ASSERT_TRUE(cluster->node(others[0])->roster().view().settings.contains("pace"));
  for (const auto& [name, count] : counts) EXPECT_LT(count, 50) << name;
  EXPECT_LT(cluster->keys_read() - read, 20U);
  cluster.reset();
}

TEST_F(LedgerTest, ANewTermHearsLazyQuestionsAFewAtATimeAndAClientsAtOnce) {
  form();
  constexpr std::size_t many = 1500;
  std::vector<JobId> jobs;
  std::size_t ended = 0;
  while (jobs.size() < many) {
    jobs.push_back(start(others[0], {.leader_lives = 60s}));
    at(others[1], [&, job = jobs.back()](Office& office) {
      office.ledger.await_end(
          job, [&](const auto& record) { ended += record.has_value(); }, Urgency::lazy);
    });
  }
  at(others[1], [&](Office& office) { office.ledger.await_end(jobs.back(), [](const auto&) {}); });
  cluster->run_for(1s);
  std::map<Duration, std::size_t> bursts;
  cluster->observe([&](const Sent& sent) {
    if (sent.name == "AskLedger") ++bursts[cluster->now()];
  });
  cluster->crash(coordinators[1]);
  cluster->run_for(10s);
  ASSERT_FALSE(bursts.empty());
  EXPECT_EQ(bursts.begin()->second % 200, 3U);  // The client's, to each coordinator.
  for (const auto& [time, questions] : bursts) EXPECT_LE(questions, 3U * 201);
  cluster->run_for(70s);
  EXPECT_EQ(ended, many);
  cluster.reset();
}

TEST_F(LedgerTest, OnlyANewCoordinatorLoadsTheRecords) {
  form();
  for (int jobs = 0; jobs < 100; ++jobs) start(others[0], {});
  cluster->run_for(1s);
  const std::size_t read = cluster->keys_read();
  cluster->crash(coordinators[0]);
  cluster->run_for(10s);
  EXPECT_EQ(list(others[0]).size(), 100U);
  EXPECT_LT(cluster->keys_read() - read, 200U);
}

TEST_F(LedgerTest, AJobIsToldOnlyIfItsOriginFailedWithEveryCoordinator) {
  for (const bool all : {false, true}) {
    form({.nodes = 7});
    const JobId witnessed = start(others[0], {.leader_lives = 1h}, std::nullopt);
    const JobId unwitnessed = start(others[1], {.leader_lives = 1h}, std::nullopt);
    move(others[1], unwitnessed, others[0]);
    cluster->crash(others[1]);
    for (std::size_t seat = all ? 0 : 1; seat < 3; ++seat) cluster->restart(coordinators[seat]);
    cluster->run_for(20s);
    EXPECT_TRUE(get(others[0], witnessed).value().notices.all().empty());
    EXPECT_EQ(get(others[0], unwitnessed).value().notices.all().size(), all ? 1U : 0U);
  }
}

TEST_F(LedgerTest, NoJobThatKeepsMovingIsTakenToHaveEndedWhileOneNodeAfterAnotherFails) {
  for_each_seed(Seeds::fixed(20), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 10, .seed = seed, .weather = {.straggle_percent = 20}, .trace = trace});
    Random& random = cluster->random();
    std::set<JobId> ended;
    for (int count = 0; count < 10; ++count) {
      const JobId job = start(cluster->any_node(), {.leader_lives = 1h}, std::nullopt);
      at(coordinators[0], [=, this, &ended](Office&) {
        cluster->node(coordinators[0])->kernel().await_job_end(job, false, [job, &ended] {
          ended.insert(job);
        });
      });
      for (int moves = 0; moves < 200; ++moves) {
        cluster->after(random.between(1, 5) * 3s + random.between(-20ms, 5ms), [=, this] {
          move(coordinators[0], job, cluster->any_node(), [](const MoveResult&) {});
        });
      }
    }
    for (int next = 1; next <= 5; ++next)
      cluster->after(next * 3s, [=, this] { cluster->crash(others[next]); });
    cluster->run_for(40s);
    for (const JobId job : ended) {
      for (const Member& member : cluster->view().members)
        EXPECT_FALSE(cluster->node(member.node)->kernel().has_or_expects_leader(job));
    }
    cluster.reset();
  });
}

TEST_F(LedgerTest, NoJobEndsBeforeItsLossIsToldOfWhileOneNodeAfterAnotherFails) {
  for_each_seed(Seeds::fixed(120), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 12, .seed = seed, .weather = {.straggle_percent = 20}, .trace = trace});
    Random& random = cluster->random();
    const NodeId asker = others.back();
    std::vector<NodeId> victims(others.begin(), others.begin() + 5);
    if (seed % 2 == 0) victims[random.below(5)] = random.pick(coordinators);
    const Duration period = random.between(1s, 3500ms), first = cluster->now() + 2s;
    for (int count = 0; count < 12; ++count) {
      // Its child never exits, so only node failure can end the job.
      const JobId job = start(cluster->any_node(), {random.any_scale(12s), 0, 1h}, std::nullopt);
      at(asker, [=, this](Office& office) {
        office.ledger.await_end(job, [job](const Result<JobRecord>& record) {
          EXPECT_TRUE(record.value().status == Status::node_failure() || !record->notices.all().empty())
              << "job " << job.number;
        });
        cluster->node(asker)->kernel().list(Scope::of(job), 1s, false, [=, this](Result<Listing> found) {
          Random& dice = cluster->random();
          for (int moves = 0; moves < 12; ++moves) {
            const Duration when = first + dice.between(0, 4) * period + dice.between(-10ms, 5ms);
            cluster->after(when - cluster->now(), [=, this, pid = dice.pick(found.value().rows).pid] {
              cluster->on(asker, [=, to = cluster->any_node()](Node& node) {
                node.kernel().migrate(root_uid, pid, to, [](const MoveResult&) {});
              });
            });
          }
        });
      });
      cluster->run_for(50ms);
    }
    cluster->run_for(first - cluster->now());
    for (const NodeId victim : victims) {
      cluster->crash(victim);
      cluster->run_for(period);
    }
    cluster->run_for(15s);
    cluster.reset();
  });
}

TEST_F(LedgerTest, AClientsTimeDoesNotStartAgainWhenTheCoordinatorsChange) {
  form({.nodes = 7});
  const JobId job = start(others[0], {.leader_lives = 1h});
  move(others[0], job, others[3]);
  cluster->crash(others[0]);
  const Duration crashed = cluster->now();
  cluster->run_for(50s);
  for (const NodeId node : coordinators) {
    cluster->restart(node);
    cluster->run_for(8s);
  }
  EXPECT_TRUE(cluster->run_until([&] { return !abandoned.empty(); }, 60s));
  EXPECT_GT(cluster->now() - crashed, 110s);
  EXPECT_LT(cluster->now() - crashed, 120s);
}

TEST_F(LedgerTest, AStatusThatIsSlowToReachTheCoordinatorsIsNotTakenForNodeFailure) {
  form();
  const JobId job = start(others[0], {.leader_lives = 10s, .code = 9});
  move(others[0], job, others[1]);
  cluster->run_for(9s);
  for (const NodeId node : coordinators) cluster->network().slow(others[1], node, 900ms);
  cluster->run_for(1100ms);
  cluster->restart(others[2]);  // So that the first coordinator looks for the leader.
  messages.clear();
  EXPECT_EQ(wait(others[0], job), Status::exited(9));
  EXPECT_TRUE(messages.contains("FlushStatuses")) << "the status came before any inquest";
  cluster->run_for(10s);
  restart_everything();
  EXPECT_EQ(wait(others[0], job), Status::exited(9));
}

TEST_F(LedgerTest, AnEndIsToldOnTheWritersWordAndNoLaterQuestionMissesIt) {
  form();
  const JobId job = start(others[0], {.leader_lives = 1s, .code = 4});
  cluster->run_for(900ms);
  // Only the second coordinator hears of the end besides the writer, and it does not hear that it is stored.
  cluster->network().slow_data(coordinators[0], coordinators[1], 1s);
  cluster->network().slow_data(coordinators[0], coordinators[2], 1s);
  cluster->network().slow_data(others[0], coordinators[2], 1s);
  cluster->network().slow_data(coordinators[0], others[1], 1s);
  const Duration asked = cluster->now();
  EXPECT_EQ(wait(others[0], job), Status::exited(4));
  EXPECT_LT(cluster->now() - asked, 200ms);
  EXPECT_EQ(get(others[1], job).value().status, Status::exited(4));
}

TEST_F(LedgerTest, AnEndIsNotToldWhileOnlyTheWriterHasHeardOfIt) {
  form();
  const JobId job = start(others[0], {.leader_lives = 1s, .code = 4});
  cluster->run_for(900ms);
  for (const NodeId other : {coordinators[1], coordinators[2]}) {
    cluster->network().slow_data(coordinators[0], other, 400ms);
    cluster->network().slow_data(others[0], other, 400ms);
  }
  cluster->network().slow_data(coordinators[0], others[1], 1s);
  EXPECT_EQ(wait(others[2], job), Status::exited(4));
  EXPECT_EQ(get(others[1], job).value().status, Status::exited(4));
}

TEST_F(LedgerTest, RecordsAndTheirIdsSurviveARestartOfEverything) {
  ClusterOptions tiny{.nodes = 4};
  tiny.node.kernel.serials = 8;
  form(tiny);
  const JobId finished = start(others[0], {.code = 4});
  const JobId running = start(others[0], {.leader_lives = 1h});
  cluster->run_for(1s);
  std::set<std::uint32_t> numbers = {finished.number, running.number};
  for (int restarts = 0; restarts < 5; ++restarts) {
    restart_everything();
    EXPECT_TRUE(numbers.insert(start(others[0], {}).number).second);
    cluster->run_for(1s);
  }
  EXPECT_EQ(wait(others[0], finished), Status::exited(4));
  EXPECT_EQ(wait(others[0], running), Status::node_failure());
  EXPECT_EQ(list(others[0]).size(), 7U);
}

TEST_F(LedgerTest, AListedJobsNumberStaysReservedWhileAllTheCoordinatorsChange) {
  ClusterOptions tiny{.nodes = 7};
  tiny.node.kernel.serials = 1;
  form(tiny);
  // Whichever node is left out of the new coordinators has a job, and hears from them last.
  for (const NodeId origin : others) wait(origin, start(origin, {}));
  for (const NodeId from : others) {
    for (const NodeId to : others) cluster->network().slow(from, to, 300ms);
  }
  for (const NodeId node : coordinators)
    cluster->on(node, [=, this](Node&) { cluster->membership(node).set_draining(true); });
  const auto has_free_number = [&](NodeId origin) {
    return cluster->node(origin)->kernel().census().at("records") == 0;
  };
  EXPECT_FALSE(cluster->run_until([&] { return std::ranges::any_of(others, has_free_number); }, 20s));
  EXPECT_EQ(std::ranges::find_first_of(coordinators, cluster->view().coordinators), coordinators.end());
}

TEST_F(LedgerTest, AListingShowsNoStatusThatTheStoreCouldLack) {
  form();
  const JobId job = start(others[0], {.leader_lives = 1s, .code = 4});
  cluster->stall_store(3s);
  cluster->run_for(2s);
  EXPECT_FALSE(list(others[1]).at(0).status.has_value());
  EXPECT_EQ(wait(others[1], job), Status::exited(4));
}

TEST_F(LedgerTest, PagesHoldEveryJobOnceThoughTheCoordinatorsHaveHeardOfDifferentOnes) {
  options.page_size = 3;
  form();
  std::set<JobId> jobs;
  for (int i = 0; i < 10; ++i) jobs.insert(start(others[i % 3], {}));
  restart_everything();
  coordinators = cluster->view().coordinators;
  const NodeId asker =
      *std::ranges::find_if(others, [&](NodeId node) { return std::ranges::count(coordinators, node) == 0; });
  cluster->network().cut(coordinators[2], no_node);  // From the store, so it learns only from the others,
  for (const NodeId writer : {coordinators[0], coordinators[1]})
    cluster->network().slow(writer, coordinators[2], 900ms);  // and late.
  for (const NodeId origin : cluster->nodes()) {
    if (origin != coordinators[2]) jobs.insert(start(origin, {}));
  }
  std::vector<JobId> listed;
  for (const JobRecord& record : list(asker)) listed.push_back(record.id);
  EXPECT_EQ(listed, std::vector(jobs.begin(), jobs.end()));
}

TEST_F(LedgerTest, ANoticeForAJobThatIsNotOnRecordIsNotKeptForEver) {
  options.retention = 60s;
  form();
  const JobId job = start(others[0], {});
  cluster->run_for(120s);  // Its record has expired.
  cluster->on(others[1], [job](Node& node) {
    node.kernel().add_notice(job, {.text = "late", .forbids_success = false});
  });
  cluster->run_for(120s);
  expect_nothing_left();
}

TEST_F(LedgerTest, FinishedJobsExpireByNumberAndByAgeAndRunningOnesNever) {
  options.max_finished = 2;
  options.least_age = 0s;
  options.retention = 60s;
  form();
  const JobId running = start(others[0], {.leader_lives = 1h});
  for (int jobs = 0; jobs < 5; ++jobs) start(others[1], {});
  cluster->run_for(3s);
  EXPECT_EQ(list(others[2]).size(), 3U);
  cluster->run_for(60s);
  options.retention = 24h;  // What the store still held would now come back.
  restart_everything();
  ASSERT_EQ(list(others[2]).size(), 1U);
  EXPECT_EQ(list(others[2])[0].id, running);
}

TEST_F(LedgerTest, AnEndThatTheStoreLacksDoesNotExpire) {
  options.max_finished = 1;
  options.least_age = 0s;
  form();
  int told = 0;
  for (int jobs = 0; jobs < 5; ++jobs) {
    const JobId job = start(others[0], {.leader_lives = 1s, .code = 3});
    at(others[1], [&, job](Office& office) {
      office.ledger.await_end(job, [&](const auto& got) { told += got && got->status == Status::exited(3); });
    });
  }
  cluster->run_for(500ms);
  cluster->stall_store(3s);
  cluster->run_for(6s);
  EXPECT_EQ(told, 5);
}

TEST_F(LedgerTest, FreshAndDetachedJobsAreKeptBeyondTheUsualNumberButNotWithoutBound) {
  options.max_finished = 2;
  options.max_finished_detached = 5;
  options.user_max_finished = 8;
  form();
  for (int jobs = 0; jobs < 10; ++jobs) {
    start(others[0], {});
    start(others[0], {}, std::nullopt);
  }
  cluster->run_for(3s);
  EXPECT_EQ(list(others[2]).size(), 8U + 8U);
  cluster->skip(11min);
  cluster->run_for(3s);
  EXPECT_EQ(list(others[2]).size(), 2U + 5U);
}

TEST_F(LedgerTest, CoordinatorsThatRestartWithAFastClockKeepTheStatuses) {
  form();
  const JobId job = start(others[0], {.code = 7});
  cluster->run_for(3s);
  clock_jump = 48h;
  restart_everything();
  cluster->skip(1h);
  cluster->run_for(3s);
  EXPECT_EQ(wait(others[0], job), Status::exited(7));
}

TEST_F(LedgerTest, AFullSetOfNoticesIsNotWrittenAgainExceptForAGraverOne) {
  form();
  const JobId job = start(others[0], {.leader_lives = 1h});
  const auto add = [&](const Notice& notice) {
    cluster->on(others[1], [=](Node& node) { node.kernel().add_notice(job, notice); });
    cluster->run_for(100ms);
    return get(others[2], job).value().notices;
  };
  Notices full;
  for (int i = 0; i < 16; ++i) full = add({.text = fmt::format("b{}", i), .forbids_success = false});
  EXPECT_EQ(add({.text = "a", .forbids_success = false}), full);
  EXPECT_EQ(add({.text = "z", .forbids_success = true}).exit_code(0), 1);
  add({.text = std::string(killed_by_node_failure), .forbids_success = false});
  for (int i = 0; i < 20; ++i) full = add({.text = fmt::format("c{}", i), .forbids_success = true});
  EXPECT_EQ(std::ranges::count(full.all(), killed_by_node_failure, &Notice::text), 1);
}

TEST_F(LedgerTest, ANoticeLeavesItsNodeWithTheJobsProcess) {
  form();
  const JobId job = start(others[0], {.leader_lives = 20s}, std::nullopt);
  move(others[0], job, others[1]);
  cluster->run_for(1s);
  for (const NodeId node : coordinators) cluster->network().slow_data(others[1], node, 900ms);
  cluster->on(others[1], [=](Node& node) { node.kernel().add_notice(job, {"lost", true}); });
  move(others[0], job, others[0]);
  for (const NodeId node : coordinators) cluster->network().cut(others[1], node);
  cluster->crash(others[1]);
  ASSERT_EQ(wait(others[2], job), Status::exited(0));
  EXPECT_EQ(get(others[2], job).value().exit_code(), 1);
}

TEST_F(LedgerTest, TheFarmsAllowanceStopsAUserWhoIsWithinTheirOwn) {
  options.farm_bytes_at_once = 100'000;
  options.farm_bytes_a_second = 10'000;
  form();
  const auto excess_of = [&](int user) {
    return cluster->layers<Office>(others[2]).ledger.excess_of(Uid(user));
  };
  at(others[0], [](Office& office) { office.plan_to_keep = std::string(10'000, 'x'); });
  for (int jobs = 0; jobs < 20; ++jobs) start(others[0], {});
  cluster->run_for(1s);
  EXPECT_EQ(excess_of(7), Excess::written);
  EXPECT_EQ(excess_of(8), Excess::none);
  cluster->run_for(20s);
  EXPECT_EQ(excess_of(7), Excess::none);
}

TEST_F(LedgerTest, EveryNodeKnowsWhileAUsersRecordsAreBeyondTheirAllowance) {
  options.user_bytes_kept = 25'000;
  options.user_bytes_at_once = 100'000;
  options.user_bytes_a_second = 10'000;
  form();
  const auto excess_of = [&](int user) {
    cluster->run_for(1s);
    return cluster->layers<Office>(others[2]).ledger.excess_of(Uid(user));
  };
  at(others[0], [](Office& office) { office.plan_to_keep = std::string(10'000, 'x'); });
  for (int jobs = 0; jobs < 2; ++jobs) start(others[0], {.leader_lives = 1h});
  EXPECT_EQ(excess_of(7), Excess::none);
  start(others[0], {.leader_lives = 60s});
  EXPECT_EQ(excess_of(7), Excess::kept);
  EXPECT_EQ(excess_of(8), Excess::none);
  cluster->restart(coordinators.front());
  ASSERT_TRUE(cluster->await_ready());
  EXPECT_EQ(excess_of(7), Excess::kept);
  cluster->run_for(60s);
  EXPECT_EQ(excess_of(7), Excess::none);

  for (int jobs = 0; jobs < 20; ++jobs) start(others[0], {});
  EXPECT_EQ(excess_of(7), Excess::written);
  cluster->run_for(20s);
  EXPECT_EQ(excess_of(7), Excess::none);
}

TEST_F(LedgerTest, TheWholeFarmsRecordsHaveALimit) {
  options.farm_bytes_kept = 25'000;
  form();
  const Ledger& ledger = cluster->layers<Office>(others[2]).ledger;
  at(others[0], [](Office& office) { office.plan_to_keep = std::string(10'000, 'x'); });
  for (int jobs = 0; jobs < 2; ++jobs) start(others[0], {.leader_lives = 1h});
  cluster->run_for(1s);
  EXPECT_EQ(ledger.excess_of(Uid{7}), Excess::none);
  start(others[0], {.leader_lives = 1h});
  cluster->run_for(1s);
  EXPECT_EQ(ledger.excess_of(Uid{7}), Excess::kept);
  EXPECT_EQ(ledger.excess_of(Uid{8}), Excess::none);
}

TEST(Expiry, TheUserWithMostLosesRecordsOnceTheFarmHasTooMany) {
  const LedgerOptions options{.farm_bytes_kept = 1000};
  ledger::Expiry expiry(options);
  const auto add = [&](std::uint32_t job, int user, std::size_t weight) {
    expiry.add({job, 1}, {Uid(user), true, weight, {}, Instant(job * 1s)});
    return expiry.take_due({});
  };
  EXPECT_TRUE(add(1, 7, 300).empty());
  EXPECT_TRUE(add(2, 8, 300).empty());
  EXPECT_TRUE(add(3, 8, 300).empty());
  EXPECT_EQ(add(4, 9, 300), (std::vector<JobId>{{2, 1}}));
}

TEST(JobRecord, KeepsItsScriptAndInputOnlyUntilItHasSucceeded) {
  for (const int code : {0, 1}) {
    const JobRecord begun{
        .background = true, .client = {.sequence = 1}, .plan = "plan", .submitted = std::string("text")};
    JobRecord job = begun;
    job.merge({.status = Status::exited(code), .ended = 1s});
    job.merge(begun);
    EXPECT_EQ(job.plan, "plan");
    EXPECT_EQ(job.submitted.or_blank(), code == 0 ? "" : "text");
  }
}

TEST_F(LedgerTest, NewsOfFailedNodesUsesUpNoUsersAllowance) {
  options.user_bytes_at_once = 100'000;
  options.user_bytes_a_second = 10'000;
  form();
  const JobId job = start(others[0], {.leader_lives = 1h});
  cluster->on(others[0], [job](Node& node) {
    for (std::uint16_t failed = 100; failed < 500; ++failed)
      node.kernel().hooks().lost({}, job, NodeId{failed});
  });
  cluster->run_for(1s);
  EXPECT_EQ(get(others[2], job).value().notices.all().size(), 1U);
  EXPECT_EQ(cluster->layers<Office>(others[2]).ledger.excess_of(Uid{7}), Excess::none);
}

TEST_F(LedgerTest, OneUsersManyJobsDoNotExpireAnothers) {
  options.max_finished = 4;
  options.least_age = 0s;
  form();
  at(others[0], [](Office& office) { office.user = Uid{8}; });
  const JobId overnight = start(others[0], {.code = 3});
  for (int jobs = 0; jobs < 10; ++jobs) start(others[1], {});
  cluster->run_for(3s);
  EXPECT_EQ(list(others[2]).size(), 4U);
  EXPECT_EQ(wait(others[2], overnight), Status::exited(3));
}

TEST_F(LedgerTest, AJobThatEndsAfterAJumpOfTheClockIsStillTheLatest) {
  options.max_finished = 2;
  options.least_age = 0s;
  form();
  for (const WallTime next : {0h, 0h, -2h, 48h, -2h}) {
    clock_jump = next;
    const JobId job = start(others[0], {});
    cluster->run_for(3s);
    EXPECT_TRUE(get(others[1], job));
  }
}

TEST_F(LedgerTest, AWaitIsAnsweredThoughTheJobHasExpiredOnSomeCoordinatorsOnly) {
  options.max_finished = 1;
  options.least_age = 0s;
  form();
  const JobId old = start(others[0], {});
  cluster->run_for(3s);
  for (const NodeId node : {others[0], coordinators[0]})
    cluster->network().slow(node, coordinators[2], 500ms);
  start(others[0], {});
  int unanswered = 0;
  for (int i = 0; i < 30; ++i, ++unanswered, cluster->run_for(100ms))
    at(others[1], [&](Office& office) { office.ledger.await_end(old, [&](const auto&) { --unanswered; }); });
  EXPECT_EQ(unanswered, 0);
  EXPECT_FALSE(get(others[1], old));
}

TEST_F(LedgerTest, OnlyAJobWhoseClientIsLostAndDoesNotComeBackIsAbandoned) {
  form();
  const JobId lost = start(others[0], {.leader_lives = 1h});
  const JobId found = start(others[0], {.leader_lives = 1h});
  const JobId detached = start(others[0], {.leader_lives = 1h}, std::nullopt);
  for (const JobId job : {lost, found, detached}) move(others[0], job, others[1]);
  const ClientAttachment first = get(others[1], found).value().client;
  std::optional<ClientAttachment> attachment;
  at(others[1], [&](Office& office) {
    office.ledger.await_client(found, first, [&](Result<JobRecord> record) { attachment = record->client; });
  });
  cluster->crash(others[0]);
  cluster->run_for(8s);
  EXPECT_FALSE(attachment);
  const JobRecord known = get(others[2], found).value();
  const auto attach = [&](Office& office, auto done) {
    done(office.ledger.attach(known, Attacher{5}).client);
  };
  const auto attached = await<ClientAttachment>(others[2], attach);
  cluster->run_for(30s);
  EXPECT_EQ(attachment, attached);
  cluster->run_for(70s);
  EXPECT_TRUE(abandoned.empty());
  cluster->run_for(12s);
  EXPECT_EQ(abandoned, std::vector{lost});
}

TEST_F(LedgerTest, AStatusThatWasToldStandsWhicheverNodeDiesAtThatMoment) {
  for (const int nodes : {1, 2, 3, 6}) {
    for (int victim = 1; victim <= nodes; ++victim) {
      form({.nodes = nodes});
      const JobId job = start(NodeId{1}, {.leader_lives = 1s, .code = 6});
      cluster->after(900ms, [&] { cluster->network().cut(coordinators[0], no_node); });  // From the store.
      cluster->after(3s, [&] { cluster->network().heal(); });
      ASSERT_EQ(wait(NodeId{1}, job), Status::exited(6));
      cluster->restart(static_cast<NodeId>(victim));
      ASSERT_TRUE(cluster->await_ready());
      EXPECT_EQ(wait(NodeId{1}, job), Status::exited(6)) << "node " << victim << " of " << nodes;
    }
  }
}

void LedgerTest::run_random_faults(std::uint64_t seed, bool trace) {
  options.retention = 10min;
  options.page_size = 1 + seed % 40;
  build({.nodes = static_cast<int>(1 + seed % 7), .seed = seed, .trace = trace});
  fates.emplace(*cluster);
  Faults faults(*cluster);
  ASSERT_TRUE(cluster->await_ready());
  Random& random = cluster->random();
  std::map<JobId, int> listed;  // With its leader's code.
  std::map<JobId, Status> told;
  const auto tell = [&](JobId job, Status status) {
    EXPECT_TRUE(fates->allows(listed.at(job), status)) << "job " << job.number << ": " << status.reason();
    EXPECT_EQ(told.try_emplace(job, status).first->second, status) << job.number;
  };
  const auto follow = [&](int code, JobId job) {
    listed[job] = code;
    move(cluster->any_node(), job, cluster->any_node(), [](const MoveResult&) {});
    for (const NodeId node : cluster->nodes()) {
      at(node, [&, job](Office& office) {
        office.ledger.await_end(job, [&, job](const Result<JobRecord>& record) {
          ASSERT_TRUE(record) << "job " << job.number << " was listed";
          tell(job, *record->status);
        });
      });
    }
  };
  for (int code = 1; code <= 30; ++code) {
    Plan plan{.leader_lives = random.any_scale(8s), .code = code};
    if (random.percent(30)) plan.child_lives = random.any_scale(8s);
    cluster->after(random.between(0s, 20s), [&, plan] {
      at(cluster->any_node(),
         [&, plan](Office& office) { office.start(plan, 1, std::bind_front(follow, plan.code)); });
    });
  }
  faults.spread(random.between(1, 6), 20s);
  cluster->run_for(30s);
  faults.stop();
  ASSERT_TRUE(cluster->await_ready());
  cluster->run_for(30s);
  // First without a restart, which would end by force a job that the ledger had failed to end.
  for (const auto& [job, code] : listed) tell(job, wait(NodeId{1}, job));
  restart_everything();
  for (const auto& [job, status] : told) EXPECT_EQ(wait(NodeId{1}, job), status) << job.number;
  cluster->skip(11min);
  cluster->run_for(30s);
  expect_nothing_left();
}

TEST_F(LedgerTest, UnderRandomFaultsEveryListedJobEndsWithOneStatusAndNothingIsLeft) {
  for_each_seed(Seeds::fresh(300),
                [this](std::uint64_t seed, bool trace) { run_random_faults(seed, trace); });
}

}  // namespace
}  // namespace vproc::sim

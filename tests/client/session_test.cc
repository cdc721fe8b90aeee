// Clients that are damaged, greedy or slow harm only themselves.
#include <gtest/gtest.h>

#include "client/process_requests.h"
#include "services.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

class SessionTest : public testing::Test {
 protected:
  // Why the node ended the connection.
  std::string dismissal() {
    const auto why = client.await<Failure>(no_call, Kind::failure);
    EXPECT_TRUE(cluster.run_until([&] { return !client.wire->open; }, 1s));
    return why ? why->message : "";
  }
  static bool is_served(FrameClient& some) {
    return some.await<Done>(some.start(Ping{}), Kind::reply).has_value();
  }

  ServedCluster cluster{1};
  FrameClient client{cluster, NodeId{1}}, bystander{cluster, NodeId{1}};
};

TEST_F(SessionTest, AnOlderClientIsServedOnlyWhatHasNotChanged) {
  client.send(encode(RequestFrame{3, 1, Ping::name, ""}));
  EXPECT_TRUE(client.await<Done>(1, AnswerFrame::Kind::reply));
  client.send(encode(RequestFrame{3, 2, ListJobs::name, encode(ListJobs{})}));
  EXPECT_NE(dismissal().find("protocol 3"), std::string::npos);
}

struct Impossible : Ping {
  static constexpr std::string_view name = "impossible";
};

TEST_F(SessionTest, ARequestThatThrowsEndsOnlyItsConnection) {
  cluster.layers<Services>(NodeId{1}).clients.sessions().on<Impossible>(
      [](Session&, auto, const auto&) { throw std::bad_alloc(); });
  client.start(Impossible{});
  EXPECT_NE(dismissal().find("could not serve"), std::string::npos);
  EXPECT_TRUE(is_served(bystander));
}

TEST_F(SessionTest, ALapsedTicketServesOnlyItsOwnJob) {
  const auto start = [](FrameClient& some) {
    const CallId run = some.start(StartJob{.launch = shell_text("sleep 1000")});
    return std::get<Attached>(some.await<StartJob::Item>(run, Kind::item).value()).job;
  };
  const JobId own = start(client), other = start(bystander);
  client.let_ticket_lapse();
  for (const CallId call :
       {client.start(SendSignal{{1, 1}, Scope::of(other), SIGKILL}),
        client.start(SendSignal{{4, 1}, Scope::of(group_led_by(leader_of(other))), SIGKILL}),
        client.start(SendSignal{{5, 1}, Scope::of(leader_of(other)), SIGKILL}),
        client.start(InterruptJob{{2, 1}, other}), client.start(ListJobs{}),
        client.start(StartJob{.launch = shell_text(":")})}) {
    EXPECT_EQ(client.await<Failure>(call, Kind::failure).value().message, "lapsed");
  }
  const Scope own_group = Scope::of(group_led_by(leader_of(own)));
  EXPECT_TRUE(client.await<Done>(client.start(SendSignal{{6, 1}, own_group, SIGSTOP}), Kind::reply));
  EXPECT_TRUE(client.await<Done>(client.start(SendSignal{{3, 1}, Scope::of(own), SIGKILL}), Kind::reply));
}

TEST_F(SessionTest, AJobsTicketResumesOnlyThatJobForThatClient) {
  const ClientToken ours{7}, theirs{8};
  const auto start = [](FrameClient& some, ClientToken token) {
    const CallId run = some.start(StartJob{.client = token, .launch = shell_text("sleep 1000")});
    return std::get<Attached>(some.await<StartJob::Item>(run, Kind::item).value()).job;
  };
  const JobId own = start(client, ours), other = start(bystander, theirs);
  FrameClient back(cluster, NodeId{1}), late(cluster, NodeId{1});
  back.come_with_job_ticket(own, ours);
  for (const CallId call : {back.start(ResumeJob{theirs, other}), back.start(ResumeJob{theirs, own}),
                            back.start(AttachJob{ours, own}), back.start(InterruptJob{{1, 1}, own}),
                            back.start(StandBy{theirs, other}), back.start(ListJobs{})})
    EXPECT_EQ(back.await<Failure>(call, Kind::failure).value().message, "lapsed");
  ASSERT_TRUE(back.await<JobEvent>(back.start(ResumeJob{ours, own}), Kind::item));

  ASSERT_TRUE(back.await<JobRecord>(back.start(DetachJob{}), Kind::reply));
  late.come_with_job_ticket(own, ours);
  EXPECT_EQ(late.await<Failure>(late.start(ResumeJob{ours, own}), Kind::failure).value().message, "lapsed");
}

TEST(Witnesses, OneThatTellsOfAnExitAgainAndAgainLeavesNoMoreToDo) {
  ServedCluster cluster(6);
  const ClientToken token{7};
  FrameClient client(cluster, NodeId{5}), witness(cluster, NodeId{6});
  const CallId run = client.start(StartJob{.client = token, .launch = shell_text("sleep 1000")});
  witness.start(
      StandBy{token, std::get<Attached>(client.await<StartJob::Item>(run, Kind::item).value()).job});
  cluster.run_for(1s);
  constexpr int times = 500;
  for (int i = 0; i < times; ++i)
    ASSERT_TRUE(witness.await<Done>(witness.start(ClientExited{}), Kind::reply));
  cluster.run_for(10s);

  int messages = 0;
  cluster.node(NodeId{6})->post().observe([&](auto...) { ++messages; });
  witness.vanish();
  cluster.run_for(2s);
  cluster.node(NodeId{6})->post().observe(nullptr);
  EXPECT_LT(messages, times / 5);
}

TEST(Listings, AUsersListingsOfJobsAreMadeAFewAtATime) {
  ServedCluster cluster(3);
  FrameClient client(cluster, NodeId{1});
  std::size_t most_questions = 0;
  std::vector<CallId> calls(16);
  for (CallId& call : calls) call = client.start(ListJobs{});
  cluster.observe_packets([&](NodeId, NodeId) {
    const auto tables = cluster.layers<Services>(NodeId{1}).ledger.census();
    most_questions = std::max(most_questions, tables.at("ledger.questions"));
  });
  for (const CallId call : calls) EXPECT_TRUE(client.await<ListJobs::Reply>(call, Kind::reply));
  EXPECT_EQ(most_questions, 4U);
}

TEST_F(SessionTest, AnotherVersionIsToldSo) {
  client.send(encode(protocol_version + 1) + "whatever that version says");
  EXPECT_NE(dismissal().find(fmt::format("protocol {}", protocol_version + 1)), std::string::npos);
  EXPECT_TRUE(is_served(bystander));
}

TEST_F(SessionTest, EveryTruncationOfARequestEndsItsConnection) {
  const std::string whole = request_frame(1, SendSignal{{1, 1}, Scope::of(Pid{7}), SIGINT});
  for (std::size_t length = 0; length < whole.size(); ++length) {
    FrameClient cut(cluster, NodeId{1});
    cut.send(whole.substr(0, length));
    EXPECT_TRUE(cut.await<Failure>(no_call, Kind::failure)) << length;
  }
  EXPECT_TRUE(is_served(bystander));
}

TEST_F(SessionTest, AnUnknownRequestFailsAlone) {
  client.send(encode(RequestFrame{.call = 99, .name = "from the future"}));
  EXPECT_TRUE(client.await<Failure>(99, Kind::failure));
  EXPECT_TRUE(is_served(client));
}

TEST_F(SessionTest, WorkCannotBeStartedByNoticesWhichNothingCounts) {
  client.send(request_frame(no_call, ListProcesses{}));
  EXPECT_NE(dismissal().find("call number"), std::string::npos);
}

TEST_F(SessionTest, ARequestOfMillionsOfEmptyWordsIsRefused) {
  StartJob request{.launch = shell_text(":")};
  request.launch.arguments.resize(2 << 20);
  client.start(request);
  EXPECT_NE(dismissal().find("items"), std::string::npos);
  EXPECT_TRUE(is_served(bystander));
}

TEST_F(SessionTest, ValuesOutOfRangeAreRefused) {
  const auto is_invalid = [&](const auto& request) {
    const auto why = client.await<Failure>(client.start(request), Kind::failure);
    return why && why->error == Error::invalid;
  };
  EXPECT_TRUE(is_invalid(SendSignal{{1, 1}, Scope::cluster(), SIGKILL}));
  EXPECT_TRUE(is_invalid(SendSignal{{1, 1}, Scope::of(Pid{7}), 200}));
  EXPECT_TRUE(is_invalid(ListProcesses{{Scope::Kind{77}, Pid{7}}}));
  EXPECT_TRUE(is_invalid(InterruptJob{{1, 1}, JobId{7}, SIGINT, Duration::max()}));
  EXPECT_TRUE(is_invalid(StartJob{}));
}

TEST_F(SessionTest, UnansweredCallsAreLimited) {
  const auto started =
      client.await<JobEvent>(client.start(StartJob{.launch = shell_text("sleep 1000")}), Kind::item);
  CallId last = 0;
  for (int i = 0; i < 17; ++i) last = client.start(WaitJob{std::get<Attached>(*started).job});
  EXPECT_TRUE(client.await<Failure>(last, Kind::failure));
  EXPECT_FALSE(client.await<Failure>(last - 1, Kind::failure, 1s));
}

TEST_F(SessionTest, OneUserCannotTakeEveryConnection) {
  std::deque<FrameClient> greedy;
  while (greedy.size() <= SessionLimits().per_user) greedy.emplace_back(cluster, NodeId{1}, Uid{7});
  EXPECT_TRUE(greedy.back().await<Failure>(no_call, Kind::failure));
  FrameClient other(cluster, NodeId{1});
  EXPECT_TRUE(is_served(other));

  greedy.front().vanish();
  cluster.run_for(1s);
  EXPECT_TRUE(is_served(greedy.emplace_back(cluster, NodeId{1}, Uid{7})));
}

TEST_F(SessionTest, AClientThatStopsReadingIsHeldBackAndLosesNothing) {
  constexpr std::size_t requests = 400'000;
  const std::string unknown = encode(RequestFrame{.call = 1, .name = "?"});
  client.wire->client_reads = false;
  for (std::size_t i = 0; i < requests; ++i) client.send(unknown);
  cluster.run_for(5s);
  EXPECT_FALSE(client.wire->node_reads);
  EXPECT_LT(client.wire->unread, SessionLimits().backlog + 1000);
  EXPECT_TRUE(is_served(bystander));

  client.resume_reading();
  cluster.run_for(5s);
  EXPECT_EQ(client.wire->frames.size(), requests);
  EXPECT_TRUE(client.wire->node_reads);
}

}  // namespace
}  // namespace vproc::test

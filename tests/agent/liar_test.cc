// An agent runs as its job's user, who may take it over. Here the test is such an agent, beside another
// job's.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "native/bridge/messages.h"
#include "native/native_host.h"
#include "shell/host.h"

namespace vproc {
namespace {

namespace b = bridge;

// What the daemon has told one agent.
struct Heard {
  agent::Channel* channel = nullptr;  // Null once the agent has been dismissed.
  b::Start start;
  std::vector<b::State> states;
  std::size_t holds = 0;
};

struct Impossible {};

class Liar : public testing::Test {
 protected:
  Liar() {
    node.kernel().hooks().leader_exited = [this](const LeaderExit& exit) { ends[exit.uid] = exit.status; };
    node.install({1, {{NodeId{1}, 1}}, {NodeId{1}}});
    while (!node.kernel().is_ready()) settle();
    start(bystanders_user);
    start(liars_user);
  }
  ~Liar() override { node.kernel().destroy_pprocs(); }

  void start(Uid user) {
    Program program{.path = "/bin/program", .arguments = {"program"}};
    program.descriptors.set(1, streams.null(O_WRONLY));
    program.descriptors.set(2, user == liars_user ? streams.null(O_RDWR) : streams.make_text("secret"));
    ends.erase(user);
    ASSERT_TRUE(node.kernel().start_job({.uid = user}, *host.launch(std::move(program))));
    settle();
  }

  std::shared_ptr<void> listen(agent::Agent& agent) {
    Heard& record = heard[agent.job().uid] = {&agent.channel()};
    agent.channel().on<b::Start>([&record](b::Start start) { record.start = std::move(start); });
    agent.channel().on<b::State>([&record](b::State state) { record.states.push_back(std::move(state)); });
    agent.channel().on_urgent<b::Hold>([&record](b::Hold) { ++record.holds; });
    agent.channel().on<b::Answered>([](const b::Answered&) {});
    return {nullptr, [&record, channel = &agent.channel()](const void*) {
              if (record.channel == channel) record.channel = nullptr;
            }};
  }

  void settle(Duration time = 1ms) {
    for (int round = 0; round < 10; ++round) {
      now += time / 10;
      node.turn(now);
      loop.restart();
      loop.poll();
    }
  }

  template <class Message>
  void lie(const Message& message) {
    if (liar().channel != nullptr) liar().channel->send(message);
    settle();
  }

  // A message of that type, decoded from bytes that are mostly small, about the liar's own process.
  template <class Message>
  void lie_at_random(std::mt19937& random) {
    std::string bytes(200, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random() % 8 == 0 ? random() : random() % 2);
    Reader in(bytes);
    auto message = in.take<Message>();
    if constexpr (requires { message.process; }) message.process = liar().start.process;
    if (in.ok()) lie(message);
  }

  template <class... Messages>
  void lie_in_any_of(std::mt19937& random) {
    const std::array lies{&Liar::lie_at_random<Messages>...};
    (this->*lies.at(random() % lies.size()))(random);
  }

  void expect_bystander_unharmed() {
    EXPECT_FALSE(ends.contains(bystanders_user));
    EXPECT_NE(bystander().channel, nullptr);
    EXPECT_EQ(bystander().holds, 0U);
    EXPECT_EQ(bystander().states.size(), 1U);
  }

  Heard& liar() { return heard[liars_user]; }
  Heard& bystander() { return heard[bystanders_user]; }

  static constexpr Uid liars_user{61001}, bystanders_user{61002};
  std::map<Uid, Heard> heard;
  std::map<Uid, Status> ends;
  Instant now{};
  boost::asio::io_context loop;
  Node node{{NodeId{1}, 1}, {}, {}};
  agent::Agents agents{loop, std::bind_front(&Node::submit, &node),
                       agent::Agents::InProcess{.make_parts = std::bind_front(&Liar::listen, this)}};
  RealFiles files{loop, std::bind_front(&Node::submit, &node), agents};
  Streams streams{node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), files};
  NativeHost host{node, streams, agents, files,
                  [this](Program program) { return shell.start(std::move(program)); }};
  ShellHost shell{node.timers(), streams, node.room(), &host};
};

TEST_F(Liar, CannotEndAnotherJobsProcess) {
  lie(b::Exit{bystander().start.process, Status::exited(0)});
  lie(b::Finished{bystander().start.process});
  expect_bystander_unharmed();
}

TEST_F(Liar, CannotSignalAnotherUserEvenByClaimingToBeRoot) {
  const b::Key key = liar().start.process;
  const Pid victim = bystander().start.pid;
  lie(b::SetUser{key, {root_uid, root_uid, root_uid}});
  for (const Scope target : {Scope::of(victim), Scope::of(group_led_by(victim))}) {
    lie(b::Call{key, b::call::Kill{target, SIGKILL}});
    ASSERT_TRUE(liar().states.back().result);
    EXPECT_EQ(liar().states.back().result->error, Error::not_permitted);
  }
  expect_bystander_unharmed();
}

TEST_F(Liar, CannotReadAnotherJobsStream) {
  const b::StreamKey secret = bystander().start.streams.at(1).first.key;
  lie(b::PollIo{liar().start.process, 1, b::IoRequest{secret, b::io::Read{100}}});
  ASSERT_EQ(liar().states.back().ios.size(), 1U);
  EXPECT_EQ(liar().states.back().ios[0].outcome.value().error, EBADF);
}

TEST_F(Liar, IsDismissedForClaimingANodeFailure) {
  lie(b::Exit{liar().start.process, Status::node_failure()});
  EXPECT_EQ(liar().channel, nullptr);
  EXPECT_EQ(ends[liars_user], Status::killed(SIGKILL));
  expect_bystander_unharmed();
}

TEST_F(Liar, IsDismissedForWritingBehindToAnotherJobsStream) {
  lie(b::WroteBehind{liar().start.process, bystander().start.streams.at(1).first.key, "forged"});
  EXPECT_EQ(liar().channel, nullptr);
  expect_bystander_unharmed();
}

TEST_F(Liar, CannotKeepAKilledProcessAliveBySayingNothing) {
  node.kernel().kill({std::uint64_t{1} << 63, 1}, {Scope::of(liar().start.pid), {.signal = SIGKILL}},
                     [](Result<>) {});
  settle(5s);
  EXPECT_EQ(ends[liars_user], Status::killed(SIGKILL));
}

TEST_F(Liar, IsDismissedIfServingItThrows) {
  agents.on<Impossible>([](agent::AgentLink&, Impossible) { throw std::bad_alloc(); });
  lie(Impossible{});
  EXPECT_EQ(ends.at(liars_user), Status::killed(SIGKILL));
  expect_bystander_unharmed();
}

TEST_F(Liar, HarmsNoOtherJobWhateverItSays) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same lies in every run.
  for (int lies = 0; lies < 20'000; ++lies) {
    lie_in_any_of<b::GiveBack, b::OfferPipe, b::ListHomes, b::FindFile, b::AdoptFile, b::AdoptPipe, b::PollIo,
                  b::DropIo, b::Facts, b::Executed, b::SetHandling, b::SetChildFlags, b::SetParentDeathSignal,
                  b::SetUser, b::AddNotice, b::Note, b::TookSignal, b::TakeSignal, b::Raise, b::Identify,
                  b::Fork, b::Wait, b::WhichEnded, b::Probe, b::Call, b::BecomeShell, b::Exit, b::AddUsage,
                  b::Finished, b::MoveReply, b::WantChunk, b::Chunk, b::WantAllowance, b::WroteBehind,
                  b::Borrow, b::ReadBorrowed, b::PipeUsers, b::LogDescribed, b::OpenTerminal,
                  b::TerminalSignal, b::NoteLock, b::SeekKeeper, b::Metered, b::Stays, b::Weighed,
                  b::VisitHome, b::Halted, b::WroteAstray, b::Copied>(random);
    if (ends.contains(liars_user) || liar().channel == nullptr) start(liars_user);
  }
  expect_bystander_unharmed();
}

}  // namespace
}  // namespace vproc

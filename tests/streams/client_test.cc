// A job's standard streams and terminal.
#include <termios.h>

#include "scripts.h"
#include "streams/protocol.h"

namespace vproc::sim {
namespace {

const ClusterOptions three{.nodes = 3};

// Only the old client's node can tell which lines that has shown.
TEST(Client, ASuccessorGetsNoOutputUntilASuspectGatewayAnswersOrHasItsVerdict) {
  for (const bool dies : {false, true}) {
    ShellCluster farm({.nodes = 6});
    Cluster& cluster = farm.cluster();
    ASSERT_TRUE(cluster.await_ready());
    constexpr NodeId old_gateway{1}, new_gateway{2};
    const JobId job{1};
    const Incarnation predecessor = cluster.node(old_gateway)->roster().self();
    cluster.pause(old_gateway);
    ASSERT_TRUE(
        cluster.run_until([&] { return cluster.node(new_gateway)->roster().is_suspect(old_gateway); }, 3s));

    std::string frames;
    std::unique_ptr<Attachment> successor;
    cluster.on(new_gateway, [&](Node& node) {
      const auto collect = [&](const std::string& frame) { frames += frame; };
      successor = farm.streams(new_gateway).attach(job, collect, Attaching::again);
      successor->succeed(predecessor);
      const std::string write = encode(streams::ClientRequest{.operation = streams::Write{"a line"}});
      node.post().send(new_gateway, streams::ToClient{job, write});
    });
    const auto has_line = [&] { return frames.find("a line") != std::string::npos; };
    EXPECT_FALSE(cluster.run_until(has_line, 300ms));
    if (dies) {
      ASSERT_TRUE(cluster.run_until([&] { return cluster.is_dead(predecessor); }, 10s));
    } else {
      cluster.resume(old_gateway);
    }
    EXPECT_TRUE(cluster.run_until(has_line, 200ms));
  }
}

// The old client's node may hear of the new one from the store before the new one's does.
TEST(Client, ASuccessorRepeatsNoLineThoughItsPredecessorRetiredBeforeItWasServed) {
  using namespace streams;
  constexpr NodeId old_gateway{1}, writer{3};
  for (const NodeId new_gateway : {old_gateway, NodeId{2}}) {
    ShellCluster farm(three);
    Cluster& cluster = farm.cluster();
    ASSERT_TRUE(cluster.await_ready());
    const JobId job{1};
    std::unique_ptr<Attachment> attachment;
    ClientStreams client(farm.devices, [&](const std::string& frame) { attachment->receive(frame); });
    std::vector<std::string> frames;
    const auto attach = [&](NodeId gateway) {
      const auto collect = [&](const std::string& frame) { frames.push_back(frame); };
      attachment = farm.streams(gateway).attach(job, collect, Attaching::again);
    };
    // As a process does that has moved without its answer.
    const auto write = [&](NodeId gateway, Token token, Token name, const char* line) {
      cluster.on(writer, [&](Node& node) {
        const ClientRequest request{.token = token,
                                    .channel = Channel::output,
                                    .operation = Write{line},
                                    .repeats = RequestName{node.roster().self(), name}};
        node.post().send(gateway, ToClient{job, encode(request)});
      });
      cluster.run_for(100ms);
    };
    const auto deliver = [&](NodeId gateway, ClientStreams& to) {
      cluster.on(gateway, [&](Node&) {
        for (const std::string& frame : std::exchange(frames, {})) EXPECT_TRUE(to.receive(frame));
      });
      cluster.run_for(10ms);
    };

    cluster.on(old_gateway, [&](Node&) { attach(old_gateway); });
    write(old_gateway, 10, 1, "once\n");
    deliver(old_gateway, client);
    cluster.on(old_gateway, [&](Node&) { attachment->retire(new_gateway, 2s, [] {}); });
    cluster.run_for(100ms);

    ClientStreams successor(farm.devices, [&](const std::string& frame) { attachment->receive(frame); });
    cluster.on(new_gateway, [&](Node&) {
      attach(new_gateway);
      attachment->succeed(cluster.node(old_gateway)->roster().self());
    });
    write(new_gateway, 11, 1, "once\n");
    write(new_gateway, 12, 2, "next\n");
    deliver(new_gateway, successor);
    EXPECT_EQ(farm.devices.output, "once\nnext\n");
  }
}

TEST(Client, ASlowReaderHoldsUpTheWritersAndGetsEverything) {
  ShellCluster farm(three);
  farm.devices.room = 0;
  farm.start(tools + "widen 2048; numbered a 200 & numbered b 200; wait");
  farm.cluster().run_for(30s);
  EXPECT_FALSE(farm.status());
  for (int turn = 0; turn < 100; ++turn) {
    farm.devices.room = 10'000;
    farm.client().on_ready();
    farm.cluster().run_for(50ms);
  }
  expect_clean_end(farm);
  EXPECT_TRUE(
      by_writer(farm.devices.output) ==
      (std::map<std::string, std::string>{{"a", numbered("a", 200, 2048)}, {"b", numbered("b", 200, 2048)}}));
}

TEST(Client, AProcessThatIsBlockedOnAStalledClientCanBeMovedAndKilled) {
  ShellCluster farm(three);
  farm.devices.room = 0;
  farm.start(tools + "widen 2048; numbered a 999");
  farm.cluster().run_for(5s);
  farm.shuffle(100ms);
  farm.cluster().run_for(5s);
  EXPECT_GT(farm.moves(), 0);
  farm.signal(Scope::of(farm.job()), SIGTERM);
  farm.cluster().run_for(1s);
  EXPECT_EQ(farm.status(), Status::killed(SIGTERM));
}

TEST(Client, AClosedPipeBringsSigpipeAndAFullDiskIsReported) {
  for (const int error : {EPIPE, ENOSPC}) {
    ShellCluster farm(three);
    farm.devices.write_error = error;
    farm.start("while echo y 2>/dev/null; do :; done; exit 3");
    expect_clean_end(farm);
    EXPECT_EQ(farm.status(), error == EPIPE ? Status::killed(SIGPIPE) : Status::exited(3));
    EXPECT_EQ(farm.client().lost_output(), error == EPIPE ? 0 : error);
  }
}

TEST(Client, ADetachedJobWritesOnAndALaterClientSeesWhatFollows) {
  ShellCluster farm(three);
  farm.start("sleep 1; echo unseen || exit 1; read x && exit 2; sleep 5; echo seen");
  farm.disconnect(ClientPlace::State::detached);
  farm.cluster().run_for(3s);
  farm.reconnect(NodeId{3});
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "seen\n");
}

TEST(Client, WhenTheClientIsGoneAReadEndsAndAWriteFails) {
  ShellCluster farm(three);
  farm.devices.is_input_closed = false;
  farm.start("read x; echo lost || exit 7");
  farm.cluster().run_for(1s);
  farm.disconnect(ClientPlace::State::gone);
  expect_clean_end(farm);
  EXPECT_EQ(farm.status(), Status::exited(7));
}

TEST(Client, WritingAndEndingCostsTwoMessagesAndNoClose) {
  ShellCluster farm(three);
  std::map<std::string, int> sent;
  farm.cluster().observe([&](const Sent& message) {
    const bool ours =
        message.name.find("Client") != std::string::npos || message.name.find("Stream") != std::string::npos;
    if (ours && message.from.node != message.to) ++sent[std::string(message.name)];
  });
  farm.start("migrate 2; echo up </dev/null; exit 0");
  expect_clean_end(farm);
  EXPECT_EQ(sent, (std::map<std::string, int>{{"FromClient", 1}, {"ToClient", 1}}));
}

TEST(Client, DamagedFramesAreRefused) {
  ShellCluster farm(three);
  EXPECT_FALSE(farm.client().receive("\xff\xff\xff"));
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string frame(random.below(24), '\0');
    for (char& byte : frame) byte = static_cast<char>(random.below(12));
    farm.client().receive(frame);
  }
}

TEST(Client, AGroupIsNotHungUpForHavingTheNumberOfOneThatDiedInTheForeground) {
  ShellCluster farm({.nodes = 1, .node = {.kernel = {.serials = 8}}});
  farm.devices.on_terminal = true;
  farm.start(R"(
    old=$(set -m; vsh -i -c 'echo $$; kill -KILL $$'; :)
    until [ "$!" = $old ]; do
      wait
      setsid vsh -c 'trap "echo hung up" HUP; sleep 2; [ $$ != $0 ] || echo spared' $old &
    done
    echo $old; sleep 1)");
  ASSERT_TRUE(await_output(farm, "\n"));
  EXPECT_EQ(farm.client().foreground()->number, std::stoul(std::exchange(farm.devices.output, {})));
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "spared\n");
}

// An interactive shell, which takes charge of the terminal.
class Terminal : public testing::Test {
 protected:
  Terminal() {
    farm.devices.on_terminal = true;
    farm.devices.is_input_closed = false;
    farm.start([](Streams&, ShellHost& shell, Descriptors descriptors) {
      return shell.start(
          {.arguments = {"vsh", "-i"}, .directory = "/tmp", .descriptors = std::move(descriptors)});
    });
    farm.shuffle(20ms);
  }

  // Gives what is printed in the next two seconds.
  std::string type(const std::string& line) {
    farm.devices.input += line + "\n";
    farm.client().on_ready();
    farm.cluster().run_for(2s);
    return std::exchange(farm.devices.output, {}) + std::exchange(farm.devices.errors, {});
  }
  bool says(const std::string& line, std::string_view text) {
    return type(line).find(text) != std::string::npos;
  }

  ShellCluster farm{three};
};

TEST_F(Terminal, ABackgroundReadStopsItsGroupUntilItIsInTheForeground) {
  type("{ read x; echo got $x; } &");
  EXPECT_TRUE(says("jobs", "Stopped"));
  type("fg");
  EXPECT_NE(farm.client().foreground()->number, farm.job().number);
  EXPECT_TRUE(says("word", "got word"));
  EXPECT_EQ(farm.client().foreground()->number, farm.job().number);
}

TEST_F(Terminal, ABackgroundReadFailsIfItIgnoresTtin) {
  EXPECT_TRUE(says("{ trap '' TTIN; read x || echo refused; } &", "refused"));
}

TEST_F(Terminal, ABackgroundReadFailsIfItsGroupIsOrphaned) {
  EXPECT_TRUE(says("({ sleep 0.5; read x </dev/tty || echo refused; } &)", "refused"));
}

TEST_F(Terminal, ABackgroundWriteStopsOnlyWithTostop) {
  EXPECT_TRUE(says("echo $((40 + 1)) &", "41\n"));
  farm.devices.terminal.modes.local = TOSTOP;
  type("x=later; { echo \"$x on\"; } &");
  EXPECT_TRUE(says("jobs", "Stopped"));
  EXPECT_TRUE(says("fg", "later on\n"));
}

TEST_F(Terminal, TheForegroundGroupIsHungUpWhenTheLeaderEnds) {
  type("(trap 'echo hung up; exit' HUP; while :; do sleep 0.1; done)");
  farm.signal(Scope::of(leader_of(farm.job())), SIGKILL);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "hung up\n");
}

}  // namespace
}  // namespace vproc::sim

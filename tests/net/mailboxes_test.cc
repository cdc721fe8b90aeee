#include "net/mailboxes.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <set>

#include "station.h"

namespace vproc::net {
namespace {

constexpr Incarnation reader{NodeId{1}, 7};

class MailboxesTest : public testing::Test {
 protected:
  MailboxesTest() { inbox->serve(reader.since); }
  ~MailboxesTest() override { Mailboxes::remove(credentials); }

  std::unique_ptr<Mailboxes> open(boost::asio::io_context& loop, int node) {
    return Mailboxes::open(loop, static_cast<NodeId>(node), credentials).value();
  }
  std::multiset<std::string> collect() {
    std::multiset<std::string> packets;
    inbox->receive([&](std::string_view packet) { packets.emplace(packet); });
    return packets;
  }

  Credentials credentials{Credentials(Key{}).key(address_of(no_node))};
  boost::asio::io_context context;
  std::unique_ptr<Mailboxes> inbox = open(context, 1), outbox = open(context, 2);
};

TEST_F(MailboxesTest, RefusesWhatDoesNotFitAndLosesNothingThatItTook) {
  EXPECT_FALSE(outbox->send(reader, std::string(1 << 20, 'x')));
  for (int round = 0; round < 3; ++round) {
    std::multiset<std::string> sent;
    for (std::size_t i = 0;; ++i) {
      const std::string packet(i * 37 % 3000, static_cast<char>(i));
      if (!outbox->send(reader, packet)) break;
      sent.insert(packet);
    }
    EXPECT_GT(sent.size(), 200U);
    EXPECT_EQ(collect(), sent);
  }
}

TEST_F(MailboxesTest, IsBehindOnlyWhileManyPacketsWait) {
  outbox->send(reader, "one");
  collect();
  outbox->send(reader, "one");
  EXPECT_FALSE(outbox->is_behind(reader.node));
  for (int i = 0; i < 100; ++i) outbox->send(reader, "more");
  EXPECT_TRUE(outbox->is_behind(reader.node));
  collect();
  EXPECT_FALSE(outbox->is_behind(reader.node));
}

TEST_F(MailboxesTest, TakesNothingForAnotherIncarnationOrANodeThatIsElsewhere) {
  EXPECT_FALSE(outbox->send({reader.node, reader.since + 1}, "late"));
  EXPECT_FALSE(outbox->send({NodeId{3}, reader.since}, "far"));
  EXPECT_TRUE(collect().empty());
}

TEST_F(MailboxesTest, ASleepingReaderGetsEveryPacketOfManyWriters) {
  constexpr int writers = 4, each = 20'000;
  std::vector<pid_t> children;
  for (int writer = 0; writer < writers; ++writer) {
    if (children.emplace_back(::fork()) != 0) continue;
    boost::asio::io_context own;
    const auto mine = open(own, 10 + writer);
    for (int i = 0; i < each; ++i) {
      while (!mine->send(reader, fmt::format("{} {:{}}", writer, i, 1 + i % 700))) ::sched_yield();
      mine->flush();
    }
    ::_exit(0);
  }
  std::set<std::string> distinct;
  std::size_t count = 0;
  while (count < std::size_t{writers} * each) {
    ASSERT_TRUE(!inbox->doze() || context.run_one_for(60s) == 1) << "no bell after " << count << " packets";
    inbox->wake();
    inbox->receive([&](std::string_view packet) {
      ++count;
      distinct.emplace(packet);
    });
  }
  EXPECT_EQ(distinct.size(), count);
  for (const pid_t child : children) EXPECT_EQ(::waitpid(child, nullptr, 0), child);
}

TEST_F(MailboxesTest, ManySleepersAreAllWokenThoughThoseAskedToHelpNeverRun) {
  struct Sleeper {
    boost::asio::io_context loop;
    std::unique_ptr<Mailboxes> mailbox;
  };
  std::vector<Sleeper> sleepers(70);
  int node = 10;
  for (Sleeper& sleeper : sleepers) {
    sleeper.mailbox = open(sleeper.loop, ++node);
    sleeper.mailbox->serve(1);
    sleeper.mailbox->receive([](std::string_view) {});
    ASSERT_TRUE(sleeper.mailbox->doze());
    ASSERT_TRUE(outbox->send({static_cast<NodeId>(node), 1}, "wake up"));
  }
  outbox->flush();
  context.run_one_for(60s);
  for (Sleeper& sleeper : sleepers) EXPECT_EQ(sleeper.loop.poll_one(), 1U);
}

}  // namespace
}  // namespace vproc::net

#include "net/mailboxes.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <iterator>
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

TEST_F(MailboxesTest, AWriterDoesNotKeepFullMailboxesMapped) {
  const auto mapped_kib = [] {
    std::ifstream status("/proc/self/status");
    std::string word;
    while (status >> word && word != "RssShmem:") continue;
    return *std::istream_iterator<long>(status);
  };
  const long before = mapped_kib();
  const std::string packet(16000, 'x');
  std::vector<std::unique_ptr<Mailboxes>> readers;
  for (int node = 200; node <= 4000; node += 200) {
    readers.push_back(open(context, node));
    readers.back()->serve(1);
    while (outbox->send({static_cast<NodeId>(node), 1}, packet)) outbox->flush();
  }
  EXPECT_LT(mapped_kib() - before, 3000);  // Of 10,000 that were written.
  for (const auto& full : readers) {
    int whole = 0;
    full->receive([&](std::string_view received) { whole += received == packet ? 1 : 0; });
    EXPECT_EQ(whole, 32);
  }
}

TEST_F(MailboxesTest, AReaderThatHasNotAskedIsWokenBeforeItsMailboxFills) {
  for (int i = 0; i < 100; ++i) outbox->send(reader, "little");
  outbox->flush();
  EXPECT_EQ(context.poll(), 0U);
  for (int i = 0; i < 200; ++i) outbox->send(reader, "more");
  EXPECT_NE(context.poll(), 0U);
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

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "net/datagrams.h"
#include "net/tls.h"
#include "station.h"

namespace vproc::net {
namespace {

constexpr NodeId n1{1}, n2{2};

class SecurityTest : public testing::Test {
 protected:
  // "welcome", the reason for a refusal, or "closed".
  std::string greet(Channel channel, const Hello& hello) {
    std::string outcome;
    channel.queue(encode(hello));
    loop.run_until([&] {
      channel.flush();
      const bool open = channel.receive([&](std::string_view frame) {
        const auto reception = decode<Reception>(frame).value();
        outcome = reception.index() == 0 ? std::get<Refusal>(reception).reason : "welcome";
      });
      if (!open && outcome.empty()) outcome = "closed";
      return !outcome.empty();
    });
    return outcome;
  }
  Channel locally() { return Channel(connect_local(address_of(n1), Uid{::geteuid()})); }
  Channel with_key(const TicketClaims& claims, const Key& key) {
    return {connect_tcp(address), Tls::client(key_name_of(claims), key)};
  }

  Loop loop;
  Credentials credentials{Key{1}};
  Station node{loop, n1, credentials, true};
  Address address = *Address::parse(address_of(n1));
  Ticket ticket = credentials.issue({Uid{1234}, 100, {7, 8}}, 1);
  TicketClaims root{{root_uid}, ticket.claims.expires, 1, ticket.claims.secret};
};

TEST_F(SecurityTest, ALocalClientIsWhoTheKernelSaysWhateverItClaims) {
  ASSERT_EQ(greet(locally(), {.caller = ClientHello{ticket.claims}}), "welcome");
  EXPECT_EQ(node.clients.at(0).uid, Uid{::geteuid()});
}

TEST_F(SecurityTest, ATicketProvesItsUserAndGroups) {
  ASSERT_EQ(greet(with_key(ticket.claims, ticket.key), {.caller = ClientHello{ticket.claims}}), "welcome");
  EXPECT_EQ(encode(node.clients.at(0)), encode(ticket.claims.identity));
}

TEST_F(SecurityTest, ATicketProvesNoOtherUser) {
  EXPECT_EQ(greet(with_key(root, ticket.key), {.caller = ClientHello{root}}), "closed");
  EXPECT_EQ(greet(with_key(ticket.claims, ticket.key), {.caller = ClientHello{root}}),
            "the ticket is not for the user that it names");
  EXPECT_TRUE(node.clients.empty());
}

TEST_F(SecurityTest, AJobsTicketProvesOnlyWhatItNames) {
  const JobTicket given = credentials.issue_for_job(ticket.claims.identity, JobId{5}, 7);
  const auto call = [&] {
    return Channel(connect_tcp(address), Tls::client(key_name_of(given.claims), given.key));
  };
  JobClaims other = given.claims;
  other.job = JobId{6};
  const std::string refusal = "the ticket is not for the job that it names";
  EXPECT_EQ(greet(call(), {.caller = other}), refusal);
  EXPECT_EQ(greet(locally(), {.caller = given.claims}), refusal);
  EXPECT_EQ(greet(with_key(ticket.claims, ticket.key), {.caller = given.claims}), refusal);
  EXPECT_EQ(greet(call(), {.caller = ClientHello{ticket.claims}}),
            "the ticket is not for the user that it names");
  EXPECT_EQ(greet(call(), {.caller = given.claims}), "welcome");
}

TEST_F(SecurityTest, ATicketDoesNotMakeANode) {
  EXPECT_EQ(
      greet(with_key(ticket.claims, ticket.key), {.caller = NodeHello{n2, n1, credentials.fingerprint()}}),
      "the caller lacks this cluster's credentials");
}

TEST_F(SecurityTest, AnExpiredTicketIsRefused) {
  const TicketClaims old{ticket.claims.identity, 1, 1, ticket.claims.secret};
  EXPECT_TRUE(greet(with_key(old, credentials.key(key_name_of(old))), {.caller = ClientHello{old}})
                  .starts_with("the ticket has expired"));
}

TEST_F(SecurityTest, TcpWithoutTlsIsRefused) {
  EXPECT_EQ(greet(Channel(connect_tcp(address)), {.caller = ClientHello{}}), "closed");
}

TEST_F(SecurityTest, AnOlderClientIsWelcomeOnItsOwnMachine) {
  EXPECT_EQ(greet(locally(), {.version = oldest_client_greeting}), "welcome");
  EXPECT_LT(oldest_client_greeting, wire_version);
}

TEST_F(SecurityTest, AnotherVersionIsToldWhatToDo) {
  EXPECT_TRUE(greet(locally(), {.version = wire_version + 1}).ends_with("install the same vproc everywhere"));
}

TEST_F(SecurityTest, OnlyDatagramsSignedWithTheClustersKeyAreHeard) {
  std::vector<std::string> heard;
  int rejected = 0;
  const DatagramHooks hooks{[&](std::string_view payload) { heard.emplace_back(payload); },
                            [&](auto) { ++rejected; }};
  const auto socket_of = [](int number) {
    return bind_udp(*Address::parse(address_of(static_cast<NodeId>(number))));
  };
  const Datagrams ours(loop.poller, socket_of(1), credentials, hooks);
  Datagrams(loop.poller, socket_of(2), Credentials(Key{2}), hooks).send(address_of(n1), "forged");
  ::sendto(socket_of(2).get(), "x", 1, 0, address.data(), address.size());
  Datagrams(loop.poller, socket_of(2), credentials, hooks).send(address_of(n1), "genuine");
  ASSERT_TRUE(loop.run_until([&] { return rejected + heard.size() == 3; }));
  EXPECT_EQ(heard, std::vector<std::string>{"genuine"});
}

TEST(Credentials, AreNeverReplacedNorUsedWhileOthersCanReadThem) {
  const std::string path = fmt::format("{}credentials-{}", testing::TempDir(), ::getpid());
  ASSERT_TRUE(Credentials::create(path));
  const auto fingerprint = Credentials::load(path).value().fingerprint();
  EXPECT_FALSE(Credentials::create(path));
  EXPECT_EQ(Credentials::load(path).value().fingerprint(), fingerprint);
  ::chmod(path.c_str(), 0640);
  EXPECT_FALSE(Credentials::load(path));
  ::unlink(path.c_str());
}

}  // namespace
}  // namespace vproc::net

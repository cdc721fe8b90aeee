#include "net/poller.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <list>

#include "net/system.h"

namespace vproc::net {
namespace {

struct Socket final : Poller::Watcher {
  Socket(Poller& its_poller, std::uint32_t events) : poller(its_poller) {
    std::array<int, 2> ends{};
    ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    near = Fd(ends[0]);
    far = Fd(ends[1]);
    poller.watch(near.get(), events, *this);
    ::send(far.get(), "x", 1, 0);
  }
  ~Socket() { poller.forget(near.get()); }
  void on_ready(std::uint32_t) override { ++calls; }

  Poller& poller;
  Fd near, far;
  int calls = 0;
};

class PollerTest : public testing::Test {
 protected:
  std::size_t run_round() {
    const std::size_t handlers = loop.poll_one();
    poller.finish_round();
    return handlers;
  }

  boost::asio::io_context loop;
  Timers timers;
  Poller poller{loop, timers};
};

TEST_F(PollerTest, OneRoundServesEverySocketOnceAndUnreadInputIsReportedAgain) {
  std::list<Socket> sockets;
  for (int i = 0; i < 300; ++i) sockets.emplace_back(poller, EPOLLIN);
  for (int round = 1; round <= 3; ++round) {
    run_round();
    EXPECT_EQ(std::ranges::count(sockets, round, &Socket::calls), 300);
  }
}

TEST_F(PollerTest, APausedReaderSleepsUntilItsPeerHangsUp) {
  Socket socket(poller, EPOLLRDHUP);
  run_round();
  EXPECT_EQ(run_round(), 0U);
  EXPECT_EQ(socket.calls, 0);
  ::shutdown(socket.far.get(), SHUT_WR);
  timers.set_now(timers.next_deadline().value());
  timers.fire_due();
  loop.restart();
  run_round();
  EXPECT_EQ(socket.calls, 1);
}

TEST_F(PollerTest, NoEpollSetIsInsideAnother) {
  const Socket socket(poller, EPOLLIN);
  int sets = 0;
  for (std::error_code closed; const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    sets += read_symlink(entry, closed) == "anon_inode:[eventpoll]" ? 1 : 0;
  EXPECT_EQ(sets, 1);
}

}  // namespace
}  // namespace vproc::net

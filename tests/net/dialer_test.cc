#include "net/dialer.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "base/wire.h"
#include "net/socket.h"

namespace vproc::net {
namespace {

// One listener stands for every node.
TEST(Dialer, DoesNotCallEveryNodeOfAFarmThatIsNotReady) {
  const std::string name = fmt::format("vproc-dialer-test-{}", ::getpid());
  const Directory directory(std::filesystem::temp_directory_path() / name);
  const Fd listener = listen_local(name);
  ASSERT_TRUE(listener);
  for (int node = 1; node <= 1000; ++node) ASSERT_TRUE(directory.announce(NodeId(node), name));
  int calls = 0;
  std::jthread nodes([&](const std::stop_token& stop) {
    for (pollfd caller{listener.get(), POLLIN}; !stop.stop_requested(); ::poll(&caller, 1, 10)) {
      Fd socket(::accept(listener.get(), nullptr, nullptr));
      if (!socket) continue;
      ++calls;
      pollfd hello{socket.get(), POLLIN};
      ::poll(&hello, 1, -1);
      Channel channel(std::move(socket));
      channel.send(encode(Reception(Refusal{true, "it is out of touch"})));
      channel.flush();
    }
  });
  EXPECT_FALSE(Dialer(directory).connect({.timeout = 2s}));
  nodes = {};
  EXPECT_GT(calls, 1);
  EXPECT_LT(calls, 100);
  std::filesystem::remove_all(directory.folder());
}

}  // namespace
}  // namespace vproc::net

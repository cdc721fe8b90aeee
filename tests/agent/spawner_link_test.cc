#include "agent/spawner_link.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <array>

#include "agent/fixture.h"

namespace vproc::agent {
namespace {

using boost::asio::posix::stream_descriptor;

// Two descriptors are found ready at once. The first one's handler closes both, and starts the spawner.
TEST(SpawnerLink, AnEventOfADescriptorThatWasJustClosedIsNotTakenForTheSpawnersDeath) {
  boost::asio::io_context loop(1);
  std::array ready{stream_descriptor(loop, eventfd(1, EFD_CLOEXEC)),
                   stream_descriptor(loop, eventfd(1, EFD_CLOEXEC))};
  std::unique_ptr<SpawnerLink> link;
  bool has_ended = false;
  const auto close_and_start = [&](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    for (stream_descriptor& descriptor : ready) descriptor.close();
    link = SpawnerLink::start(loop, testing_agents::read_clock(CLOCK_BOOTTIME) + 1h, -1, -1, [&] {
             has_ended = true;
           }).value();
  };
  for (stream_descriptor& descriptor : ready) descriptor.async_wait(descriptor.wait_read, close_and_start);
  while (!link) loop.run_one();
  loop.poll();
  EXPECT_FALSE(has_ended);
}

}  // namespace
}  // namespace vproc::agent

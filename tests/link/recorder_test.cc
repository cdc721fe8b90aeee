#include "link/recorder.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vproc::test {
namespace {

std::vector<Recorder::Event> record(std::uint32_t count, Duration pace) {
  Timers timers;
  Recorder recorder(timers);
  for (std::uint32_t i = 1; i <= count; ++i) {
    timers.set_now(Instant{} + i * pace);
    recorder.note(Recorder::Kind::moment, "event", no_node, i);
  }
  return recorder.events();
}

TEST(Recorder, KeepsTheNewestEventsInOrder) {
  const auto events = record(5000, 1s);
  ASSERT_EQ(events.size(), 1024U);
  for (std::size_t i = 0; i < events.size(); ++i) EXPECT_EQ(events[i].value, 5000 - 1023 + i);
}

TEST(Recorder, GrowsOnABusyNodeButNotWithoutBound) {
  const auto events = record(100000, 100us);
  EXPECT_GE(events.back().microseconds - events.front().microseconds, 499'000U);
  EXPECT_TRUE(std::ranges::is_sorted(events, {}, [](const auto& event) { return event.value; }));
  EXPECT_EQ(record(100000, 1us).size(), 32768U);
}

TEST(Recorder, KeepsTheBeginningOfABurst) {
  Timers timers;
  Recorder recorder(timers);
  for (std::uint32_t i = 0; i < 1500; ++i) recorder.note(Recorder::Kind::moment, "quiet", no_node, 0);
  for (std::uint32_t i = 0; i < 1000; ++i) {
    timers.set_now(timers.now() + 1s);
    recorder.note(Recorder::Kind::moment, "quiet", no_node, 0);
  }
  constexpr std::uint32_t burst = 10000;
  for (std::uint32_t i = 1; i <= burst; ++i) recorder.note(Recorder::Kind::moment, "burst", no_node, i);
  EXPECT_EQ(std::ranges::count_if(recorder.events(), [](const auto& event) { return event.value != 0; }),
            burst);
}

}  // namespace
}  // namespace vproc::test

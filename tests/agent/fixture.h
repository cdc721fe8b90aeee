// A loop with real agents. This test program is its own spawner, as vpd is: see main_test.cc.
#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <filesystem>

#include "agent/agents.h"

namespace vproc::testing_agents {

// What the tests' agents obey, besides the messages about files.
struct StartTicker {  // Forks a process that appends to the file for ever.
  std::string path;
  bool leaves_group = false;
};
struct Started {
  pid_t agent = 0, spawner = 0, child = 0;
};
struct SendRaw {
  std::string bytes;
};
struct StopReading {};
struct WakeSelf {};  // Sets a timer that undoes every SIGSTOP.
struct MakeWill {    // Its executor writes its PID to PATH.begun, waits for PATH.go, and makes PATH.done.
  std::string path;
};
struct TryHelper {
  Duration lead{};
};
struct HelperSaw {
  int error = 0;
  std::uint32_t uid = 0;
  Duration clock{};
};

inline Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * 1s + now.tv_nsec * 1ns;
}

class AgentTest : public testing::Test {
 protected:
  explicit AgentTest(agent::UserLimits limits = {}) : agents(loop, at_once, limits) {
    EXPECT_NE(mkdtemp(folder.data()), nullptr);
    chmod(folder.c_str(), 0777);
    agents.renew_lease(read_clock(CLOCK_BOOTTIME) + 1h);
  }
  ~AgentTest() override { std::filesystem::remove_all(folder); }

  // False if it has not come true in 20 s.
  bool run_until(const std::function<bool()>& done) {
    const auto guard = boost::asio::make_work_guard(loop);
    const auto deadline = std::chrono::steady_clock::now() + 20s;
    loop.restart();
    while (!done() && std::chrono::steady_clock::now() < deadline) loop.run_one_for(10ms);
    return done();
  }

  template <class T, class Start>
  OrErrno<T> await(Start start) {
    const auto result = std::make_shared<std::optional<OrErrno<T>>>();
    start([result](OrErrno<T> value) { *result = std::move(value); });
    EXPECT_TRUE(run_until([&] { return result->has_value(); }));
    return result->value_or(tl::unexpected(ETIME));
  }

  static Job my_job(std::uint32_t number) {
    return {.id = {number, 1}, .uid = static_cast<Uid>(geteuid()), .gid = getegid()};
  }

  static inline const agent::Deliver at_once = [](const std::function<void()>& callback) { callback(); };
  std::string folder = std::filesystem::temp_directory_path() / "vproc-agent-XXXXXX";
  const Job me = my_job(1);
  const Job stranger{.id = {2, 1}, .uid = Uid{61001}, .gid = 61001, .groups = {61002}};
  boost::asio::io_context loop;
  agent::Agents agents;
};

}  // namespace vproc::testing_agents

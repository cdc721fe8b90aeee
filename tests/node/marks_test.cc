// A process that many have signalled, whose user has no memory left for the marks of more.
#include <gtest/gtest.h>

#include "sim/cluster/cluster.h"

namespace vproc::sim {
namespace {

class Sleeper final : public Pproc {
 public:
  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "sleeper"; }
  void bind(Vproc& /*self*/) override {}
  void save(Writer& /*out*/, NodeId /*to*/) override {}
  void run() override {}
};

TEST(Marks, AtTheLimitOfMemoryStopAndContinueAreSlowedButNotRefused) {
  Cluster cluster({.nodes = 3, .balancing = false});
  ASSERT_TRUE(cluster.await_ready());
  Vproc* target = nullptr;
  std::optional<Charge> hoard;
  cluster.on(NodeId{1}, [&](Node& node) {
    target = node.kernel().start_job({}, std::make_unique<Sleeper>()).value();
    hoard.emplace(&target->memory());
    hoard->set(std::size_t{1} << 40);
  });
  cluster.run_for(100ms);

  std::uint64_t callers = 0;
  int succeeded = 0;
  const auto send = [&](std::uint8_t signal, int times, Duration span) {
    succeeded = 0;
    cluster.on(NodeId{2}, [&, signal, times](Node& node) {
      for (int i = 0; i < times; ++i) {
        node.kernel().kill({++callers, 1}, {Scope::of(target->pid()), {.signal = signal}},
                           [&](Result<> result) { succeeded += result ? 1 : 0; });
      }
    });
    cluster.run_for(span);
    return succeeded;
  };
  ASSERT_LT(send(SIGURG, 100, 1s), 100);
  EXPECT_EQ(send(SIGSTOP, 1, 1s), 1);
  EXPECT_LT(send(SIGCONT, 1000, 200ms), 1000);
  cluster.run_for(5s);
  EXPECT_EQ(succeeded, 1000);
}

}  // namespace
}  // namespace vproc::sim

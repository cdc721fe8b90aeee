// What a launch sends between nodes.
#include <gtest/gtest.h>

#include "sim/shells/shell_cluster.h"

namespace vproc {
namespace {

std::size_t bytes_per_child(int children, std::string_view command) {
  sim::ShellCluster farm({.nodes = 8});
  std::size_t bytes = 0;
  farm.cluster().observe([&](const sim::Sent& sent) { bytes += sent.bytes.size(); });
  farm.start(fmt::format(R"(worker() {{ trap 'exit $((k % 100))' INT; }}
                            while [ $((k += 1)) -le {} ]; do {} & pids="$pids $!"; done; wait)",
                         children, command));
  EXPECT_TRUE(farm.finish());
  EXPECT_EQ(farm.status(), Status::exited(0));
  return bytes / children;
}

TEST(ShellLaunch, GrowingAListOfChildrenSendsNoMoreForEach) {
  EXPECT_LT(bytes_per_child(16'000, "worker"), 1.2 * bytes_per_child(1000, "worker"));
}

}  // namespace
}  // namespace vproc

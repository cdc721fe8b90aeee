#include <gtest/gtest.h>

#include "../client/services.h"

namespace vproc::test {
namespace {

// A record is kept only once the job that waits for it is listed, so it may go just before.
TEST(Prerequisites, AJobIsRefusedIfTheRecordForWhichItWaitsHasGone) {
  ServedCluster cluster(4);
  FrameClient user(cluster, NodeId{4});
  const client::CallId start = user.start(client::StartJob{.launch = shell_text("echo >/ran"),
                                                           .detached = true,
                                                           .output = "/log",
                                                           .after = {{.job = {5'000'001, 1}}}});
  const auto attached = user.await<client::JobEvent>(start, client::AnswerFrame::Kind::item);
  const client::CallId wait = user.start(client::WaitJob{std::get<client::Attached>(attached.value()).job});
  const JobRecord ended = user.await<JobRecord>(wait, client::AnswerFrame::Kind::reply).value();
  EXPECT_EQ(ended.exit_code(), 1);
  EXPECT_TRUE(ended.has_notice(
      "the job has not run, since the record of job 5000001, for which it waited, has expired"));
  EXPECT_EQ(cluster.disk.find("/ran"), nullptr);
}

}  // namespace
}  // namespace vproc::test

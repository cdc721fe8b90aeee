// A job that has done anything is listed, whenever its first node is lost.
#include <gtest/gtest.h>

#include "client/job_requests.h"
#include "services.h"

namespace vproc::test {
namespace {

using namespace client;  // NOLINT(google-build-using-namespace)
using Kind = AnswerFrame::Kind;

TEST(StartTest, AJobDoesNothingUntilItIsListed) {
  const NodeId origin{2};
  ServedCluster cluster(5);
  FrameClient client(cluster, origin);
  const auto residents = [&] { return cluster.layers<Services>(origin).kernel.resident_count(); };

  cluster.isolate(origin);
  const auto call = client.start(
      StartJob{.launch = {.arguments = {"vsh", "-c", "sleep 5 & sleep 5 & wait; exit 7"}, .directory = "/"},
               .place = PlacePolicy::here});
  cluster.run_for(1s);
  EXPECT_EQ(residents(), 1U);

  cluster.network().heal();
  EXPECT_TRUE(cluster.run_until([&] { return residents() == 3; }, 10s));
  EXPECT_EQ(client.await<Status>(call, Kind::reply).value_or(Status{}).shell_code(), 7);
}

}  // namespace
}  // namespace vproc::test

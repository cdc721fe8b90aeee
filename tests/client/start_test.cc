// A job that has done anything is listed, and has one seat for its client.
#include <gtest/gtest.h>

#include "client/job_requests.h"
#include "services.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

TEST(StartTest, AJobDoesNothingUntilItIsListed) {
  const NodeId origin{2};
  ServedCluster cluster(5);
  FrameClient client(cluster, origin);
  const auto residents = [&] { return cluster.layers<Services>(origin).kernel.resident_count(); };

  cluster.isolate(origin);
  const auto call = client.start(
      StartJob{.launch = shell_text("sleep 5 & sleep 5 & wait; exit 7"), .place = PlacePolicy::here});
  cluster.run_for(1s);
  EXPECT_EQ(residents(), 1U);

  cluster.network().heal();
  EXPECT_TRUE(cluster.run_until([&] { return residents() == 3; }, 10s));
  EXPECT_EQ(client.await<Status>(call, Kind::reply).value_or(Status{}).shell_code(), 7);
}

// As when a client gives up on a slow node, which then acts on the request after all.
TEST(StartTest, OfTwoSeatsThatAreTakenAtOnceOneIsGivenUp) {
  ServedCluster cluster(5);
  FrameClient starter(cluster, NodeId{1}), slow(cluster, NodeId{2}), next(cluster, NodeId{4});
  const auto started =
      starter.await<JobEvent>(starter.start(StartJob{.launch = shell_text("sleep 1000")}), Kind::item);
  cluster.run_for(1s);

  const AttachJob attach{ClientToken{7}, std::get<Attached>(*started).job};
  const CallId at_slow = slow.start(attach), at_next = next.start(attach);
  EXPECT_NE(slow.await<Failure>(at_slow, Kind::failure, 5s).has_value(),
            next.await<Failure>(at_next, Kind::failure, 5s).has_value());
}

}  // namespace
}  // namespace vproc::test

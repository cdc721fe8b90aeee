#include "daemon/crash_report.h"

#include <gtest/gtest.h>

#include "base/invariant.h"
#include "vproc/process/process_state.h"

namespace vproc {
namespace {

TEST(CrashReportDeathTest, AForbiddenChangeOfStateAbortsAndSaysWhatWhereAndAfterWhich) {
  Node node{{NodeId{7}, 3}, {}, {}};
  node.install({5, {{NodeId{7}, 3}}, {NodeId{7}}});
  node.turn(Instant{});
  node.post().recorder().count(Recorder::Kind::message, "CommitMove", NodeId{9}, 42);
  const auto run_a_departed_process = [&] {
    report_broken_invariants_to([&](const std::string& message) {
      for (const std::string& line : crash_report(message, &node)) fmt::print(stderr, "{}\n", line);
    });
    ProcessState state;
    for (const Stage next : {Stage::settled, Stage::frozen, Stage::departed, Stage::settled})
      state.become(next, Pid{1234});
  };
  EXPECT_EXIT(
      run_a_departed_process(), testing::KilledBySignal(SIGABRT),
      "process_state.cc:[0-9]+: invariant broken: process 1234 is departed, and cannot become settled.*"
      "node 7, admitted in view 3, was in view 5.*CommitMove \\(1\\), peer 9, job 42");
}

}  // namespace
}  // namespace vproc

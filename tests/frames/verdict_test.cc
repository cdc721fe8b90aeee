// The verdict on a run that has given 0.
#include "frames/verdict.h"

#include <gtest/gtest.h>

#include "streams/local_things.h"

namespace vproc::frames {
namespace {

using enum Verdict::Kind;
using local::Stamp;

const std::string missing(Stamp::missing);

Verdict::Kind on_output(std::string before, std::string now) {
  return verdict_on({.outputs = {{std::move(before), std::move(now)}}}).kind;
}

TEST(Verdict, WantsTheRunToHaveMadeEachOutput) {
  EXPECT_EQ(on_output(missing, "new"), done);
  EXPECT_EQ(on_output("old", "new"), done);
  EXPECT_EQ(on_output("old", "old"), failed);
  EXPECT_EQ(on_output("old", missing), failed);
  EXPECT_EQ(on_output("old", Stamp::unknown(EACCES)), failed);
  EXPECT_EQ(on_output(Stamp::unknown(ESTALE), "new"), failed);
}

TEST(Verdict, FailsARunInDoubtWhateverElseDeniesItAReceipt) {
  const Evidence piped{.outputs = {{missing, "new"}}, .is_pledged_receipt = false};
  EXPECT_EQ(verdict_on(piped).kind, done_without_receipt);
  for (const Doubt doubt : {Doubt::signal, Doubt::memory, Doubt::loss}) {
    Evidence run = piped;
    run.doubt = doubt;
    EXPECT_EQ(verdict_on(run).kind, failed);
  }
  for (const int error : {EIO, ENOSPC, EDQUOT}) {
    Evidence run = piped;
    run.flush_error = error;
    EXPECT_EQ(verdict_on(run).kind, failed);
  }
}

TEST(Verdict, CountsWhatACheckpointsRunHasWrittenOnlyIfThisOneHasWorkedToo) {
  const Evidence::Output earlier{.before = "same", .now = "same", .is_carried_over = true};
  EXPECT_EQ(verdict_on({.outputs = {earlier}}).kind, failed);
  EXPECT_EQ(verdict_on({.outputs = {earlier, {missing, "new"}}}).kind, done);
}

TEST(Verdict, CannotJudgeADeviceOrAnotherMachinesFile) {
  const std::string device = Stamp::unknown(local::has_no_stamp);
  EXPECT_EQ(verdict_on({.outputs = {{device, device}}, .flush_error = local::has_no_stamp}).kind,
            done_without_receipt);
  EXPECT_EQ(verdict_on({.outputs = {{missing, missing, /*is_local=*/true}}}).kind, done_without_receipt);
}

}  // namespace
}  // namespace vproc::frames

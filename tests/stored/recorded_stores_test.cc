// What earlier builds really stored is read whole. tests/cases/lib/stores says how it was recorded.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>

#include "balance/settings.h"
#include "daemon/job_plan.h"
#include "daemon/revocations.h"
#include "jobs/ledger/stored_record.h"
#include "membership/stored_charter.h"
#include "stored/earlier_layouts.h"
#include "stored/format.h"

namespace vproc {
namespace {

class RecordedStore : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    std::ifstream file(fmt::format("tests/cases/lib/stores/{}/store.txt", GetParam()));
    ASSERT_TRUE(file) << "run this at the top of the source tree";
    for (std::string key, text; file >> key && std::getline(file, text);) {
      key.erase(0, std::string_view("/vproc/").size());
      ASSERT_TRUE(absl::Base64Unescape(text, &values[key]));
      if (!ledger::job_with_key(key)) continue;
      const JobRecord job = ledger::decode_stored_record(values[key]).value_or(JobRecord{});
      ASSERT_EQ(ledger::key_of(job.id), key);
      EXPECT_EQ(ledger::decode_stored_record(ledger::encode_stored_record(job)), job);
      if (!job.successor) jobs[job.name] = job;
    }
  }

  std::map<std::string, std::string> values;
  std::map<std::string, JobRecord> jobs;  // The latest attempts, by name.
};

TEST_P(RecordedStore, HasItsJobs) {
  ASSERT_EQ(jobs.size(), 6U + jobs.count("queued") + jobs.count("shot"));
  EXPECT_EQ(jobs["failed"].command, "exit 7");
  EXPECT_EQ(jobs["failed"].status, Status::exited(7));
  EXPECT_GE(jobs["failed"].ended, jobs["failed"].started);
  EXPECT_FALSE(jobs["failed"].background || jobs["failed"].client.is_detached());
  EXPECT_EQ(jobs["killed"].status, Status::killed(SIGTERM));
  EXPECT_FALSE(jobs["unfinished"].status);
  EXPECT_EQ(jobs["orphans"].status, Status::exited(0));
  EXPECT_FALSE(jobs["orphans"].ended);

  const Progress& frames = jobs["frames"].progress.or_blank();
  EXPECT_EQ(std::tuple(frames.total.begun, frames.total.done, frames.total.failed), std::tuple(3U, 2U, 1U));
}

class RecordedStoreWithFailures : public RecordedStore {};  // Release 0.3.0 keeps them in its history.

TEST_P(RecordedStoreWithFailures, HasThem) {
  const Progress& frames = jobs["frames"].progress.or_blank();
  ASSERT_EQ(frames.failures.by_pid.size(), 1U);
  EXPECT_EQ(frames.failures.by_pid.begin()->second.status, Status::exited(3));
  EXPECT_EQ(frames.failures.by_pid.begin()->second.command, "sh -c exit 3");
}

TEST_P(RecordedStore, HasThePlanOfARetriedJob) {
  const JobRecord& job = jobs["retried"];
  EXPECT_EQ(std::tuple(job.retries, job.grace, job.output), std::tuple(2U, 5s, "/mnt/retried.log"));
  const JobPlan plan = decode_stored_plan(job.plan).value_or(JobPlan{});
  const client::StartJob& request = plan.request;
  ASSERT_EQ(request.command, job.command);
  EXPECT_EQ(request.launch.arguments.back(), job.command);
  EXPECT_EQ(std::ranges::count(request.launch.environment, "SHOT=sh010"), 1);
  EXPECT_EQ(std::tuple(request.launch.directory, request.launch.umask), std::tuple("/mnt", 022U));
  EXPECT_EQ(request.launch.limits.size(), 16U);
  EXPECT_EQ(request.needs, std::vector<std::string>{"render: -c 1"});
  EXPECT_EQ(std::tuple(request.detached, request.grace, request.output, request.label, request.retries,
                       request.attempt),
            std::tuple(true, 5s, job.output, "retried", 2U, 1U));
}

// Up to 9c80b441, a detached job had only the stamp and the path of a file on its stdin.
TEST_P(RecordedStore, APlanWithOnlyThePathOfItsInputLacksThatInput) {
  JobPlan plan = decode_stored_plan(jobs["retried"].plan).value_or(JobPlan{});
  EXPECT_FALSE(plan.request.launch.lacks_input);
  std::vector<std::string>& environment = plan.request.launch.environment;
  const std::vector<std::string> own = environment;
  environment.insert(environment.begin(), "VP_DETACHED_INPUT=6:1234:0 ./frames");
  const client::Launch read = decode_stored_plan(encode_stored_plan(plan)).value_or(JobPlan{}).request.launch;
  EXPECT_TRUE(read.lacks_input);
  EXPECT_EQ(read.environment, own);
}

class RecordedStoreWithOrphans : public RecordedStore {};  // Release 0.2.0 stored none.

TEST_P(RecordedStoreWithOrphans, HasThem) {
  const auto& [key, value] = *values.lower_bound("orphans/");
  using List = std::pair<Incarnation, std::set<JobId>>;
  const auto [node, listed] = stored::read<List>(stored::upgrade_orphans(value)).value_or(List{});
  EXPECT_EQ(key, fmt::format("orphans/{}.{}", number_of(node.node), node.since));
  EXPECT_EQ(listed, std::set{jobs["orphans"].id});
}

TEST_P(RecordedStore, HasItsMembersAndSettings) {
  const auto charter =
      membership::decode_stored_charter(values["view/record"]).value_or(membership::Charter{});
  ASSERT_TRUE(charter.is_well_formed());
  EXPECT_EQ(charter.lease, 3500ms);
  const View view = charter.view();
  EXPECT_EQ(std::to_string(view.number), values["view/number"]);
  EXPECT_EQ(view.coordinators.size(), 3U);
  ASSERT_EQ(view.members.size(), 3U);
  EXPECT_TRUE(view.members[2].address.ends_with(":21003"));
  EXPECT_EQ(view.settings.at("#licence"), "7");
  EXPECT_EQ(balance::Settings::in(view), (balance::Settings{.enabled = false, .moves_per_minute = 120}));
  EXPECT_NE(latest_revocation(view, Uid{65534}).asked_in, 0U);
  const auto again = membership::decode_stored_charter(encode_stored_charter(charter));
  EXPECT_EQ(encode(again), encode(std::optional(charter)));
}

class RecordedStoreWithShots : public RecordedStore {};  // From release 0.4.0 on.

TEST_P(RecordedStoreWithShots, HasAQueuedJobWithItsScriptAndInput) {
  const JobRecord& job = jobs["queued"];
  EXPECT_TRUE(job.has_not_begun() && job.allows_loss && job.may_overlap);
  EXPECT_EQ(job.after.or_blank(), (std::vector<Prerequisite>{{jobs["unfinished"].id, false}}));
  const client::StartJob request = plan_next_attempt(job).value_or(JobPlan{}).request;
  EXPECT_TRUE(request.allows_loss && request.may_overlap);
  EXPECT_EQ(request.launch.script, "#!/bin/sh\nread -r scene; echo \"$scene\"\n");
  EXPECT_EQ(request.launch.input, "sh020\n");
}

TEST_P(RecordedStoreWithShots, HasAResumedShotWithItsRedo) {
  const JobRecord& job = jobs["shot"];
  EXPECT_EQ(std::tuple(job.status, job.attempt), std::tuple(Status::exited(0), 2U));
  const JobPlan plan = decode_stored_plan(job.plan).value_or(JobPlan{});
  EXPECT_EQ(plan.redos, (std::vector<Redo>{{"beauty.", 2, 2}}));
  EXPECT_EQ(plan.receipts, job.receipts.or_blank().path);
  EXPECT_TRUE(plan.receipts.starts_with("/var/tmp/.vp-receipts-"));
}

INSTANTIATE_TEST_SUITE_P(Of, RecordedStore,
                         testing::Values("f0d7619", "2262ee74", "949b455b", "9c80b441", "0.4.0"));
INSTANTIATE_TEST_SUITE_P(Of, RecordedStoreWithFailures, testing::Values("f0d7619", "2262ee74"));
INSTANTIATE_TEST_SUITE_P(Of, RecordedStoreWithOrphans,
                         testing::Values("2262ee74", "949b455b", "9c80b441", "0.4.0"));
INSTANTIATE_TEST_SUITE_P(Of, RecordedStoreWithShots, testing::Values("0.4.0"));

}  // namespace
}  // namespace vproc

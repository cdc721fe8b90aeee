#include "jobs/ledger/lost_jobs.h"

#include "base/invariant.h"
#include "jobs/ledger/job_end.h"
#include "link/restores.h"

namespace vproc::ledger {
namespace {

// Nearly always the leader's own node reports the end by then, and no inquest is needed.
constexpr Duration inquest_delay = 100ms;
constexpr Duration leader_patience = 60s;

}  // namespace

LostJobs::LostJobs(Context& context, const RecordTable& record_table, Submitter& submitter, Flush& flush,
                   std::function<void(const JobRecord&)> examined)
    : context_(context),
      record_table_(record_table),
      submitter_(submitter),
      flush_(flush),
      examined_(std::move(examined)),
      unexamined_(context.timers, std::bind_front(&LostJobs::examine, this)),
      inquest_timer_(context.timers, [this] { open_inquest(); }) {}

void LostJobs::examine_all() { unexamined_.add_all(record_table_.current()); }

void LostJobs::examine_soon(JobId job) { unexamined_.add(job); }

void LostJobs::examine(JobId job) {
  const JobRecord* record = record_table_.find_unfinished(job);
  if (record == nullptr) return;
  // While the first process lives, the node on which it ends will report the rest.
  if (record->is_opened() && !record->status) {
    look_for_leader(job);
  } else {
    watch(*record);
  }
  examined_(*record);
}

void LostJobs::look_for_leader(JobId job) {
  if (!sought_.insert(job).second) return;
  const auto on_answer = [this, job, asked_in = context_.view()](const Result<Listing>& found) {
    sought_.erase(job);
    if (found && found->rows.empty()) {
      if (const JobRecord* record = record_table_.find_unfinished(job)) watch(*record);
      note(job, Finding::leaderless);
    } else if (!found || asked_in < context_.roster.last_loss()) {
      examine_soon(job);
    }
  };
  context_.kernel.list(Scope::of(leader_of(job)), leader_patience, /*partial=*/false,
                       lifetime_.guard(on_answer));
}

void LostJobs::watch(const JobRecord& record) {
  if (!watched_.insert(record.id).second) return;
  const auto emptied = lifetime_.guard([this, job = record.id] {
    watched_.erase(job);
    note(job, Finding::empty);
  });
  context_.kernel.await_job_end(record.id, /*leader_gone=*/record.is_opened(),
                                after_earlier_attempts(context_.kernel, record.overlapped, emptied));
}

void LostJobs::note(JobId job, Finding finding) {
  findings_[job] = std::max(findings_[job], finding);
  inquest_timer_.set_within(inquest_delay);
}

// Invariant: a job is put down to node failure only when no status for it exists anywhere. A leader may just
// have ended, with its status still on the way.
void LostJobs::open_inquest() {
  Findings inquest;
  for (const auto& [job, finding] : std::exchange(findings_, {})) {
    const JobRecord* record = record_table_.find_unfinished(job);
    if (record != nullptr && !record->status) {
      inquest[job] = finding;
    } else {
      conclude(job, finding);
    }
  }
  if (inquest.empty()) return;
  flush_.start(lifetime_.guard([this, inquest = std::move(inquest)] {
    for (const auto& [job, finding] : inquest) conclude(job, finding);
  }));
}

void LostJobs::conclude(JobId job, Finding finding) {
  const JobRecord* record = record_table_.find_unfinished(job);
  if (record == nullptr) return;
  if (!record->status) RARE("a job was put down to node failure");
  JobRecord verdict{.id = job, .status = record->status.value_or(Status::node_failure())};
  if (finding == Finding::empty) verdict.ended = context_.options.wall_clock();
  const bool may_have_ended = record->is_from_backup(restored_in(context_.roster.view()));
  if (verdict.ended && may_have_ended && context_.options.recall) return recall(*record, std::move(verdict));
  submitter_.submit(std::move(verdict));
}

void LostJobs::recall(const JobRecord& record, JobRecord verdict) {
  const auto recalled = [this, verdict = std::move(verdict)](std::optional<LedgerOptions::End> end) {
    JobRecord news = verdict;
    if (end) {
      news.recalled_code = end->exit_code;
      news.ended = end->time;
    }
    news.notices.add({.text = end ? "etcd was restored from a backup in which the job was unfinished: its "
                                    "status is the history's"
                                  : "etcd was restored from a backup in which the job was unfinished: it may "
                                    "have gone on since",
                      .forbids_success = !end});
    submitter_.submit(std::move(news));
  };
  context_.options.recall(record, lifetime_.guard(recalled));
}

}  // namespace vproc::ledger

#include "jobs/prerequisites.h"

#include <fmt/format.h>

#include "jobs/reruns.h"

namespace vproc {
namespace {

constexpr Duration between_looks = 1s, patience_with_ledger = 10s;

}  // namespace

std::optional<bool> Prerequisites::poll(Vproc& first) {
  const JobId job = first.job().id;
  if (first.pid() != leader_of(job)) return true;
  const auto [entry, is_new] = watches_.try_emplace(job);
  Watch& watch = entry->second;
  if (watch.verdict) return watches_.extract(entry).mapped().verdict;
  if (!is_new) return std::nullopt;
  watch.process = first.pid();
  watch.pause.emplace(timers_, [this, job] { step(job); });
  step(job);
  return std::nullopt;
}

void Prerequisites::step(JobId job) {
  Watch& watch = watches_.at(job);
  if (kernel_.find(watch.process) == nullptr) return void(watches_.erase(job));
  if (watch.verdict) return watch.pause->set(between_looks);  // It is stopped.
  if (watch.after.empty()) {
    ledger_.get(job, patience_with_ledger, std::bind_front(&Prerequisites::on_own_record, this, job));
  } else {
    ledger_.get(watch.after[watch.next].job, patience_with_ledger,
                std::bind_front(&Prerequisites::on_prerequisite, this, job));
  }
}

// Another node may have decided, just as the process left it.
void Prerequisites::on_own_record(JobId job, const Result<JobRecord>& record) {
  Watch& watch = watches_.at(job);
  if (!record) return watch.pause->set(between_looks);
  if (!record->has_not_begun()) return tell(job, record->readiness != Readiness::refused);
  watch.after = *record->after;
  step(job);
}

// An attempt that has ceased to meet a prerequisite has a successor. So if each is found met twice in a row,
// in the same attempt, all were met at once.
void Prerequisites::on_prerequisite(JobId job, const Result<JobRecord>& record) {
  Watch& watch = watches_.at(job);
  Prerequisite& prerequisite = watch.after[watch.next];
  if (!record && !is_retryable(record.error())) {
    JobRecord news{.id = job, .readiness = Readiness::refused};
    news.notices.add(
        {fmt::format("the job has not run, since the record of job {}, for which it waited, has expired",
                     prerequisite.job.number)});
    return decide(news);
  }
  if (record && record->successor) {
    prerequisite.job = *record->successor;
    watch.met = 0;
    return step(job);
  }
  if (!record || !is_met(prerequisite, *record)) {
    watch.met = 0;
    return watch.pause->set(between_looks);
  }
  if (++watch.met == 2 * watch.after.size() - 1) return decide({.id = job, .readiness = Readiness::begun});
  watch.next = (watch.next + 1) % watch.after.size();
  step(job);
}

bool Prerequisites::is_met(const Prerequisite& prerequisite, const JobRecord& latest) const {
  if (!latest.ended || latest.is_owed_rerun()) return false;
  if (latest.is_lost_with_retries() && may_client_return(latest, ledger_.options())) return false;
  return !prerequisite.must_succeed || latest.exit_code() == 0;
}

// A process that has been killed or stopped meanwhile has not begun.
void Prerequisites::decide(const JobRecord& news) {
  Watch& watch = watches_.at(news.id);
  const Vproc* first = kernel_.find(watch.process);
  if (first == nullptr || Kernel::has_died(*first) || Kernel::is_stopped(*first)) {
    watch.met = 0;
    return watch.pause->set(between_looks);
  }
  ledger_.amend(
      news, [this, job = news.id, may_begin = news.readiness == Readiness::begun] { tell(job, may_begin); });
}

void Prerequisites::tell(JobId job, bool may_begin) {
  Watch& watch = watches_.at(job);
  watch.verdict = may_begin;
  watch.pause->set(between_looks);
  if (Vproc* first = kernel_.find(watch.process)) first->wake();
}

std::string describe_prerequisites(const JobRecord& job) {
  std::vector<std::string> phrases;
  for (const auto& [other, must_succeed] : job.after.or_blank())
    phrases.push_back(fmt::format("job {} to {}", other.number, must_succeed ? "succeed" : "end"));
  return fmt::to_string(fmt::join(phrases, ", and "));
}

}  // namespace vproc

#include "jobs/reruns.h"

#include <fmt/core.h>

#include "base/invariant.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

constexpr Duration pause = 1s;

}  // namespace

Reruns::Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start)
    : roster_(roster), kernel_(kernel), ledger_(ledger), start_(std::move(start)), timer_(timers, [this] {
        start_all();
      }) {
  ledger.on_rerun_owed([this](const JobRecord& job) { end_what_is_left(job); });
  roster.on_change([this](const ViewChange&) {
    for (const auto& [job, owed] : std::exchange(owed_, {})) ledger_.cancel(owed.question);
    settled_.clear();
  });
}

void Reruns::end_what_is_left(const JobRecord& job) {
  if (owed_.contains(job.id) || settled_.contains(job.id)) return;
  Owed& owed = owed_[job.id];
  owed.plan = job.plan;
  owed.question = ledger_.await_end(job.id, [this, id = job.id](Result<JobRecord> ended) {
    if (!ended || !ended->is_owed_rerun()) {
      owed_.erase(id);
      return;
    }
    ended->plan = owed_.at(id).plan;
    owed_.at(id).ended = std::move(*ended);
    timer_.set_within(0s);
  });
  if (job.ended) return;
  const Kill kill{.target = Scope::of(job.id), .info = {.signal = SIGKILL, .uid = root_uid}};
  kernel_.kill(request_named(std::string_view("rerun"), job.id, roster_.view().number), kill,
               [](Result<>) {});
}

void Reruns::start_all() {
  for (auto entry = owed_.begin(); entry != owed_.end();) {
    const bool is_settled = entry->second.ended && start(*entry->second.ended);
    if (is_settled) settled_.insert(entry->first);
    entry = is_settled ? owed_.erase(entry) : std::next(entry);
  }
}

// Both records change in one turn, and so reach each coordinator together.
bool Reruns::start(const JobRecord& ended) {
  const auto successor = start_(ended);
  if (!successor && successor.error().error != Error::refused) {
    timer_.set_within(pause);
    return false;
  }
  JobRecord news = ended;
  news.plan.clear();
  if (successor) {
    RARE("a job is run again");
    news.successor = *successor;
    news.notices.add({.text = fmt::format("the job was run again as job {}", successor->number),
                      .forbids_success = false});
  } else {
    news.retries = 0;
    news.notices.add({"the job cannot be run again: " + successor.error().reason});
  }
  ledger_.amend(news);
  return true;
}

}  // namespace vproc

#include "jobs/reruns.h"

#include <fmt/core.h>

#include "base/invariant.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

constexpr Duration pause = 1s;
constexpr Duration callers_patience = 1s, own_patience = 10min;

}  // namespace

Reruns::Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start)
    : roster_(roster), kernel_(kernel), ledger_(ledger), start_(std::move(start)), timer_(timers, [this] {
        start_all();
      }) {
  ledger.on_rerun_owed([this](const JobRecord& job) { end_what_is_left(job); });
  roster.on_change([this](const ViewChange&) {
    if (std::exchange(term_, roster_.view().seated_in) == roster_.view().seated_in) return;
    for (const auto& [job, owed] : std::exchange(owed_, {})) ledger_.cancel(owed.question);
  });
}

bool Reruns::is_affected_by(int signal) {
  return signal == SIGKILL || signal == SIGTERM || signal == SIGINT || signal == SIGHUP ||
         signal == SIGQUIT || signal == SIGSTOP || signal == SIGCONT;
}

void Reruns::note_signal(RequestId id, JobId job, const SignalInfo& info, std::function<void(bool)> done) {
  if (job.birth == never_born) job.birth = 0;  // It has no process, but may be listed.
  impose({id, job, info, std::move(done)}, callers_patience);
}

// Invariant: a successor is submitted only by a first coordinator whose table allows it. So once the ban is
// stored, reading the record again shows any successor that there will be.
void Reruns::impose(const Ban& ban, Duration patience) {
  ledger_.get(ban.job, patience, [this, ban = ban, patience](Result<JobRecord> record) mutable {
    if (!record && is_retryable(record.error()) && patience != own_patience) {
      std::exchange(ban.done, [](bool) {})(ban.has_met_rerun);
      return impose(ban, own_patience);
    }
    if (!record || !may_control(ban.info.uid, record->uid)) return ban.done(ban.has_met_rerun);
    if (record->successor) return pass_on(ban, *record->successor);
    if (record->retries == 0 || (record->ended && !record->is_owed_rerun()))
      return ban.done(ban.has_met_rerun);
    ban.has_met_rerun |= record->is_owed_rerun();
    const int signal = ban.info.signal;
    if (signal != SIGSTOP && signal != SIGCONT) {
      record->retries = 0;
    } else if (record->background && record->is_stopped() != (signal == SIGSTOP) && !ban.is_on_record) {
      ++record->stops;
    } else {
      return ban.done(ban.has_met_rerun);
    }
    ban.is_on_record = true;
    ledger_.amend(*record, [this, ban] { impose(ban, own_patience); });
  });
}

void Reruns::pass_on(Ban ban, JobId successor) {
  RARE("a signal follows a job that was run again");
  ban.job = successor;
  const Kill kill{.target = Scope::of(successor), .info = ban.info};
  kernel_.kill(request_named(ban.id, successor), kill, [this, ban](Result<> result) mutable {
    ban.has_met_rerun |= result.has_value();
    impose(ban, own_patience);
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
    entry = is_settled ? owed_.erase(entry) : std::next(entry);
  }
}

// Both records change in one turn, and so reach each coordinator together.
bool Reruns::start(const JobRecord& ended) {
  if (!ledger_.is_due_to_rerun(ended.id)) return true;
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
  settled_.insert(ended.id);
  ledger_.amend(news, [this, job = ended.id] { settled_.erase(job); });
  return true;
}

}  // namespace vproc

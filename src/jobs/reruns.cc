#include "jobs/reruns.h"

#include <fmt/core.h>

#include "base/invariant.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

constexpr Duration pause = 1s;
constexpr Duration callers_patience = 1s, own_patience = 10min, resumers_patience = 10s;
constexpr std::string_view cannot_run_again = "the job cannot be run again: ";

void call_off_rerun(JobRecord& job) {
  job.retries = 0;
  if (job.is_being_resumed()) ++job.resumes;
}

std::optional<std::string> objection_to_resuming(const JobRecord& job) {
  const auto number = job.id.number;
  if (!job.is_resumable()) return "only a job that was started with --detach and --retry can be resumed";
  if (job.is_owed_rerun() && job.is_stopped())
    return fmt::format("job {0} is stopped: 'vp kill -s CONT --job {0}' lets it run again", number);
  if (job.is_owed_rerun()) return fmt::format("job {} is about to be run again by itself", number);
  if (!job.ended) return fmt::format("job {} has not ended", number);
  return std::nullopt;
}

}  // namespace

Reruns::Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start)
    : roster_(roster), kernel_(kernel), ledger_(ledger), start_(std::move(start)), timer_(timers, [this] {
        review_all();
      }) {
  ledger.on_rerun_owed([this](const JobRecord& job) { see_to_end(job); });
  kernel.hooks().attempt_orphaned = std::bind_front(&Reruns::end_unless_script_is_lost, this);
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
    // A client runs its job again at once, unless that is stopped.
    const bool is_pending =
        record->is_owed_rerun() || (record->is_lost_with_retries() && record->is_stopped());
    if (!is_pending && (record->retries == 0 || record->ended)) return ban.done(ban.has_met_rerun);
    ban.has_met_rerun |= is_pending;
    const int signal = ban.info.signal;
    if (signal != SIGSTOP && signal != SIGCONT) {
      call_off_rerun(*record);
    } else if (record->is_stopped() != (signal == SIGSTOP) && !ban.is_on_record) {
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

void Reruns::resume(JobId job, Uid caller, Resumed done) {
  ledger_.get(job, resumers_patience, [=, this](Result<JobRecord> record) {
    if (!record) return done(tl::unexpected(Refusal{record.error()}));
    if (!may_control(caller, record->uid)) return done(tl::unexpected(Refusal{Error::not_permitted}));
    const bool was_asked = record->resumes % 2 == 1;
    if (record->successor && !was_asked && record->background)
      return resume(*record->successor, caller, done);
    if (was_asked) return await_successor(record->id, record->resumes, done);
    if (const auto objection = objection_to_resuming(*record))
      return done(tl::unexpected(Refusal{Error::refused, *objection}));
    ++record->resumes;
    if (record->is_stopped()) ++record->stops;  // It was stopped, and then killed.
    ledger_.amend(*record, [=, this, id = record->id, resumes = record->resumes] {
      await_successor(id, resumes, done);
    });
  });
}

void Reruns::await_successor(JobId job, std::uint32_t resumes, Resumed done) {
  ledger_.await_rerun(job, [=, this](const Result<JobRecord>& record) {
    if (!record) return done(tl::unexpected(Refusal{record.error()}));
    if (record->successor) return done(*record->successor);
    if (record->resumes <= resumes) return await_successor(job, resumes, done);
    std::string reason = "it was killed before it could be run again";
    for (const Notice& notice : record->notices.all()) {
      if (notice.text.starts_with(cannot_run_again)) reason = notice.text;
    }
    done(tl::unexpected(Refusal{Error::refused, reason}));
  });
}

// A script that lives has been told that its need was killed, and may start the command again.
void Reruns::end_unless_script_is_lost(const Vproc& attempt) {
  const Kill probe{.target = Scope::of(leader_of(attempt.job().id)), .info = {.uid = root_uid}};
  kernel_.kill(request_named(std::string_view("script"), attempt.pid()), probe,
               [this, pid = attempt.pid()](Result<> is_alive) {
                 if (!is_alive) {
                   RARE("an attempt outlives its script");
                   return;
                 }
                 const Kill kill{.target = Scope::of(pid), .info = {.signal = SIGKILL, .uid = root_uid}};
                 kernel_.kill(request_named(std::string_view("attempt"), pid), kill, [](Result<>) {});
               });
}

void Reruns::see_to_end(const JobRecord& job) {
  if (owed_.contains(job.id) || settled_.contains(job.id)) return;
  owed_[job.id].question = ledger_.await_end(job.id, [this, id = job.id](const Result<JobRecord>&) {
    owed_.at(id).has_ended = true;
    timer_.set_within(0s);
  });
  if (!job.ended) sweep(job.id);
}

// It is repeated, since what a need leaves behind is no longer part of it.
void Reruns::sweep(JobId job) {
  timer_.set_within(pause);
  if (std::exchange(owed_.at(job).is_being_swept, true)) return;
  const Kill kill{.target = Scope::of(job),
                  .info = {.signal = SIGKILL, .uid = root_uid, .spares_running_needs = true}};
  const RequestId id{request_named(std::string_view("rerun"), job, roster_.self(), term_).caller, ++sweeps_};
  kernel_.kill(id, kill, [this, job, term = term_](Result<>) {
    if (term == term_ && owed_.contains(job)) owed_.at(job).is_being_swept = false;
  });
}

void Reruns::review_all() {
  for (auto entry = owed_.begin(); entry != owed_.end();) {
    if (!entry->second.has_ended) sweep(entry->first);
    const bool is_settled = entry->second.has_ended && start(entry->first);
    entry = is_settled ? owed_.erase(entry) : std::next(entry);
  }
}

// Both records change in one turn, and so reach each coordinator together.
bool Reruns::start(JobId job) {
  std::optional<JobRecord> news = ledger_.due_to_rerun(job);
  if (!news) return true;
  const auto successor = news->ended ? start_(*news) : tl::unexpected(Refusal{Error::unavailable});
  if (!successor && successor.error().error != Error::refused) {
    timer_.set_within(pause);
    return false;
  }
  news->drop_secrets();
  if (successor) {
    RARE("a job is run again");
    news->note_successor(*successor);
  } else {
    // The status of a job that was to be resumed has been told already.
    news->notices.add({.text = std::string(cannot_run_again) + successor.error().reason,
                       .forbids_success = !news->is_being_resumed()});
    call_off_rerun(*news);
  }
  settled_.insert(job);
  ledger_.amend(*news, [this, job, term = term_] {
    settled_.erase(job);
    // After a refusal, it may have been resumed once more meanwhile.
    if (const std::optional<JobRecord> due = ledger_.due_to_rerun(job); due && term == term_)
      see_to_end(*due);
  });
  return true;
}

}  // namespace vproc

#include "jobs/reruns.h"

#include <fmt/core.h>

#include <climits>

#include "base/invariant.h"
#include "frames/survivors.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

constexpr Duration pause = 1s;
constexpr Duration gap_between_starts = 2ms;
constexpr Duration resumers_patience = 10s;
constexpr std::size_t longest_redone_name = 220;

std::optional<std::string> objection_to_resuming(const JobRecord& job) {
  const auto number = job.id.number;
  if (!job.background) return "only a job that was started with --detach can be resumed";
  if (!job.is_resumable())
    return "its request was not kept, since its environment was too long or an earlier release began it";
  if (job.is_owed_rerun() && job.is_stopped())
    return fmt::format("job {0} is stopped: 'vp kill -s CONT --job {0}' lets it run again", number);
  if (job.is_owed_rerun()) return fmt::format("job {} is about to be run again by itself", number);
  if (job.state() != JobState::finished) return fmt::format("job {} has not ended", number);
  return std::nullopt;
}

}  // namespace

Reruns::Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start)
    : roster_(roster),
      timers_(timers),
      kernel_(kernel),
      ledger_(ledger),
      start_(std::move(start)),
      stops_(timers, kernel, ledger) {
  ledger.on_rerun_owed([this](const JobRecord& job) { see_to_end(job); });
  kernel.hooks().attempt_orphaned = std::bind_front(&Reruns::end_unless_script_is_lost, this);
  kernel.hooks().models_programs_seen = [this](JobId job, const ModelsPrograms& programs) {
    ledger_.amend({.id = job, .programs = programs});
  };
  roster.on_change([this](const ViewChange&) {
    if (std::exchange(term_, roster_.view().seated_in) == roster_.view().seated_in) return;
    for (const auto& [job, owed] : std::exchange(owed_, {})) ledger_.cancel(owed.question);
  });
}

void Reruns::find_latest(JobId job, Duration patience, const Ledger::Answer& done) {
  ledger_.get(job, patience, [=, this](Result<JobRecord> record) {
    if (record && record->successor) return find_latest(*record->successor, patience, done);
    done(std::move(record));
  });
}

void Reruns::resume(JobId job, const Resumer& caller, Resumed done) {
  const auto is_malformed = [](const Redo& redo) {
    return redo.name.size() > longest_redone_name || redo.output.size() > PATH_MAX || redo.step < 1;
  };
  std::size_t outputs_bytes = 0;
  for (const Redo& redo : caller.redos) outputs_bytes += redo.output.size();
  if (caller.redos.size() > most_redos || outputs_bytes > most_redos * longest_redone_name ||
      std::ranges::any_of(caller.redos, is_malformed))
    return done(tl::unexpected(
        Refusal{Error::refused, fmt::format("--redo may name {} ranges of frames", most_redos)}));
  ledger_.get(job, resumers_patience, [=, this](Result<JobRecord> record) {
    if (!record) return done(tl::unexpected(Refusal{record.error()}));
    if (!caller.is_operator && !may_control(caller.uid, record->uid))
      return done(tl::unexpected(Refusal{Error::not_permitted}));
    if (caller.ban && caller.uid == record->uid) return done(tl::unexpected(*caller.ban));
    const bool was_asked = record->resumes % 2 == 1;
    if (record->successor && !was_asked && record->background)
      return resume(*record->successor, caller, done);
    if (was_asked) return await_successor(record->id, record->resumes, caller.redos, done);
    if (const auto objection = objection_to_resuming(*record))
      return done(tl::unexpected(Refusal{Error::refused, *objection}));
    ++record->resumes;
    record->redos = caller.redos;
    record->resumers_groups = caller.uid == record->uid ? std::optional(caller.groups) : std::nullopt;
    record->resumer = caller.uid;
    record->resumers_stamp = caller.ticket_stamp;
    record->asked_in = roster_.view().number;
    if (record->is_stopped()) ++record->stops;  // It was stopped, and then killed.
    ledger_.amend(*record, [=, this, id = record->id, resumes = record->resumes] {
      await_successor(id, resumes, caller.redos, done);
    });
  });
}

void Reruns::await_successor(JobId job, std::uint32_t resumes, const std::vector<Redo>& redos, Resumed done) {
  ledger_.await_rerun(job, [=, this](const Result<JobRecord>& record) {
    if (!record) return done(tl::unexpected(Refusal{record.error()}));
    if (record->successor && !redos.empty() && record->redos != redos)
      return done(
          tl::unexpected(Refusal{Error::refused, "another has just resumed it, without that --redo"}));
    if (const std::optional<JobId> next = record->successor)
      return await_script(*next, [done, next] { done(*next); });
    if (record->resumes <= resumes) return await_successor(job, resumes, redos, done);
    std::string reason = "it was killed before it could be run again";
    for (const Notice& notice : record->notices.all()) {
      if (notice.text.starts_with(cannot_run_again)) reason = notice.text;
    }
    done(tl::unexpected(Refusal{Error::refused, reason}));
  });
}

// Once its user has the answer, the file may be edited. An attempt that is lost leaves the copy to the next.
void Reruns::await_script(JobId attempt, std::function<void()> done) {
  ledger_.await_script_copy(attempt, [this, done = std::move(done)](const Result<JobRecord>& record) {
    if (record && record->lacks_script_copy() && record->successor)
      return await_script(*record->successor, done);
    done();
  });
}

// A wait for a round trip is not worth a write.
void Reruns::note_bar(const JobRecord& ended, const std::string& reason) {
  std::optional<Instant>& first = owed_.at(ended.id).first_barred;
  first = first.value_or(timers_.now());
  const room::Revised<std::string>& noted = ended.barred_by.or_blank();
  if (timers_.now() - *first >= pause && !reason.empty() && reason != noted.value)
    ledger_.amend({.id = ended.id, .barred_by = room::Revised<std::string>{noted.revision + 1, reason}});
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
  owed_[job.id].user = job.uid;
  owed_[job.id].question = ledger_.await_end(job.id, [this, id = job.id](const Result<JobRecord>&) {
    owed_.at(id).has_ended = true;
    start_timer_.set_within(gap_between_starts);
  });
  if (!job.ended) sweep(job.id);
}

// It is repeated, since what a need leaves behind is no longer part of it.
void Reruns::sweep(JobId job) {
  sweep_timer_.set_within(pause);
  Owed& owed = owed_.at(job);
  if (std::exchange(owed.is_being_swept, true)) return;
  const auto swept = [this, job, term = term_](bool may_overlap = false) {
    if (term != term_ || !owed_.contains(job)) return;
    owed_.at(job).is_being_swept = false;
    if (!may_overlap) return;
    owed_.at(job).overlap = Owed::Overlap::possible;
    start_timer_.set_within(gap_between_starts);
  };
  const JobRecord* record = ledger_.find_as_first(job);
  if (record != nullptr && record->may_overlap && record->is_due_to_rerun() &&
      owed.overlap == Owed::Overlap::not_yet)
    return sweep_for_overlap(*record, swept);
  spare_only_needs(job, swept);
}

void Reruns::spare_only_needs(JobId job, std::function<void()> done) {
  const Kill kill{.target = Scope::of(job),
                  .info = {.signal = SIGKILL, .uid = root_uid, .spares_running_needs = true}};
  const RequestId id{request_named(std::string_view("rerun"), job, roster_.self(), term_).caller, ++sweeps_};
  kernel_.kill(id, kill, [done = std::move(done)](Result<>) { done(); });
}

void Reruns::sweep_for_overlap(const JobRecord& lost, std::function<void(bool)> done) {
  const auto listed = [done = std::move(done), awaits_earlier = !lost.overlapped.empty()](
                          const std::optional<frames::Remains>& left) {
    done(left && !left->has_unknown_effect && (left->processes != 0 || awaits_earlier));
  };
  spare_only_needs(lost.id, [this, job = lost.id, listed] { frames::list_remains(kernel_, {job}, listed); });
}

std::vector<JobId> Reruns::unfinished_attempts(const JobRecord& last) const {
  if (last.ended) return {};
  std::vector<JobId> attempts = last.overlapped;
  std::erase_if(attempts, [this](JobId attempt) {
    const JobRecord* record = ledger_.find_as_first(attempt);
    return record != nullptr && record->ended;
  });
  attempts.push_back(last.id);
  return attempts;
}

void Reruns::sweep_all() {
  for (const auto& [job, owed] : owed_) {
    if (!owed.has_ended) sweep(job);
  }
}

// A plan may take as long to unpack as the longest request does. So a turn starts one job, and users take
// turns.
void Reruns::start_next() {
  const Instant now = timers_.now();
  const auto rank = [&](const auto& entry) {
    const Owed& owed = entry.second;
    return std::tuple(!owed.may_start(), std::max(owed.start_at, now), owed.user <= last_user_, owed.user,
                      owed.start_at);
  };
  const auto next = std::ranges::min_element(owed_, {}, rank);
  if (next == owed_.end() || !next->second.may_start()) return;
  Owed& owed = next->second;
  start_timer_.set(std::max(owed.start_at - now, gap_between_starts));
  if (owed.start_at > now) return;
  last_user_ = owed.user;
  owed.delay = std::clamp(2 * owed.delay, gap_between_starts, pause);
  owed.start_at = now + owed.delay;
  if (!start(next->first)) return;
  // What is left of it must still be swept.
  if (owed.overlap == Owed::Overlap::possible) owed.overlap = Owed::Overlap::not_yet;
  if (owed.has_ended) owed_.erase(next);
}

// Both records change in one turn, and so reach each coordinator together.
bool Reruns::start(JobId job) {
  if (settled_.contains(job)) return false;
  std::optional<JobRecord> news = ledger_.due_to_rerun(job);
  if (!news) return true;
  const bool overlaps = !news->ended && owed_.at(job).overlap == Owed::Overlap::possible;
  const auto successor =
      news->ended || overlaps ? start_(*news) : tl::unexpected(Refusal{Error::unavailable});
  if (!successor && successor.error().error != Error::refused) {
    note_bar(*news, successor.error().reason);
    return false;
  }
  // The reason may have passed by the time that its needs have ended.
  if (!successor && overlaps) {
    owed_.at(job).overlap = Owed::Overlap::refused;
    return false;
  }
  if (overlaps) RARE("an attempt begins beside the last one's needs");
  if (!successor) {
    std::optional<Instant>& first = owed_.at(job).first_refused;
    first = first.value_or(timers_.now());
    if (timers_.now() - *first < successor.error().patience) return false;
  }
  news->drop_secrets();
  if (successor) {
    RARE("a job is run again");
    news->note_successor(*successor);
  } else {
    // The status of a job that was to be resumed has been told already.
    news->notices.add({.text = std::string(cannot_run_again) + successor.error().reason,
                       .forbids_success = !news->is_being_resumed()});
    news->call_off_rerun();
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

#include "jobs/job_kills.h"

#include "base/invariant.h"
#include "jobs/request_ids.h"
#include "vproc/process/marks.h"

namespace vproc {
namespace {

constexpr Duration short_patience = 1s, long_patience = 10s, endless_patience = 10min;
constexpr Duration patience_with_store = 30s;

bool is_job_control(int signal) { return signal == SIGSTOP || signal == SIGCONT; }

// Only the ledger knows whether another attempt runs beside the one that was named, and such a signal is not
// sent on once its caller has been answered.
bool is_for_every_attempt(Scope target, int signal) {
  return target.kind == Scope::Kind::job && signal != 0 && !JobKills::ends_job(signal) &&
         !is_job_control(signal);
}

// Only such a call may be repeated long afterwards.
bool is_named(RequestId id, int signal) { return id.sequence == Marks::named_call && signal != 0; }

JobId listed_as(Scope target) {
  JobId job = job_led_by(target.id);
  if (job.birth == never_born) job.birth = 0;  // It has no process, but may be listed.
  return job;
}

}  // namespace

bool JobKills::ends_job(int signal) {
  return signal == SIGKILL || signal == SIGTERM || signal == SIGINT || signal == SIGHUP || signal == SIGQUIT;
}

void JobKills::Call::note(Result<> outcome) {
  if (outcome || (!result && result.error() == Error::no_such_process)) result = outcome;
}

// That a group or a session has no member is true whatever the ledger says. Of a job it is not.
void JobKills::Call::answer_if_known() {
  const bool may_be_elsewhere =
      !result && result.error() == Error::no_such_process && kill.target.kind == Scope::Kind::job;
  const int signal = kill.info.signal;
  const bool needs_ledger = may_be_elsewhere || is_for_every_attempt(kill.target, signal);
  if (done && is_delivered && earlier_attempts == 0 && (is_followed || (is_late && !needs_ledger)))
    std::exchange(done, nullptr)(result);
}

void JobKills::finish(const CallPtr& call) {
  call->is_followed = true;
  call->answer_if_known();
}

// A kill may wait for the verdict that brings on the next attempt, so that is called off meanwhile.
void JobKills::kill(RequestId id, const Kill& kill, Done done) {
  const auto send = [this, info = kill.info](RequestId next, JobId attempt, Done sent) {
    kernel_.kill(next, {Scope::of(attempt), info}, std::move(sent));
  };
  const auto call = std::make_shared<Call>(id, kill, std::move(done), send);
  const int signal = kill.info.signal;
  kernel_.kill(id, kill, [this, call, signal](Result<> delivery) {
    call->note(delivery);
    call->is_delivered = true;
    const bool has_missed = !delivery && delivery.error() == Error::no_such_process;
    const bool may_be_elsewhere = signal == 0 && has_missed && call->kill.target.kind == Scope::Kind::job;
    if (is_job_control(signal) || is_for_every_attempt(call->kill.target, signal) || may_be_elsewhere)
      return follow(call, listed_as(call->kill.target));
    call->is_followed |= !ends_job(signal);
    call->answer_if_known();
  });
  if (ends_job(signal)) follow(call, listed_as(kill.target));
}

void JobKills::call_off(RequestId id, JobId job, const SignalInfo& info, Send send) {
  follow(std::make_shared<Call>(id, Kill{Scope::of(job), info}, nullptr, std::move(send)),
         listed_as(Scope::of(job)));
}

void JobKills::deliver(const CallPtr& call, JobId attempt) {
  RARE("a signal follows a job that was run again");
  call->send(request_named(call->id, attempt), attempt, [=, this](Result<> delivery) {
    call->note(delivery);
    follow(call, attempt);
  });
}

// Any that a later attempt has overlapped is among these, or is passed on the way to that one.
void JobKills::deliver_to_overlapped(const CallPtr& call, const JobRecord& named) {
  if (std::exchange(call->has_looked_back, true) || named.ended) return;
  call->earlier_attempts = named.overlapped.size();
  for (const JobId attempt : named.overlapped) {
    call->send(request_named(call->id, attempt), attempt, [call](Result<> delivery) {
      call->note(delivery);
      --call->earlier_attempts;
      call->answer_if_known();
    });
  }
}

void JobKills::follow(const CallPtr& call, JobId attempt) {
  if (!is_job_control(call->kill.info.signal)) return read(call, attempt, false);
  const auto listed = [=, this](const Result<Listing>& leader) {
    const bool has_gone = leader ? leader->rows.empty() : leader.error() == Error::no_such_process;
    read(call, attempt, has_gone);
  };
  kernel_.list(Scope::of(leader_of(attempt)), long_patience, /*partial=*/false, listed);
}

// Only an end may take effect after its caller has been answered. Any other signal could overtake a later
// one.
void JobKills::read(const CallPtr& call, JobId attempt, bool may_toggle) {
  const bool was_late = call->is_late;
  const bool outlasts_caller = ends_job(call->kill.info.signal);
  if (!call->done && !outlasts_caller) return;
  const Duration patience = was_late ? (call->done ? long_patience : endless_patience) : short_patience;
  ledger_.get(attempt, patience, [=, this](Result<JobRecord> record) {
    if (record) return on_record(call, std::move(*record), may_toggle);
    if (!is_retryable(record.error()) || patience == endless_patience) return finish(call);
    call->is_late = true;
    const bool is_in_doubt = may_toggle || is_for_every_attempt(call->kill.target, call->kill.info.signal);
    if (was_late && is_in_doubt) call->result = fail(Error::outcome_unknown);
    if (was_late) call->note(fail(Error::outcome_unknown));
    call->is_followed = was_late;
    if (was_late || !may_toggle) call->answer_if_known();
    read(call, attempt, may_toggle);
  });
}

// Invariant: a successor is submitted only by a first coordinator whose table allows it. So once a change is
// stored, reading the record again shows any successor that there will be.
void JobKills::on_record(const CallPtr& call, JobRecord record, bool may_toggle) {
  const int signal = call->kill.info.signal;
  const std::uint64_t name = name_on_record(call->id);
  const bool is_noted = call->noted_on == record.id || record.told_to_end_by.or_blank().contains(name);
  const bool was_resumed_since = record.resumes % 2 == 1 && is_noted;
  if (was_resumed_since) return finish(call);
  deliver_to_overlapped(call, record);
  if (record.successor) return deliver(call, *record.successor);
  const bool is_pending = record.awaits_successor();
  const SignalInfo& info = call->kill.info;
  const bool is_permitted = info.is_from_operator || may_control(info.uid, record.uid);
  const std::size_t noted = record.told_to_end_by.or_blank().size();
  const bool has_place = ends_job(signal) ? noted < JobRecord::most_calls_kept
                                          : is_named(call->id, signal) && record.resumes % 2 == 0 &&
                                                noted < JobRecord::most_calls_kept / 2;
  // A repeat may come after a resume, or after the job's name has passed to another.
  const bool may_go_astray = record.is_resumable() || (!record.name.empty() && is_named(call->id, signal));
  const bool is_news = has_place && may_go_astray && is_permitted && !is_noted;
  if (is_news) {
    record.told_to_end_by.ensure().insert(name);
    call->noted_on = record.id;
  }
  if (!is_pending && (!record.has_retries() || record.ended)) {
    if (is_news) ledger_.amend(record);
    return finish(call);
  }
  if (!is_permitted) {
    call->note(fail(Error::not_permitted));
    return finish(call);
  }
  if (is_pending || !record.status) call->note({});
  // Nothing would tell the record if a plain `kill` continued what an ended script has left.
  if (signal == SIGSTOP && record.status && !record.is_lost() && !is_pending) may_toggle = false;
  if (ends_job(signal)) {
    record.call_off_rerun();
  } else if (!may_toggle || record.is_stopped() == (signal == SIGSTOP)) {
    if (is_news) ledger_.amend(record);
    if (signal == SIGCONT && record.is_stopped()) note_if_continued(record);
    return finish(call);
  } else if (signal == SIGSTOP && ledger_.excess_of(record.uid) == Excess::written) {
    call->result = fail(Error::outcome_unknown);
    return finish(call);
  } else {
    ++record.stops;
  }
  if (info.is_from_operator && info.uid != record.uid)  // No process may be left to have had it.
    record.notices.add(notice_of_operators_signal(info.uid, signal));
  const auto patience = std::make_shared<Timer>(timers_, [call] {
    if (call->done) std::exchange(call->done, nullptr)(fail(Error::outcome_unknown));
  });
  patience->set(patience_with_store);
  ledger_.amend(record, [this, call, patience, attempt = record.id] {
    patience->cancel();
    read(call, attempt, false);
  });
}

// A deadline continues a first process and leaves the record as it is, so a user's SIGCONT finds nothing to
// change. If the process runs after the record was read, the next count is the one that its node would have
// sent.
void JobKills::note_if_continued(const JobRecord& stopped) {
  const auto listed = [this, job = stopped.id, stops = stopped.stops](const Result<Listing>& leader) {
    if (leader && std::ranges::count(leader->rows, RunState::stopped, &ProcessRow::state) == 0)
      ledger_.amend({.id = job, .stops = stops + 1});
  };
  kernel_.list(Scope::of(leader_of(stopped.id)), long_patience, /*partial=*/false, listed);
}

}  // namespace vproc

#include "jobs/job_stops.h"

namespace vproc {
namespace {

constexpr Duration confirmers_patience = 10s, pause_between_looks = 50ms;

}  // namespace

// It is kept by whichever answer it awaits, and during a pause by itself.
struct JobStops::Confirmation {
  Uid caller{};
  bool is_stop = false;
  Done done;  // Null once it has been called.
  std::optional<Timer> patience, pause;
  JobId attempt;
  bool has_followed = false;  // To an attempt that may have begun after the signal.
  ConfirmationPtr pausing;

  void answer(Result<> result) {
    if (done) std::exchange(done, nullptr)(result);
  }
};

JobStops::JobStops(Timers& timers, Kernel& kernel, Ledger& ledger)
    : timers_(timers), kernel_(kernel), ledger_(ledger), timer_(timers, [this] { send_stops(); }) {
  kernel.hooks().leader_changed = std::bind_front(&JobStops::note, this);
}

void JobStops::confirm(JobId job, Uid caller, bool is_stop, Done done) {
  const auto call = std::make_shared<Confirmation>(caller, is_stop, std::move(done));
  call->patience.emplace(timers_, [late = call.get()] { late->answer(fail(Error::outcome_unknown)); });
  call->patience->set(confirmers_patience);
  call->pause.emplace(timers_, [this, paused = call.get()] {
    read_record(std::exchange(paused->pausing, nullptr), paused->attempt);
  });
  read_record(call, job);
}

void JobStops::read_record(const ConfirmationPtr& call, JobId attempt) {
  call->attempt = attempt;
  ledger_.get(attempt, confirmers_patience, [=, this](const Result<JobRecord>& record) {
    if (!call->done) return;
    if (!record && is_retryable(record.error())) return call->answer(fail(Error::outcome_unknown));
    if (!record) return call->answer({});
    if (!may_control(call->caller, record->uid)) return call->answer({});
    call->has_followed |= record->successor.has_value();
    if (record->successor) return read_record(call, *record->successor);
    const bool may_have_missed_stop = call->is_stop && call->has_followed && !record->is_stopped();
    if (may_have_missed_stop && record->ended) return call->answer(fail(Error::outcome_unknown));
    const bool is_last = !record->has_retries() || record->is_settled();
    if (is_last && !may_have_missed_stop) return call->answer({});
    if (record->is_stopped() == call->is_stop) return await_store(call, *record);
    compare_with_leader(call, *record);
  });
}

// The record may be behind the first process, or another signal may have undone this one.
void JobStops::compare_with_leader(const ConfirmationPtr& call, const JobRecord& record) {
  if (record.status) return call->answer(record.is_lost() ? fail(Error::outcome_unknown) : Result<>());
  const auto listed = [=, this](const Result<Listing>& leader) {
    const bool is_undone =
        leader && !leader->rows.empty() && (leader->rows.front().state == RunState::stopped) != call->is_stop;
    if (is_undone && call->has_followed) return call->answer(fail(Error::outcome_unknown));
    if (is_undone) return await_store(call, record);
    call->pausing = call;
    call->pause->set(pause_between_looks);
  };
  kernel_.list(Scope::of(leader_of(record.id)), confirmers_patience, /*partial=*/false, listed);
}

// This adds nothing to the record, but is confirmed only once that is stored.
void JobStops::await_store(const ConfirmationPtr& call, const JobRecord& record) {
  ledger_.amend({.id = record.id, .stops = record.stops}, [call] { call->answer({}); });
}

void JobStops::note(const Job& job, std::uint32_t changes, bool is_stopped) {
  if (job.attempt == 0) return;
  if (is_stopped) {
    unsent_[job.id] = {job.uid, changes};
    return send_stops();
  }
  const auto stop = unsent_.extract(job.id);
  if (!stop || stop.mapped().changes + 1 != changes) ledger_.amend({.id = job.id, .stops = 2 * changes});
}

// Each has the whole record written again, so it waits while its user is beyond their
// allowance.
void JobStops::send_stops() {
  constexpr std::size_t most_unstored = 64;  // Of one job, while etcd stalls.
  std::erase_if(unsent_, [this](const auto& entry) {
    const JobId job = entry.first;
    if (ledger_.excess_of(entry.second.user) == Excess::written || unstored_.count(job) >= most_unstored)
      return false;
    unstored_.insert(job);
    ledger_.amend({.id = job, .stops = 2 * entry.second.changes + 1}, [this, job] {
      unstored_.erase(unstored_.find(job));
      send_stops();
    });
    return true;
  });
  if (!unsent_.empty()) timer_.set_within(100ms);
}

}  // namespace vproc

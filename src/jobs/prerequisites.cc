#include "jobs/prerequisites.h"

#include <fmt/format.h>

namespace vproc {
namespace {

constexpr Duration between_looks = 1s, patience_with_ledger = 10s;
constexpr Duration first_pause_at_gate = 50ms;
constexpr std::size_t longest_name_of_copy = 64;

bool is_met(const Prerequisite& prerequisite, const JobRecord& latest) {
  return latest.state() == JobState::finished && (!prerequisite.must_succeed || latest.exit_code() == 0);
}

}  // namespace

std::optional<bool> Prerequisites::poll(Vproc& first, std::string_view directory,
                                        std::string_view script_copy) {
  const JobId job = first.job().id;
  if (first.pid() != leader_of(job)) return true;
  const auto [entry, is_new] = watches_.try_emplace(job);
  Watch& watch = entry->second;
  if (watch.verdict) return watches_.extract(entry).mapped().verdict;
  if (!is_new) return std::nullopt;
  watch.process = first.pid();
  watch.directory = directory;
  watch.script_copy = script_copy.substr(0, longest_name_of_copy);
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
  if (record->lacks_script_copy() && !watch.script_copy.empty())
    return ledger_.amend({.id = job, .script_copy = watch.script_copy}, [this, job] { step(job); });
  if (!record->has_not_begun()) return tell(job, record->readiness != Readiness::refused);
  watch.own = *record;
  watch.after = *record->after;
  step(job);
}

// An attempt that has ceased to meet a prerequisite has a successor. So if each is found met twice in a row,
// in the same attempt, all were met at once.
void Prerequisites::on_prerequisite(JobId job, const Result<JobRecord>& record) {
  Watch& watch = watches_.at(job);
  Prerequisite& prerequisite = watch.after[watch.next];
  const bool has_expired = !record && !is_retryable(record.error());
  if (has_expired && !prerequisite.was_met)
    return refuse(
        job, fmt::format("the record of job {}, for which it waited, has expired", prerequisite.job.number));
  if (record && record->successor) {
    prerequisite.job = *record->successor;
    watch.met = 0;
    return step(job);
  }
  if (!has_expired && (!record || !is_met(prerequisite, *record))) {
    prerequisite.was_met &= !record;
    watch.met = 0;
    watch.first_barred.reset();
    note_bar(watch, "");
    return watch.pause->set(between_looks);
  }
  // One that was called off in the queue hands its place on, so that a chain keeps its order.
  if (record && !prerequisite.must_succeed && record->after && record->readiness != Readiness::begun &&
      watch.called_off.insert(record->id).second) {
    for (const Prerequisite& earlier : *record->after)
      watch.after.push_back({.job = earlier.job, .must_succeed = false, .was_met = true});
    watch.met = 0;
  }
  if (++watch.met == 2 * watch.after.size() - 1) return go_to_gate(job);
  watch.next = (watch.next + 1) % watch.after.size();
  step(job);
}

void Prerequisites::go_to_gate(JobId job) {
  Watch& watch = watches_.at(job);
  const Vproc* first = kernel_.find(watch.process);
  if (first == nullptr) return step(job);
  const Job& owner = first->job();
  const std::optional<Gate::Bar> bar = gate_.ask({Gate::Entrant::Kind::queued,
                                                  owner.uid,
                                                  {owner.gid, owner.groups},
                                                  watch.own->command,
                                                  watch.directory,
                                                  &*watch.own});
  if (!bar) return decide({.id = job, .readiness = Readiness::begun});
  if (bar->is_final) return refuse(job, bar->reason);
  // A wait for a round trip is not worth a write.
  watch.first_barred = watch.first_barred.value_or(timers_.now());
  const bool is_lasting = timers_.now() - *watch.first_barred >= between_looks;
  if (is_lasting) note_bar(watch, bar->reason);
  watch.met = 0;
  watch.pause->set(is_lasting ? between_looks : first_pause_at_gate);
}

void Prerequisites::note_bar(Watch& watch, const std::string& reason) {
  room::Revised<std::string>& noted = watch.own->barred_by.ensure();
  if (noted.value == reason) return;
  noted = {noted.revision + 1, reason};
  ledger_.amend({.id = watch.own->id, .barred_by = noted});
}

void Prerequisites::refuse(JobId job, std::string_view reason) {
  JobRecord news{.id = job, .readiness = Readiness::refused};
  news.notices.add({fmt::format("the job has not run, since {}", reason)});
  decide(news);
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
  for (const auto& [other, must_succeed, was_met] : job.after.or_blank())
    phrases.push_back(fmt::format("job {} to {}", other.number, must_succeed ? "succeed" : "end"));
  return fmt::to_string(fmt::join(phrases, ", and "));
}

}  // namespace vproc

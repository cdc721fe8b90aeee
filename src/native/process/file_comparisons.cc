#include "native/process/file_comparisons.h"

#include "native/process/services.h"

namespace vproc::native {
namespace {

constexpr Duration verdicts_life = 5s, expiry_period = 1s;
constexpr std::size_t most_folders = 1 << 16;

}  // namespace

FileComparisons::FileComparisons(Services& services)
    : services_(services), expiry_timer_(services.timers, [this] { forget_old_verdicts(); }) {
  services.agent.channel().on<bridge::FileCompared>(std::bind_front(&FileComparisons::on, this));
}

FileComparisons::Outcome FileComparisons::known(bridge::Key process, const likeness::FileUse& use) const {
  if (services_.is_on_jobs_model) return Outcome::alike;
  const auto its = verdicts_for_.find(process);
  if (its == verdicts_for_.end()) return Outcome::unknown;
  const auto verdict = its->second->find(use);
  return verdict != its->second->end() ? verdict->second.outcome : Outcome::unknown;
}

// A process that may leave must ask for itself.
std::optional<FileComparisons::Outcome> FileComparisons::poll(const bridge::CompareFile& question) {
  const Outcome outcome = known(question.process, question.use);
  if (outcome == Outcome::alike || (outcome != Outcome::unknown && !question.may_leave)) return outcome;
  if (questions_[question.process].insert(question.use).second) services_.daemon.tell(question);
  return std::nullopt;
}

void FileComparisons::on(const bridge::FileCompared& answer) {
  services_.is_on_jobs_model = answer.is_model;
  Verdicts& verdicts = verdicts_[answer.tags];
  if (answer.outcome != Outcome::unknown)
    verdicts[answer.use] = {answer.outcome, services_.timers.now() + verdicts_life};
  expiry_timer_.set_within(expiry_period);
  if (const auto asked = questions_.find(answer.process); asked != questions_.end()) {
    asked->second.erase(answer.use);
    verdicts_for_[answer.process] = &verdicts;
  }
  services_.wake(answer.process);
}

void FileComparisons::note_fork(bridge::Key parent, bridge::Key child) {
  if (const auto its = verdicts_for_.find(parent); its != verdicts_for_.end())
    verdicts_for_[child] = its->second;
}

void FileComparisons::forget(bridge::Key process) {
  questions_.erase(process);
  verdicts_for_.erase(process);
}

void FileComparisons::forget_old_verdicts() {
  std::size_t left = 0;
  for (auto& [tags, verdicts] : verdicts_) {
    std::erase_if(verdicts,
                  [this](const auto& entry) { return entry.second.until <= services_.timers.now(); });
    left += verdicts.size();
  }
  if (left == 0 || uses_.size() > most_folders) uses_.clear();
  if (left != 0) expiry_timer_.set(expiry_period);
}

bool FileComparisons::is_awaited(const bridge::CompareFile& question) const {
  const auto asked = questions_.find(question.process);
  return asked != questions_.end() && asked->second.contains(question.use);
}

}  // namespace vproc::native

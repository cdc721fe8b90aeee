#include "native/process/file_comparisons.h"

#include "native/process/services.h"

namespace vproc::native {
namespace {

constexpr Duration verdicts_life = 5s, expiry_period = 1s;

}  // namespace

FileComparisons::FileComparisons(Services& services)
    : services_(services), expiry_timer_(services.timers, [this] { forget_old_verdicts(); }) {
  services.agent.channel().on<bridge::FileCompared>(std::bind_front(&FileComparisons::on, this));
}

std::optional<FileComparisons::Outcome> FileComparisons::poll(const bridge::CompareFile& question) {
  if (services_.is_on_jobs_model || is_alike(question.use)) return Outcome::alike;
  auto& asked = questions_[question.process];
  const auto [entry, is_new] = asked.try_emplace(question.use);
  if (is_new) services_.daemon.tell(question);
  const std::optional<Outcome> outcome = entry->second;
  if (outcome) asked.erase(entry);
  return outcome;
}

void FileComparisons::on(const bridge::FileCompared& answer) {
  services_.is_on_jobs_model = answer.is_model;
  if (answer.outcome == Outcome::alike) {
    alike_[answer.use] = services_.timers.now() + verdicts_life;
    expiry_timer_.set_within(expiry_period);
  }
  const auto asked = questions_.find(answer.process);
  if (asked == questions_.end()) return;
  if (answer.outcome == Outcome::alike) {
    asked->second.erase(answer.use);
  } else {
    asked->second[answer.use] = answer.outcome;
  }
  services_.wake(answer.process);
}

void FileComparisons::forget_old_verdicts() {
  std::erase_if(alike_, [this](const auto& entry) { return entry.second <= services_.timers.now(); });
  if (!alike_.empty()) expiry_timer_.set(expiry_period);
}

}  // namespace vproc::native

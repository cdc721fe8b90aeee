#include "native/process/file_comparisons.h"

#include "native/process/services.h"

namespace vproc::native {
namespace {

constexpr Duration verdicts_life = 5s, expiry_period = 1s;
constexpr std::size_t most_folders = 1 << 16;

likeness::FileUse as_use(const bridge::Compare& execution) {
  return {execution.path + '\0' + execution.directory + '\0' + execution.logical_directory,
          likeness::FileUse::Kind::run};
}

}  // namespace

FileComparisons::FileComparisons(Services& services)
    : services_(services), expiry_timer_(services.timers, [this] { forget_old_verdicts(); }) {
  services.agent.channel().on<bridge::FileCompared>(std::bind_front(&FileComparisons::on, this));
}

FileComparisons::Outcome FileComparisons::known(bridge::Key process, const likeness::FileUse& use) const {
  if (services_.is_on_jobs_model) return Outcome::alike;
  const std::scoped_lock lock(mutex_);
  const auto its = verdicts_for_.find(process);
  if (its == verdicts_for_.end()) return Outcome::unknown;
  const auto verdict = its->second->find(use);
  return verdict != its->second->end() ? verdict->second.outcome : Outcome::unknown;
}

bool FileComparisons::is_surveyed(bridge::Key process, std::string_view path, bool is_listed) const {
  likeness::FileUse survey{std::string(is_listed ? path : ties::folder_of(path)),
                           likeness::FileUse::Kind::survey};
  if (known(process, {survey.path.empty() ? "/" : survey.path, survey.kind}) == Outcome::alike) return true;
  for (survey.is_deep = true; !survey.path.empty(); survey.path.resize(survey.path.rfind('/'))) {
    if (known(process, survey) == Outcome::alike) return true;
  }
  return false;
}

std::optional<std::string> FileComparisons::tree_worth_surveying(std::string_view path) {
  for (std::string_view tree = ties::folder_of(path); !ties::folder_of(tree).empty();
       tree = ties::folder_of(tree)) {
    if (++questions_below_[std::string(tree)] % questions_before_deep_survey == 0) return std::string(tree);
  }
  return std::nullopt;
}

bool FileComparisons::is_alike(const bridge::Compare& execution) const {
  return known(execution.process, as_use(execution)) == Outcome::alike;
}

void FileComparisons::note_alike(const bridge::Compare& execution) {
  const std::scoped_lock lock(mutex_);
  const auto its = verdicts_for_.find(execution.process);
  if (its == verdicts_for_.end()) return;
  (*its->second)[as_use(execution)] = {Outcome::alike, services_.timers.now() + verdicts_life};
  expiry_timer_.set_within(expiry_period);
}

// A process that may leave must ask for itself.
std::optional<FileComparisons::Outcome> FileComparisons::poll(const bridge::CompareFile& question) {
  const Outcome outcome = known(question.process, question.use);
  if (outcome == Outcome::alike || (outcome != Outcome::unknown && !question.may_leave)) return outcome;
  if (questions_[question.process].insert(question.use).second) services_.daemon.tell(question);
  return std::nullopt;
}

void FileComparisons::on(const bridge::FileCompared& answer) {
  const std::scoped_lock lock(mutex_);
  services_.note_if_on_model(answer.is_model);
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
  const std::scoped_lock lock(mutex_);
  if (const auto its = verdicts_for_.find(parent); its != verdicts_for_.end())
    verdicts_for_[child] = its->second;
}

void FileComparisons::forget(bridge::Key process) {
  const std::scoped_lock lock(mutex_);
  questions_.erase(process);
  verdicts_for_.erase(process);
}

void FileComparisons::forget_old_verdicts() {
  const std::scoped_lock lock(mutex_);
  std::size_t left = 0;
  for (auto& [tags, verdicts] : verdicts_) {
    std::erase_if(verdicts,
                  [this](const auto& entry) { return entry.second.until <= services_.timers.now(); });
    left += verdicts.size();
  }
  if (left == 0 || uses_.size() > most_folders) uses_.clear();
  if (left == 0 || questions_below_.size() > most_folders) questions_below_.clear();
  if (left != 0) expiry_timer_.set(expiry_period);
}

bool FileComparisons::is_awaited(const bridge::CompareFile& question) const {
  const auto asked = questions_.find(question.process);
  return asked != questions_.end() && asked->second.contains(question.use);
}

}  // namespace vproc::native

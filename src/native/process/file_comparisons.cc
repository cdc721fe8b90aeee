#include "native/process/file_comparisons.h"

#include <algorithm>
#include <utility>

#include "native/process/services.h"

namespace vproc::native {
namespace {

constexpr Duration verdicts_life = 5s, expiry_period = 1s;
constexpr std::uint32_t first_reach = files::FetchedMarks::first_reach;

likeness::FileUse as_use(const bridge::Compare& execution) {
  return {execution.path + '\0' + execution.directory + '\0' + execution.logical_directory,
          likeness::FileUse::Kind::run};
}

}  // namespace

FileComparisons::FileComparisons(Services& services)
    : services_(services), expiry_timer_(services.timers, [this] { forget_old_verdicts(); }) {
  services.agent.channel().on<bridge::FileCompared>(std::bind_front(&FileComparisons::on, this));
  services.agent.channel().on<bridge::MarksGiven>(std::bind_front(&FileComparisons::take_marks, this));
}

FileComparisons::Outcome FileComparisons::known(bridge::Key process, const likeness::FileUse& use) const {
  if (services_.is_on_jobs_model) return Outcome::alike;
  const std::scoped_lock lock(mutex_);
  const auto its = verdicts_for_.find(process);
  if (its == verdicts_for_.end()) return Outcome::unknown;
  const auto verdict = its->second->uses.find(use);
  return verdict != its->second->uses.end() ? verdict->second.outcome : Outcome::unknown;
}

bool FileComparisons::is_in_served_folder(std::string_view path) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(served_folders_,
                             [&](const std::string& folder) { return mounts::is_at_or_below(path, folder); });
}

bool FileComparisons::has_noted_change(std::string_view path) const {
  const std::scoped_lock lock(mutex_);
  return changes_.may_include(path);
}

void FileComparisons::note_change(bridge::Key process, const std::string& path) {
  services_.daemon.tell(bridge::ChangesFile{process, path});
  const std::scoped_lock lock(mutex_);
  changes_.add(path);
}

likeness::Match FileComparisons::match(bridge::Key process, const likeness::Way& way,
                                       const files::Reached& walked) const {
  const std::scoped_lock lock(mutex_);
  const auto its = verdicts_for_.find(process);
  if (its == verdicts_for_.end()) return {};
  return its->second->marks.match(way, walked, changes_, services_.agent.job().began_ns);
}

void FileComparisons::fetch_marks(bridge::Key process, const likeness::Item& item) {
  const std::scoped_lock lock(mutex_);
  if (fetchers_.contains(process)) return;
  Verdicts& verdicts = *verdicts_for_.at(process);
  const Fetch& fetch = fetchers_[process] = {&verdicts, verdicts.marks.want(item)};
  services_.daemon.tell(bridge::WantMarks{process, {item, first_reach, fetch.sequel.is_for_tags}});
}

void FileComparisons::take_marks(const bridge::MarksGiven& answer) {
  const std::scoped_lock lock(mutex_);
  const auto fetcher = fetchers_.extract(answer.process);
  if (!fetcher) return;
  Verdicts& verdicts = *fetcher.mapped().verdicts;
  verdicts.marks.take(answer.marks, answer.is_for_tags, std::chrono::steady_clock::now());
  if (const auto& sequel = fetcher.mapped().sequel;
      sequel.reach > 2 * first_reach && answer.marks.size() > first_reach) {
    fetchers_[answer.process] = {&verdicts};
    services_.daemon.tell(bridge::WantMarks{answer.process, sequel});
  }
  expiry_timer_.set_within(expiry_period);
  services_.wake(answer.process);
}

FileComparisons::Verdicts& FileComparisons::verdicts_by(const std::set<std::string>& tags) {
  return verdicts_.try_emplace(tags, Verdicts{files::FetchedMarks(!tags.empty())}).first->second;
}

void FileComparisons::note_start(bridge::Key process, const std::set<std::string>& tags) {
  const std::scoped_lock lock(mutex_);
  verdicts_for_[process] = &verdicts_by(tags);
}

bool FileComparisons::is_alike(const bridge::Compare& execution) const {
  return known(execution.process, as_use(execution)) == Outcome::alike;
}

void FileComparisons::note_alike(const bridge::Compare& execution) {
  const std::scoped_lock lock(mutex_);
  const auto its = verdicts_for_.find(execution.process);
  if (its == verdicts_for_.end()) return;
  its->second->uses[as_use(execution)] = {Outcome::alike, services_.timers.now() + verdicts_life};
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
  Verdicts& verdicts = verdicts_by(answer.tags);
  if (!answer.served_folder.empty()) served_folders_.insert(answer.served_folder);
  if (answer.outcome != Outcome::unknown)
    verdicts.uses[answer.use] = {answer.outcome, services_.timers.now() + verdicts_life};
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
  fetchers_.erase(process);
  verdicts_for_.erase(process);
}

void FileComparisons::forget_old_verdicts() {
  const std::scoped_lock lock(mutex_);
  std::size_t left = 0;
  for (auto& [tags, verdicts] : verdicts_) {
    std::erase_if(verdicts.uses,
                  [this](const auto& entry) { return entry.second.until <= services_.timers.now(); });
    verdicts.marks.forget_if_old(services_.timers.now());
    left += verdicts.uses.size() + verdicts.marks.size();
  }
  if (left != 0) expiry_timer_.set(expiry_period);
}

bool FileComparisons::is_awaited(const bridge::CompareFile& question) const {
  const auto asked = questions_.find(question.process);
  return asked != questions_.end() && asked->second.contains(question.use);
}

}  // namespace vproc::native

#include "native/process/file_comparisons.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "files/marking.h"
#include "likeness/inventory.h"
#include "native/process/services.h"

namespace vproc::native {
namespace {

constexpr Duration verdicts_life = 5s, expiry_period = 1s;
constexpr std::uint32_t first_reach = 32, reach_for_a_use = 8;
// A large program's libraries lie scattered among their folder's other lines, so it uses few of each answer.
constexpr std::size_t many_marks = 768;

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

FileComparisons::Marks& FileComparisons::Verdicts::marks_for(likeness::ItemKey item) {
  if (!has_tags) return models_marks;
  const auto models = models_marks.find(item);
  return models != models_marks.end() && models->second.mark == likeness::mark_of_nothing ? marks_for_tags
                                                                                          : models_marks;
}

likeness::Match FileComparisons::match(bridge::Key process, const likeness::Way& way,
                                       const files::Reached& walked) const {
  const std::scoped_lock lock(mutex_);
  const auto its = verdicts_for_.find(process);
  if (its == verdicts_for_.end()) return {};
  const auto compare = [&](likeness::Item item) -> likeness::Match {
    const likeness::ItemKey key = item.key();
    Marks& marks = its->second->marks_for(key);
    const auto found = marks.find(key);
    if (found == marks.end()) return {.wanted = std::move(item)};
    auto& [mark, is_same] = found->second;
    its->second->marks_used += is_same ? 0 : 1;
    if (!is_same)
      is_same = mark != likeness::no_mark &&
                (item.facet == likeness::Facet::disk || files::mark_of(item, walked) == mark);
    return {*is_same};
  };
  return likeness::match(way, std::cref(compare), [&](const std::string& path) {
    if (way.type == S_IFREG && path == way.steps.back() && !changes_.may_include(path)) return false;
    return files::has_changed_since(path, services_.agent.job().began_ns);
  });
}

void FileComparisons::fetch_marks(bridge::Key process, const likeness::Item& item) {
  const std::scoped_lock lock(mutex_);
  if (fetchers_.contains(process)) return;
  Verdicts& verdicts = *verdicts_for_.at(process);
  const bool is_for_tags = &verdicts.marks_for(item.key()) == &verdicts.marks_for_tags;
  std::uint32_t reach = std::bit_floor(reach_for_a_use * std::exchange(verdicts.marks_used, 0));
  if (verdicts.marks_for(item.key()).size() >= many_marks) reach = likeness::Inventory::most_reach;
  fetchers_[process] = {&verdicts, {item, reach, is_for_tags}};
  services_.daemon.tell(bridge::WantMarks{process, {item, first_reach, is_for_tags}});
}

void FileComparisons::take_marks(const bridge::MarksGiven& answer) {
  const std::scoped_lock lock(mutex_);
  const auto fetcher = fetchers_.extract(answer.process);
  if (!fetcher) return;
  Verdicts& verdicts = *fetcher.mapped().verdicts;
  if (verdicts.marks_good_until == Instant{})
    verdicts.marks_good_until = std::chrono::steady_clock::now() + verdicts_life;
  Marks& marks = answer.is_for_tags ? verdicts.marks_for_tags : verdicts.models_marks;
  for (const auto& [item, mark] : answer.marks) {
    if (Fetched& fetched = marks[item]; fetched.mark != mark) fetched = {mark};
  }
  if (const auto& sequel = fetcher.mapped().sequel;
      sequel.reach > 2 * first_reach && answer.marks.size() > first_reach) {
    fetchers_[answer.process] = {&verdicts};
    services_.daemon.tell(bridge::WantMarks{answer.process, sequel});
  }
  expiry_timer_.set_within(expiry_period);
  services_.wake(answer.process);
}

FileComparisons::Verdicts& FileComparisons::verdicts_by(const std::set<std::string>& tags) {
  return verdicts_.try_emplace(tags, Verdicts{!tags.empty()}).first->second;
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
    if (verdicts.marks_good_until <= services_.timers.now())
      verdicts = {verdicts.has_tags, std::move(verdicts.uses)};
    left += verdicts.uses.size() + verdicts.models_marks.size() + verdicts.marks_for_tags.size();
  }
  if (left != 0) expiry_timer_.set(expiry_period);
}

bool FileComparisons::is_awaited(const bridge::CompareFile& question) const {
  const auto asked = questions_.find(question.process);
  return asked != questions_.end() && asked->second.contains(question.use);
}

}  // namespace vproc::native

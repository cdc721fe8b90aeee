#include "keeper/comparisons.h"

#include "files/mount_table.h"
#include "files/path_use.h"
#include "likeness/sighting.h"
#include "native/trace/procfs.h"

namespace vproc::keeper {
namespace {

using likeness::FileUse;
using Kind = FileUse::Kind;

constexpr std::size_t most_alike = 1 << 16;  // Beyond that, files are compared again.
constexpr int most_fetches = 16;             // For one path, after which it is compared by itself.

// A container's paths name other files than the machine's do.
bool has_machines_root(pid_t thread) {
  const auto root_of = [](const std::string& link) {
    struct statx root {};
    statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &root);
    return std::tuple(root.stx_dev_major, root.stx_dev_minor, root.stx_ino);
  };
  return root_of(files::in_proc(thread, "root")) == root_of("/");
}

Question question_about(const FileUse& use) {
  using enum Question::Use;
  return {.use = use.kind == Kind::list     ? list_own
                 : use.kind == Kind::change ? change_own
                 : use.kind == Kind::run    ? run_own
                                            : read_own,
          .text = use.path,
          .stops_at_link = !use.follows_last,
          .needs_no_bytes = !use.is_opened};
}

}  // namespace

Comparisons::Key Comparisons::key_of(const FileUse& use, const files::Reached& reached) {
  const bool is_read = reached.ends_on_own_disk && reached.type == S_IFREG && use.kind != Kind::change;
  return {use.path,
          use.kind,
          use.follows_last,
          use.is_opened,
          is_read ? reached.inode : 0,
          is_read ? reached.size : 0};
}

// A script on a file server may have an interpreter of the machine's own.
std::optional<FileUse> Comparisons::next_use(const files::Route& route, const files::Reached& reached,
                                             Kind kind) const {
  const auto is_alike = [&](const FileUse& use) { return alike_.contains(key_of(use, reached)); };
  const auto is_in_served_folder = [this](std::string_view path) {
    return std::ranges::any_of(served_folders_, std::bind_front(mounts::is_at_or_below, path));
  };
  FileUse use = files::use_of(route, reached, kind, places_, {is_in_served_folder, is_alike});
  if (!is_alike(use) && files::may_differ(ties::normal_path(use.path), places_)) return use;
  use = {reached.path, Kind::run};
  const bool runs_shared = route.aim == files::Route::Aim::run && reached.type == S_IFREG &&
                           !reached.ends_on_own_disk && !reached.has_passed_proc;
  return runs_shared && !is_alike(use) ? std::optional(use) : std::nullopt;
}

void Comparisons::note_alike(const FileUse& use, const files::Reached& reached) {
  if (alike_.size() >= most_alike) alike_.clear();
  alike_.insert(key_of(use, reached));
}

// Marks know nothing of a program's bytes or interpreters.
likeness::Match Comparisons::match_marks(const files::Route& route, const files::Reached& reached,
                                         Kind kind) {
  const std::optional<likeness::Way> way = files::way_of(route, reached, kind, places_);
  if (!way || route.aim == files::Route::Aim::run) return {};
  marks_.forget_if_old(std::chrono::steady_clock::now());
  return marks_.match(*way, reached, changes_, job_began_ns_);
}

void Comparisons::fetch_marks(const likeness::Item& item, std::unique_lock<std::mutex>& lock) {
  const likeness::MarksWanted wanted = marks_.want(item);
  lock.unlock();
  const Answer answer = keeper_.ask({.use = Question::Use::marks,
                                     .text = item.path,
                                     .facet = static_cast<std::uint8_t>(item.facet),
                                     .reach = std::max(wanted.reach, files::FetchedMarks::first_reach),
                                     .is_for_tags = wanted.is_for_tags});
  likeness::Marks marks;
  for (const Mark& given : answer.marks) marks.emplace_back(likeness::ItemKey{given.item}, given.mark);
  lock.lock();
  marks_.take(marks, wanted.is_for_tags, std::chrono::steady_clock::now());
}

std::optional<int> Comparisons::compare(const files::Route& route, const files::Reached& reached, Kind kind,
                                        Haste haste) {
  std::unique_lock lock(mutex_);
  for (int fetches = 0;;) {
    const bool is_change =
        files::is_noted_change(reached, kind, places_) && !changes_.may_include(reached.path);
    std::optional<FileUse> use = next_use(route, reached, kind);
    if (!use && is_change) use = {reached.path, kind};
    if (!use || !has_machines_root(route.thread)) return 0;
    const likeness::Match match =
        is_change || fetches == most_fetches ? likeness::Match() : match_marks(route, reached, kind);
    if (match.is_alike) {
      note_alike(*use, reached);
      return 0;
    }
    if (haste == Haste::at_once) return std::nullopt;
    if (match.wanted) {
      ++fetches;
      fetch_marks(*match.wanted, lock);
      continue;
    }
    Question question = question_about(*use);
    if (is_change) question.changed = reached.path;
    lock.unlock();
    const Answer answer = keeper_.ask(std::move(question));
    if (answer.error != 0) return answer.error;
    lock.lock();
    note_alike(*use, reached);
    if (!answer.served_folder.empty()) served_folders_.insert(answer.served_folder);
    if (is_change) changes_.add(reached.path);
  }
}

}  // namespace vproc::keeper

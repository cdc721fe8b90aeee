#include "files/run_marks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <map>
#include <sstream>

#include "files/operations.h"
#include "files/receipts.h"
#include "files/walk.h"
#include "os/own_folder.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using Run = local::MarkRun::Run;
using RunStep = local::MarkRun::Step;
using Found = local::MarkRun::Found;
using Changes = std::multimap<std::int64_t, std::string>;  // Files, by when each was last changed.

// What a name leads to, if it is not a regular file with that many bytes.
constexpr std::int64_t nothing = -1, other_thing = -2;
constexpr std::int64_t unknown = -1;

// It is stored as its fields, in decimal and in this order. A later release may add more.
struct Mark {
  Run run;
  std::int64_t found = other_thing;
  std::uint32_t set_aside = 0;  // The highest number that a file has been set aside under.
  bool is_shared = false;       // Two needs write the file.
  // Unfinished runs have left the files that were last changed after the first of these times, and not after
  // the second. Both are by the clock of the files' server.
  std::int64_t changed_after = 0, changed_until = 0;
  std::int64_t left = unknown;  // When the file had last changed as the run failed, or 0 if there was none.

  bool is_of_need(const Run& other) const { return run.job == other.job && run.need == other.need; }
  // A file that has only grown or been patched may still hold what was found, as a log or a database does.
  bool shows_remade(std::int64_t size) const { return size >= 0 && (found == nothing || size < found); }
};

std::int64_t time_of_change(const struct statx& file) {
  return Duration(file.stx_ctime.tv_sec * 1s + file.stx_ctime.tv_nsec * 1ns).count();
}

std::string text_of(const Mark& mark) {
  const Run& run = mark.run;
  return fmt::format("{} {} {} {} {} {} {} {:d} {} {} {}", run.job.number, run.job.birth, run.jobs_attempt,
                     run.need, run.number, mark.found, mark.set_aside, mark.is_shared, mark.changed_after,
                     mark.changed_until, mark.left);
}

// One output, with its marks.
class Output {
 public:
  Output(const local::MarkRun& request, const std::string& file, int start, int marks, SharedPaths* shared);

  void begin(Found& found);
  void check(Found& found) const;
  void fail() const;
  void finish(Found& found) const;

 private:
  std::int64_t size_at(const fs::path& path) const;
  void list_changes(const fs::path& folder, std::size_t depth, Changes& changes) const;
  Changes changes() const;  // Of the file, or of those in the folder.
  std::optional<Mark> own_mark() const;
  bool is_beginning_of_file(const fs::path& aside) const;
  void refresh(int folder, const std::string& path) const;
  std::optional<Mark> read(const std::string& name) const;
  bool create(const Mark& mark) const;
  void replace(const Mark& mark) const;
  fs::path aside(std::uint32_t number) const;
  bool set_aside(std::int64_t size, Mark& own) const;

  const local::MarkRun& request_;
  const fs::path file_;
  const int start_, marks_;
  SharedPaths* const shared_;
  std::string running_, done_;  // The names of the mark of a run that is not done, and of one that is.
};

Output::Output(const local::MarkRun& request, const std::string& file, int start, int marks,
               SharedPaths* shared)
    : request_(request), file_(file), start_(start), marks_(marks), shared_(shared) {
  const std::string whole = (request.path / file_).lexically_normal();
  const XXH128_hash_t hash = XXH3_128bits(whole.data(), whole.size());
  running_ = fmt::format(".vp-run-{:016x}{:016x}", hash.high64, hash.low64);
  done_ = fmt::format(".vp-done-{:016x}{:016x}", hash.high64, hash.low64);
}

void Output::refresh(int folder, const std::string& path) const {
  if (shared_ != nullptr)
    std::ignore =
        walk(*shared_, {.path = path, .follows_last = false, .folder = folder, .is_own_look = true});
}

std::int64_t Output::size_at(const fs::path& path) const {
  refresh(start_, path);
  struct statx found {};
  if (statx(start_, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &found) != 0)
    return errno == ENOENT ? nothing : other_thing;
  return S_ISREG(found.stx_mode) ? static_cast<std::int64_t>(found.stx_size) : other_thing;
}

// Links are not followed, and hidden files are taken for temporary ones.
void Output::list_changes(const fs::path& folder, std::size_t depth, Changes& changes) const {
  constexpr std::size_t deepest_folder = 64;
  for (const std::string& name : names_in(start_, folder).value_or(std::set<std::string>())) {
    const fs::path path = folder / name;
    struct statx found {};
    if (name.starts_with('.') || statx(start_, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC,
                                       STATX_BASIC_STATS, &found) != 0)
      continue;
    if (S_ISDIR(found.stx_mode) && depth < deepest_folder) list_changes(path, depth + 1, changes);
    if (S_ISREG(found.stx_mode)) changes.emplace(time_of_change(found), path);
  }
}

Changes Output::changes() const {
  Changes changes;
  const auto found = fresh_status(shared_, start_, file_);
  if (found && S_ISDIR(found->stx_mode)) list_changes(file_, 0, changes);
  if (found && S_ISREG(found->stx_mode)) changes.emplace(time_of_change(*found), file_);
  return changes;
}

std::optional<Mark> Output::read(const std::string& name) const {
  refresh(marks_, name);
  std::string text(512, '\0');
  text.resize(std::max<ssize_t>(readlinkat(marks_, name.c_str(), text.data(), text.size()), 0));
  Mark mark;
  Run& run = mark.run;
  std::istringstream fields(text);
  fields >> run.job.number >> run.job.birth >> run.jobs_attempt >> run.need >> run.number >> mark.found >>
      mark.set_aside >> mark.is_shared >> mark.changed_after >> mark.changed_until >> mark.left;
  return fields ? std::optional(mark) : std::nullopt;
}

// False if there is one already.
bool Output::create(const Mark& mark) const {
  return symlinkat(text_of(mark).c_str(), marks_, running_.c_str()) == 0 || errno != EEXIST;
}

void Output::replace(const Mark& mark) const {
  unlinkat(marks_, running_.c_str(), 0);
  create(mark);
}

fs::path Output::aside(std::uint32_t number) const {
  constexpr std::size_t longest_name = 220;
  const std::string name = file_.filename();
  return file_.parent_path() /
         fmt::format(".{}.unfinished{}", name.size() <= longest_name ? name : running_.substr(1), number);
}

// What an earlier run has left may be the only good copy, so none is replaced.
bool Output::set_aside(std::int64_t size, Mark& own) const {
  if (size == 0) return unlinkat(start_, file_.c_str(), 0) == 0;
  std::uint32_t number = own.set_aside + 1;
  while (size_at(aside(number)) >= 0) ++number;
  if (renameat(start_, file_.c_str(), start_, aside(number).c_str()) != 0) return false;
  own.set_aside = number;
  return true;
}

void Output::begin(Found& found) {
  const Run& run = request_.run;
  const std::int64_t size = size_at(file_);
  Mark own{run, size};
  if (const Changes now = size == nothing ? Changes() : changes(); !now.empty())
    own.changed_after = own.changed_until = now.rbegin()->first;
  std::optional<Mark> earlier;
  if (run.number > 1 || run.jobs_attempt > 1) earlier = read(running_);
  if (!earlier && run.number > 1) {
    // Its node may have been lost between the verdict and the report.
    earlier = read(done_);
    if (earlier && !earlier->is_of_need(run)) earlier.reset();
  }
  if (!earlier && create(own)) return;
  if (!earlier) earlier = read(running_);
  if (!earlier) return replace(own);

  const bool is_late = earlier->is_of_need(run) ? earlier->run.number >= run.number
                                                : earlier->run.jobs_attempt > run.jobs_attempt;
  if (is_late || earlier->is_shared) return;
  if (earlier->run.job == run.job && !earlier->is_of_need(run)) {
    earlier->is_shared = true;
    if (!run.is_inner) replace(*earlier);  // The need around an inner one answers for the file.
    return;
  }
  own.set_aside = earlier->set_aside;
  // A checkpoint may say how much has been written.
  const bool is_in_use = size != 0 && request_.step == RunStep::go_on_from_checkpoint;
  // What a failed attempt has left running may write for a moment more.
  const bool is_anothers = earlier->left == 0 || (earlier->left != unknown && !earlier->is_of_need(run) &&
                                                  earlier->left != own.changed_until);
  if (earlier->shows_remade(size) && !is_anothers)
    own.found = !is_in_use && set_aside(size, own) ? nothing : earlier->found;
  found.has_kept_aside |= own.set_aside != earlier->set_aside;
  if (size == other_thing ? !is_in_use : is_in_use && !is_anothers)
    own.changed_after = std::min(own.changed_after, earlier->changed_after);
  replace(own);
}

// A kept frame that goes on in a later attempt of its job has the mark of its first need.
std::optional<Mark> Output::own_mark() const {
  const std::optional<Mark> mark = read(running_);
  return mark && (!request_.run.is_inner || mark->is_of_need(request_.run)) ? mark : std::nullopt;
}

void Output::check(Found& found) const {
  constexpr std::size_t most_leftovers = 2;  // One may be the log.
  const std::optional<Mark> mark = own_mark();
  if (!mark || mark->is_shared || mark->changed_after == mark->changed_until) return;
  for (const auto& [time, file] : changes()) {
    if (time <= mark->changed_after || time > mark->changed_until) continue;
    if (file == file_) found.carried_over.push_back(file);
    if (file != file_ && found.leftovers.size() < most_leftovers) found.leftovers.push_back(file);
  }
}

// What was set aside comes back if the run has made nothing in its place. Whatever is written from now on is
// somebody else's.
void Output::fail() const {
  std::optional<Mark> mark = read(running_);
  if (!mark || !mark->is_of_need(request_.run) || mark->run.number != request_.run.number) return;
  if (mark->set_aside != 0 && size_at(file_) == nothing &&
      renameat(start_, aside(mark->set_aside).c_str(), start_, file_.c_str()) == 0)
    --mark->set_aside;
  const std::int64_t size = size_at(file_);
  const Changes now = size >= 0 ? changes() : Changes();
  if (size == other_thing) return;
  mark->left = now.empty() ? 0 : now.begin()->first;
  replace(*mark);
}

// Half a picture is no longer than a whole one, and begins with the same name of its format. Another job's
// part of a list seldom does both.
bool Output::is_beginning_of_file(const fs::path& aside) const {
  const auto head_of = [this](const fs::path& path) {
    const os::Fd file(openat(start_, path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    std::string head(4, '\0');
    head.resize(std::max<ssize_t>(::read(file.get(), head.data(), head.size()), 0));
    return head;
  };
  const std::string head = head_of(aside);
  return size_at(aside) <= size_at(file_) && !head.empty() && head_of(file_).starts_with(head);
}

void Output::finish(Found& found) const {
  const std::optional<Mark> mark = own_mark();
  if (!mark) return;
  renameat(marks_, running_.c_str(), marks_, done_.c_str());
  for (std::uint32_t number = mark->set_aside; number > 0 && size_at(aside(number)) >= 0; --number) {
    if (!is_beginning_of_file(aside(number)) || unlinkat(start_, aside(number).c_str(), 0) != 0)
      found.has_kept_aside = true;
  }
}

}  // namespace

OrErrno<local::Reply> mark_run(const local::MarkRun& request, SharedPaths* shared) {
  const std::optional<Route> route = route_of(Open{request.path, O_RDONLY});
  if (!route) return tl::unexpected(local::has_no_stamp);
  const os::Fd start(openat(route->folder, route->path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!start) return tl::unexpected(errno);
  if (shared != nullptr) std::ignore = walk(*shared, {.path = request.marks, .is_own_look = true});
  const bool begins = request.step == RunStep::begin || request.step == RunStep::go_on_from_checkpoint;
  OrErrno<os::Fd> marks = os::open_own_folder(request.marks);
  if (!marks && begins) marks = os::enter_own_folder(request.marks);
  if (!marks) return tl::unexpected(marks.error());
  Found found;
  for (const std::string& file : request.files) {
    Output output(request, file, start.get(), marks->get(), shared);
    if (begins) output.begin(found);
    if (request.step == RunStep::check) output.check(found);
    if (request.step == RunStep::fail) output.fail();
    if (request.step == RunStep::finish) output.finish(found);
  }
  return local::Reply{.digest = encode(found)};
}

}  // namespace vproc::files

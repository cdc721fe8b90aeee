#include "files/receipts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "files/operations.h"
#include "files/tmpdir.h"
#include "os/fd.h"
#include "os/own_folder.h"
#include "streams/receipt.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using Purpose = local::Stamp::Purpose;

constexpr std::size_t most_files = 1'000'000;
constexpr std::size_t most_foreign_files = 1024;
constexpr std::size_t deepest_folder = 64;
constexpr Duration fine_tick = 11ms,
                   coarse_tick = 2s;  // Of Linux's clock for files, and of old file systems'.

OrErrno<os::Fd> open_at(int folder, const std::string& path, int flags) {
  os::Fd file(openat(folder, path.c_str(), flags | O_CLOEXEC | O_NOCTTY | O_NONBLOCK, S_IRUSR | S_IWUSR));
  if (!file) return tl::unexpected(errno);
  return file;
}

// Some file systems cannot sync a folder, and keep nothing of it back.
OrErrno<void> sync_at(int folder, const std::string& path, int flags = O_RDONLY, std::string_view text = {}) {
  return open_at(folder, path, flags).and_then([&](const os::Fd& file) -> OrErrno<void> {
    while (!text.empty()) {
      const ssize_t written = write(file.get(), text.data(), text.size());
      if (written < 0) return tl::unexpected(errno);
      text.remove_prefix(static_cast<std::size_t>(written));
    }
    if (fsync(file.get()) != 0 && errno != EINVAL && errno != ENOSYS) return tl::unexpected(errno);
    return {};
  });
}

std::string parent_of(const std::string& path) { return fs::path(path).parent_path() / "."; }

OrErrno<std::set<std::string>> names_in(int start, const std::string& folder) {
  const OrErrno<os::Fd> opened = open_at(start, folder, O_PATH | O_DIRECTORY);
  if (!opened) return tl::unexpected(opened.error());
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/self/fd/{}", opened->get()), error), end;
       !error && entry != end; entry.increment(error))
    names.insert(entry->path().filename());
  if (error) return tl::unexpected(error.value());
  return names;
}

std::string digest_of(std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

// Empty ones, in this order.
OrErrno<void> add_files(const fs::path& folder, const std::vector<std::string>& names) {
  const OrErrno<os::Fd> own = os::enter_own_folder(folder);
  OrErrno<void> added = own.map([](const os::Fd&) {});
  for (const std::string& name : names) {
    added = added.and_then(
        [&] { return open_at(own->get(), name, O_WRONLY | O_CREAT | O_NOFOLLOW).map([](const os::Fd&) {}); });
  }
  return added.and_then([&] { return sync_at(own->get(), "."); });
}

Duration since_1970(statx_timestamp time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }
Duration tick_of(statx_timestamp time) { return time.tv_nsec == 0 ? coarse_tick : fine_tick; }

class Stamps {
 public:
  Stamps(const local::Stamp& request, SharedPaths* shared, int start)
      : purpose_(request.purpose), with_links_(request.with_links), shared_(shared), start_(start) {}

  void pass_over_special_files() { passes_over_special_files_ = true; }
  OrErrno<void> add(const std::string& path);
  void outwait_tick() const { std::this_thread::sleep_for(tick_); }
  std::string digest() const {
    return links_.empty() ? digest_of(text_)
                          : digest_of(text_) + local::Stamp::before_links + digest_of(links_);
  }
  Duration last_change() const { return last_change_; }  // Of a regular file, since 1970.
  // One for each regular file, which stays the same if that is only renamed or given another mode.
  const std::vector<std::uint64_t>& contents() const { return contents_; }

 private:
  OrErrno<struct statx> status_of(const std::string& path) const;
  OrErrno<void> add_contents(const std::string& folder);
  void add_link(const fs::path& name, const struct statx& end);
  void add_links_on(const fs::path& path, const struct statx& end);
  void note_change(statx_timestamp time);

  const Purpose purpose_;
  const bool with_links_;
  bool passes_over_special_files_ = false;
  SharedPaths* const shared_;
  const int start_;
  std::string text_, links_;
  std::set<fs::path> tried_as_links_;
  std::vector<std::uint64_t> contents_;
  std::size_t files_ = 0, depth_ = 0;
  Duration tick_{}, last_change_{};
};

OrErrno<struct statx> Stamps::status_of(const std::string& path) const {
  const OrErrno<struct statx> found = fresh_status(shared_, start_, path);
  if (found && !S_ISREG(found->stx_mode) && !S_ISDIR(found->stx_mode))
    return tl::unexpected(local::has_no_stamp);
  return found;
}

// A device's number is left out, since each machine numbers its own mounts.
OrErrno<void> Stamps::add(const std::string& path) {
  if (++files_ > most_files || depth_ > deepest_folder) return tl::unexpected(E2BIG);
  OrErrno<struct statx> found = status_of(path);
  if (!found && found.error() == local::has_no_stamp && passes_over_special_files_) return {};
  // A broken link. Its folder's stamp covers the link itself, and its own changes if it is mended.
  if (!found && depth_ != 0 && (found.error() == ENOENT || found.error() == ENOTDIR)) {
    Writer{text_}(path);
    return {};
  }
  if (found && purpose_ == Purpose::outputs) {
    found = sync_at(start_, path).and_then([&] { return status_of(path); });
    // If the name is lost, so is the receipt's use, and nothing else.
    if (depth_ == 0) std::ignore = sync_at(start_, parent_of(path));
  }
  if (!found) return tl::unexpected(found.error());
  Writer{text_}(path, std::uint64_t{found->stx_ino}, std::uint64_t{found->stx_size},
                std::int64_t{found->stx_mtime.tv_sec}, found->stx_mtime.tv_nsec,
                std::int64_t{found->stx_ctime.tv_sec}, found->stx_ctime.tv_nsec);
  note_change(found->stx_ctime);
  if (with_links_ && depth_ == 0) add_links_on(path, *found);
  if (with_links_ && depth_ != 0) add_link(path, *found);
  if (S_ISREG(found->stx_mode)) {
    last_change_ = std::max(last_change_, since_1970(found->stx_ctime));
    const std::array<std::uint64_t, 4> content{found->stx_ino, found->stx_size,
                                               static_cast<std::uint64_t>(found->stx_mtime.tv_sec),
                                               found->stx_mtime.tv_nsec};
    contents_.push_back(XXH3_64bits(content.data(), sizeof content));
  }
  return S_ISDIR(found->stx_mode) ? add_contents(path) : OrErrno<void>();
}

OrErrno<void> Stamps::add_contents(const std::string& folder) {
  const auto names = names_in(start_, folder);
  if (!names) return tl::unexpected(names.error());
  ++depth_;
  for (const std::string& name : *names) {
    if (const OrErrno<void> added = add(fs::path(folder) / name); !added) return added;
  }
  --depth_;
  return {};
}

// `name` is on the way to `end`. A link on a machine's own disk has another stamp on each machine.
void Stamps::add_link(const fs::path& name, const struct statx& end) {
  struct statx link {};
  if (statx(start_, name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, &link) != 0 ||
      !S_ISLNK(link.stx_mode))
    return;
  const fs::path whole = fs::path(fmt::format("/proc/self/fd/{}", start_)) / name;
  const bool is_beside_end = link.stx_mnt_id == end.stx_mnt_id;
  if (is_beside_end || is_on_file_server(whole.parent_path()))
    Writer{links_}(std::uint64_t{link.stx_ino}, since_1970(link.stx_ctime));
  std::error_code error;
  const fs::path target = fs::read_symlink(whole, error);
  if (!error) add_links_on(name.parent_path() / target, end);
}

void Stamps::add_links_on(const fs::path& path, const struct statx& end) {
  fs::path way;
  for (const fs::path& name : path) {
    way /= name;
    if (tried_as_links_.insert(way).second) add_link(way, end);
  }
}

// A second change within one tick of the file's clock would leave its stamp as it is. That clock may be a
// server's, so no file is too old for this.
void Stamps::note_change(statx_timestamp time) {
  if (purpose_ == Purpose::comparison) return;
  tick_ = std::max(tick_, tick_of(time));
}

struct Outputs {
  std::vector<std::uint64_t> files;  // In order, as Stamps::contents.
  Duration last_change{};

  std::string digest() const { return digest_of(fmt::to_string(fmt::join(files, " "))); }
};

OrErrno<Outputs> look_at(const local::Stamp& outputs, SharedPaths* shared) {
  Stamps stamps(outputs, shared, AT_FDCWD);
  stamps.pass_over_special_files();
  for (const std::string& output : outputs.files) {
    const std::string path = fs::path(outputs.path) / output;
    if (const auto found = fresh_status(shared, AT_FDCWD, path); !found && found.error() == ENOENT) continue;
    if (const OrErrno<void> added = stamps.add(path); !added) return tl::unexpected(added.error());
  }
  stamps.outwait_tick();
  Outputs present{stamps.contents(), stamps.last_change()};
  std::ranges::sort(present.files);
  return present;
}

// What the file `unfinished` holds, as the words "ATTEMPT =LEFT FOREIGN...".
struct LastRun {
  std::uint32_t jobs_attempt = 0;  // 0 if any file may have been foreign.
  local::Provenance provenance;
};

fs::path unfinished_of(const local::StampRun& request) {
  return fs::path(request.path) / local::StampRun::unfinished;
}

// It is outside the folder of runs, where it would pass for a run.
fs::path draft_of(const local::StampRun& request) {
  return fs::path(request.path).parent_path() / (".draft-" + digest_of(request.path + request.run));
}

LastRun read_last_run(const local::StampRun& request, SharedPaths* shared) {
  const auto found = fresh_status(shared, AT_FDCWD, unfinished_of(request));
  if (!found) return {};
  LastRun last{request.jobs_attempt - 1, {.foreign = std::vector<std::uint64_t>()}};
  if (found->stx_size == 0) return last;  // Release 0.3.0 has left it.
  std::ifstream text(unfinished_of(request));
  std::string left;
  if (!(text >> last.jobs_attempt >> left) || last.jobs_attempt == 0) return {};
  last.provenance.left = left.substr(1);
  for (std::uint64_t file = 0; text >> file;) last.provenance.foreign->push_back(file);
  return text.eof() && !text.bad() ? last : LastRun{};
}

OrErrno<void> write_last_run(const local::StampRun& request, const local::Provenance& provenance) {
  const std::string text = provenance.foreign
                               ? fmt::format("{} ={} {}\n", request.jobs_attempt, provenance.left,
                                             fmt::join(*provenance.foreign, " "))
                               : "0\n";
  const fs::path draft = draft_of(request);
  return sync_at(AT_FDCWD, draft, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, text)
      .and_then([&]() -> OrErrno<void> {
        if (rename(draft.c_str(), unfinished_of(request).c_str()) != 0) return tl::unexpected(errno);
        return sync_at(AT_FDCWD, request.path);
      });
}

// By how much the file server's clock is surely ahead of ours, or behind it.
OrErrno<Duration> lead_of_server(const local::StampRun& request) {
  const auto now = [] { return Duration(std::chrono::system_clock::now().time_since_epoch()); };
  const Duration before = now();
  const auto probe = open_at(AT_FDCWD, draft_of(request), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW);
  if (!probe) return tl::unexpected(probe.error());
  return fresh_status(nullptr, AT_FDCWD, draft_of(request)).map([&](const struct statx& made) {
    const Duration time = since_1970(made.stx_ctime);
    return time - std::max(before - tick_of(made.stx_ctime), std::min(time, now()));
  });
}

// A run that is cut short together with its job may have no stamps, or early ones. But nothing of that run
// outlasted its job's attempt.
bool are_untouched_since(const LastRun& last, const Outputs& present, const local::StampRun& request) {
  const std::string& left = last.provenance.left;
  if (!left.empty() && !left.starts_with(left_with_job)) return left == present.digest();
  const std::uint32_t age = request.jobs_attempt - last.jobs_attempt;
  if (age != 0 && left == std::string(left_with_job) + present.digest()) return true;
  if (age == 0 || age > request.earlier_ends_ms.size()) return false;
  const OrErrno<Duration> lead = lead_of_server(request);
  return lead && (present.last_change - *lead) / 1ms <= request.earlier_ends_ms[age - 1];
}

std::vector<std::uint64_t> foreign_among(const Outputs& present, const local::StampRun& request,
                                         SharedPaths* shared) {
  if (present.files.empty()) return {};
  LastRun last;
  if (request.known) {
    last = {request.jobs_attempt, *request.known};
  } else if (!request.path.empty()) {
    last = read_last_run(request, shared);
  }
  if (!last.provenance.foreign || !are_untouched_since(last, present, request)) return present.files;
  std::vector<std::uint64_t> foreign;
  std::ranges::set_intersection(present.files, *last.provenance.foreign, std::back_inserter(foreign));
  return foreign;
}

// Gives whether the last run was cut short, and no other has ever begun to write these outputs.
// Invariant: `unfinished` is gone while a run has not been entered, as it may not be on a full disk.
OrErrno<bool> enter_run(const local::StampRun& request, const local::Provenance& provenance,
                        SharedPaths* shared) {
  const auto has_only = [shared](const std::string& folder, const std::set<std::string>& names) {
    return fresh_status(shared, AT_FDCWD, folder) && names_in(AT_FDCWD, folder) == names;
  };
  OrErrno<void> entered = provide_own_folder(fs::path(request.path).parent_path());
  bool follows_own_run =
      request.is_attempt && has_only(request.path, {request.run, std::string(local::StampRun::unfinished)});
  if (request.is_attempt && !follows_own_run) {
    entered = unlink_file({unfinished_of(request)}, shared)
                  .and_then([&](const local::Reply&) { return entered; })
                  .and_then([&] { return add_files(request.path, {request.run}); });
  }
  if (request.is_attempt) entered = entered.and_then([&] { return write_last_run(request, provenance); });
  for (const std::string& writers : request.writers) {
    entered = entered.and_then([&] { return add_files(writers, {request.run}); });
    follows_own_run = follows_own_run && has_only(writers, {request.run});
  }
  return entered.map([&] { return follows_own_run; });
}

using Finding = local::StampRun::Finding;

Finding begin_run(const local::StampRun& request, SharedPaths* shared) {
  local::Provenance provenance;
  if (request.is_attempt) {
    if (const OrErrno<Outputs> present = look_at(request.outputs, shared))
      provenance.foreign = foreign_among(*present, request, shared);
  }
  const bool has_foreign = !provenance.foreign || !provenance.foreign->empty();
  if (provenance.foreign && provenance.foreign->size() > most_foreign_files) provenance.foreign.reset();
  const bool follows_own_run = request.path.empty() || enter_run(request, provenance, shared).value_or(false);
  return {follows_own_run && !has_foreign, follows_own_run && has_foreign, std::move(provenance)};
}

// A run that has ended by itself must stay finished.
void amend_last_run(const local::StampRun& request, const local::Provenance& provenance,
                    SharedPaths* shared) {
  if (request.path.empty() || !fresh_status(shared, AT_FDCWD, unfinished_of(request))) return;
  // Without stamps from the job's end, the old record is still true.
  if (write_last_run(request, provenance) || provenance.left.starts_with(left_with_job)) return;
  std::ignore = unlink_file({unfinished_of(request)}, shared);
}

// What the request says that the run has left is only recorded. If we look, `may_resume` tells whether any
// output is there.
Finding leave_run(const local::StampRun& request, SharedPaths* shared) {
  local::Provenance provenance = request.known.value_or(local::Provenance{});
  bool has_any = false;
  if (provenance.left.empty()) {
    const OrErrno<Outputs> present = look_at(request.outputs, shared);
    provenance.left = present.map(&Outputs::digest).value_or("-");
    has_any = present && !present->files.empty();
  }
  amend_last_run(request, provenance, shared);
  return {.may_resume = has_any, .provenance = std::move(provenance)};
}

// A parked program knows which files are its own, so it is enough that none has changed.
Finding go_on_with_run(const local::StampRun& request, SharedPaths* shared) {
  if (!request.known || look_at(request.outputs, shared).map(&Outputs::digest) != request.known->left)
    return {};
  amend_last_run(request, {.foreign = request.known->foreign}, shared);
  return {.may_resume = true};
}

}  // namespace

// The walk makes sure of the names, and the forced statx of the attributes.
OrErrno<struct statx> fresh_status(SharedPaths* shared, int folder, const std::string& path) {
  if (shared != nullptr) {
    if (const auto reached = walk(*shared, {.path = path, .folder = folder}); !reached)
      return tl::unexpected(reached.error());
  }
  struct statx found {};
  if (statx(folder, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &found) != 0)
    return tl::unexpected(errno);
  return found;
}

OrErrno<local::Reply> take_stamps(const local::Stamp& request, SharedPaths* shared) {
  const std::optional<Route> route = route_of(Open{request.path, O_RDONLY});
  if (!route) return tl::unexpected(local::has_no_stamp);
  const OrErrno<os::Fd> start = open_at(route->folder, route->path, O_PATH | O_DIRECTORY);
  if (!start) return tl::unexpected(start.error());
  Stamps stamps(request, shared, start->get());
  for (const std::string& file : request.files) {
    if (const OrErrno<void> added = stamps.add(file); !added) return tl::unexpected(added.error());
  }
  stamps.outwait_tick();
  return local::Reply{.digest = stamps.digest()};
}

OrErrno<local::Reply> make_receipt(const local::MakeReceipt& receipt) {
  const std::string folder = fs::path(receipt.path).parent_path();
  const std::string name = fs::path(receipt.path).filename();
  const OrErrno<os::Fd> own = os::enter_own_folder(folder);
  return own
      .and_then([&](const os::Fd& start) {
        return sync_at(start.get(), name, O_WRONLY | O_CREAT | O_NOFOLLOW, receipt.text);
      })
      .and_then([&] { return sync_at(own->get(), "."); })
      .map([&] {
        std::ignore = sync_at(AT_FDCWD, parent_of(folder));  // The user may have no right to read it.
        return local::Reply{};
      });
}

OrErrno<local::Reply> stamp_run(const local::StampRun& request, SharedPaths* shared) {
  switch (request.step) {
    case local::StampRun::Step::begin: return local::Reply{.digest = encode(begin_run(request, shared))};
    case local::StampRun::Step::leave: return local::Reply{.digest = encode(leave_run(request, shared))};
    case local::StampRun::Step::go_on: return local::Reply{.digest = encode(go_on_with_run(request, shared))};
  }
  return tl::unexpected(EINVAL);
}

OrErrno<local::Reply> unlink_file(const local::Unlink& request, SharedPaths* shared) {
  if (shared != nullptr) {
    if (const auto reached = walk(*shared, {request.path, Route::Aim::name, /*follows_last=*/false});
        !reached)
      return tl::unexpected(reached.error());
  }
  if (unlink(request.path.c_str()) != 0 && errno != ENOENT) return tl::unexpected(errno);
  return {};
}

}  // namespace vproc::files

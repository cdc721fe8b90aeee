#include "files/receipts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <set>
#include <thread>

#include "files/operations.h"
#include "files/tmpdir.h"
#include "os/fd.h"
#include "os/own_folder.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using Purpose = local::Stamp::Purpose;

constexpr std::size_t most_files = 1'000'000;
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

class Stamps {
 public:
  Stamps(Purpose purpose, SharedPaths* shared, int start)
      : purpose_(purpose), shared_(shared), start_(start) {}

  OrErrno<void> add(const std::string& path);
  void outwait_tick() const { std::this_thread::sleep_for(tick_); }
  std::string digest() const { return digest_of(text_); }
  // One for each regular file, which stays the same if that is only renamed or given another mode.
  const std::vector<std::uint64_t>& contents() const { return contents_; }

 private:
  OrErrno<struct statx> status_of(const std::string& path) const;
  OrErrno<void> add_contents(const std::string& folder);
  void note_change(statx_timestamp time);

  const Purpose purpose_;
  SharedPaths* const shared_;
  const int start_;
  std::string text_;
  std::vector<std::uint64_t> contents_;
  std::size_t files_ = 0, depth_ = 0;
  Duration tick_{};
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
  if (S_ISREG(found->stx_mode)) {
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

// A second change within one tick of the file's clock would leave its stamp as it is. That clock may be a
// server's, so no file is too old for this.
void Stamps::note_change(statx_timestamp time) {
  if (purpose_ == Purpose::comparison) return;
  tick_ = std::max(tick_, time.tv_nsec == 0 ? coarse_tick : fine_tick);
}

// In order, of those that exist.
OrErrno<std::vector<std::uint64_t>> contents_of(const local::Stamp& outputs, SharedPaths* shared) {
  Stamps stamps(outputs.purpose, shared, AT_FDCWD);
  for (const std::string& output : outputs.files) {
    const std::string path = fs::path(outputs.path) / output;
    if (const auto found = fresh_status(shared, AT_FDCWD, path); !found && found.error() == ENOENT) continue;
    if (const OrErrno<void> added = stamps.add(path); !added) return tl::unexpected(added.error());
  }
  stamps.outwait_tick();
  std::vector<std::uint64_t> contents = stamps.contents();
  std::ranges::sort(contents);
  return contents;
}

// Whether the outputs are still just what this run first found, as another job may have left them.
OrErrno<bool> has_inherited_outputs(const local::StampRun& request, SharedPaths* shared) {
  const auto present = contents_of(request.outputs, shared);
  if (!present || present->empty()) return !present;
  const fs::path folder = fs::path(request.path).parent_path();
  const std::string mark = ".found-" + digest_of(request.run + encode(*present));
  if (!fresh_status(shared, AT_FDCWD, fs::path(request.path) / request.run))
    return add_files(folder, {mark}).map([] { return true; });
  const auto found = fresh_status(shared, AT_FDCWD, folder / mark);
  return found || found.error() != ENOENT;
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
  Stamps stamps(request.purpose, shared, start->get());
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

// Invariant: `unfinished` is gone while a run has not been entered, as it may not be on a full disk.
OrErrno<local::Reply> stamp_run(const local::StampRun& request, SharedPaths* shared) {
  const fs::path runs = request.path;
  const std::string unfinished(local::StampRun::unfinished);
  const auto has_only = [shared](const std::string& folder, const std::set<std::string>& names) {
    return fresh_status(shared, AT_FDCWD, folder) && names_in(AT_FDCWD, folder) == names;
  };
  OrErrno<void> entered = provide_own_folder(runs.parent_path());
  const OrErrno<bool> are_inherited = request.is_attempt ? has_inherited_outputs(request, shared) : false;
  if (!are_inherited) entered = tl::unexpected(are_inherited.error());
  bool may_resume = request.is_attempt && has_only(runs, {request.run, unfinished});
  if (request.is_attempt && !may_resume) {
    entered = unlink_file({runs / unfinished}, shared)
                  .and_then([&](const local::Reply&) { return entered; })
                  .and_then([&] {
                    return add_files(runs, {request.run, unfinished});
                  });
  }
  for (const std::string& writers : request.writers) {
    entered = entered.and_then([&] { return add_files(writers, {request.run}); });
    may_resume = may_resume && has_only(writers, {request.run});
  }
  return entered.map(
      [&] { return local::Reply{.digest = may_resume && !*are_inherited ? request.run : ""}; });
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

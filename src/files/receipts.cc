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

std::string digest_of(std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

Duration since_1970(statx_timestamp time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }
Duration tick_of(statx_timestamp time) { return time.tv_nsec == 0 ? coarse_tick : fine_tick; }

class Stamps {
 public:
  Stamps(const local::Stamp& request, SharedPaths* shared, int start)
      : purpose_(request.purpose),
        with_links_(request.with_links),
        passes_over_special_files_(request.is_of_each),
        shared_(shared),
        start_(start),
        has_log_(!request.log.empty()) {
    if (has_log_) log_ = fresh_status(shared, start, request.log);
  }

  OrErrno<void> add(const std::string& path);
  Duration tick() const { return tick_; }  // To be waited out.
  std::string digest() const {
    return links_.empty() ? digest_of(text_)
                          : digest_of(text_) + local::Stamp::before_links + digest_of(links_);
  }

 private:
  OrErrno<struct statx> status_of(const std::string& path) const;
  OrErrno<void> add_contents(const std::string& folder);
  void add_link(const fs::path& name, const struct statx& end);
  void add_links_on(const fs::path& path, const struct statx& end);
  void note_change(statx_timestamp time);
  bool is_log(const struct statx& file) const {
    return log_ && std::tie(file.stx_ino, file.stx_dev_major, file.stx_dev_minor) ==
                       std::tie(log_->stx_ino, log_->stx_dev_major, log_->stx_dev_minor);
  }

  const Purpose purpose_;
  const bool with_links_, passes_over_special_files_;
  SharedPaths* const shared_;
  const int start_;
  const bool has_log_;
  OrErrno<struct statx> log_ = tl::unexpected(ENOENT);
  std::string text_, links_;
  std::set<fs::path> tried_as_links_;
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
  if (!found && found.error() == local::has_no_stamp && passes_over_special_files_ && depth_ != 0) return {};
  // A broken link. Its folder's stamp covers the link itself, and its own changes if it is mended.
  if (!found && depth_ != 0 && (found.error() == ENOENT || found.error() == ENOTDIR)) {
    Writer{text_}(path);
    return {};
  }
  if (found && depth_ != 0 && is_log(*found)) return {};
  if (found && has_log_ && S_ISDIR(found->stx_mode)) {
    Writer{text_}(path, std::uint64_t{found->stx_ino});
    return add_contents(path);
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
  return S_ISDIR(found->stx_mode) ? add_contents(path) : OrErrno<void>();
}

OrErrno<void> Stamps::add_contents(const std::string& folder) {
  const auto names = names_in(start_, folder);
  if (!names) return tl::unexpected(names.error());
  ++depth_;
  for (const std::string& name : *names) {
    const std::size_t depth = depth_;
    const OrErrno<void> added = add(fs::path(folder) / name);
    if (!added && added.error() != ENOENT && added.error() != ESTALE) return added;
    if (!added) Writer{text_}(name);  // Another program has just removed it.
    depth_ = depth;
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

std::string stamp_of_one(const local::Stamp& request, const std::string& file, SharedPaths* shared, int start,
                         Duration& tick) {
  Stamps stamps(request, shared, start);
  const OrErrno<void> added = stamps.add(file);
  tick = std::max(tick, stamps.tick());
  if (added) return stamps.digest();
  const auto found = fresh_status(shared, start, file);
  const bool is_missing = !found && (found.error() == ENOENT || found.error() == ENOTDIR);
  return is_missing ? std::string(local::Stamp::missing) : local::Stamp::unknown(added.error());
}

}  // namespace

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

// The walk makes sure of the names, and the forced statx of the attributes.
OrErrno<struct statx> fresh_status(SharedPaths* shared, int folder, const std::string& path) {
  if (shared != nullptr) {
    if (const auto reached = walk(*shared, {.path = path, .folder = folder, .is_own_look = true}); !reached)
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
  if (request.is_of_each) {
    std::vector<std::string> each;
    each.reserve(request.files.size());
    Duration tick{};
    for (const std::string& file : request.files)
      each.push_back(stamp_of_one(request, file, shared, start->get(), tick));
    std::this_thread::sleep_for(tick);
    return local::Reply{.digest = encode(each)};
  }
  Stamps stamps(request, shared, start->get());
  for (const std::string& file : request.files) {
    if (const OrErrno<void> added = stamps.add(file); !added) return tl::unexpected(added.error());
  }
  std::this_thread::sleep_for(stamps.tick());
  return local::Reply{.digest = stamps.digest()};
}

OrErrno<local::Reply> make_receipt(const local::MakeReceipt& receipt, int more_flags) {
  const std::string folder = fs::path(receipt.path).parent_path();
  const std::string name = fs::path(receipt.path).filename();
  const OrErrno<os::Fd> own = os::enter_own_folder(folder);
  return own
      .and_then([&](const os::Fd& start) {
        return sync_at(start.get(), name, O_WRONLY | O_CREAT | O_NOFOLLOW | more_flags, receipt.text);
      })
      .and_then([&] { return sync_at(own->get(), "."); })
      .map([&] {
        std::ignore = sync_at(AT_FDCWD, parent_of(folder));  // The user may have no right to read it.
        return local::Reply{};
      });
}

// A full disk may take the file and not its text. That costs only the answer to a second request.
OrErrno<local::Reply> make_claim(const local::Claim& claim) {
  const OrErrno<os::Fd> own = os::enter_own_folder(fs::path(claim.path).parent_path());
  if (!own) return tl::unexpected(own.error());
  const std::string name = fs::path(claim.path).filename();
  const OrErrno<os::Fd> made = open_at(own->get(), name, O_WRONLY | O_CREAT | O_EXCL);
  if (made) std::ignore = write(made->get(), claim.claimant.data(), claim.claimant.size());
  if (made || made.error() != EEXIST) return made.map([](const os::Fd&) { return local::Reply{}; });
  std::string holder;
  std::ifstream(os::path_through(*own) + '/' + name) >> holder;
  if (holder.empty() || holder != claim.claimant) return tl::unexpected(EEXIST);
  return {};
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

#include "files/shared_paths.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <array>
#include <filesystem>

#include "files/interpreter.h"

namespace vproc::files {
namespace {

constexpr std::size_t most_fresh = 1 << 18;  // Beyond that, things are refreshed again.
constexpr std::size_t most_interpreters_known = 1024;
constexpr Duration settling_time = 2s;

struct Version {
  std::uint64_t digest = 0;
  bool is_settled = false;  // A time that may still be the server's present one cannot show the next change.
};

// Empty if it has no pages.
std::optional<Version> version_of(int folder, const char* path) {
  struct statx file {};
  if (statx(folder, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &file) != 0 ||
      !S_ISREG(file.stx_mode) || file.stx_size == 0)
    return std::nullopt;
  const std::array<std::uint64_t, 6> marks{file.stx_dev_major,
                                           file.stx_dev_minor,
                                           file.stx_ino,
                                           file.stx_size,
                                           static_cast<std::uint64_t>(file.stx_ctime.tv_sec),
                                           file.stx_ctime.tv_nsec};
  return Version{
      XXH3_64bits(marks.data(), sizeof marks),
      file.stx_ctime.tv_sec * 1s + settling_time <= std::chrono::system_clock::now().time_since_epoch()};
}

// Advice drops no page that some process has mapped. But NFS unmaps them all before a direct read. Other file
// systems may refuse such a read, and need none.
void unmap_pages(const os::Fd& file) {
  char byte = 0;
  if (fcntl(file.get(), F_SETFL, O_DIRECT) == 0) std::ignore = pread(file.get(), &byte, 1, 0);
}

}  // namespace

OrErrno<struct statx> glance(int folder, const char* path) {
  struct statx thing {};
  constexpr unsigned wanted = STATX_TYPE | STATX_INO | STATX_NLINK | STATX_MNT_ID;
  if (statx(folder, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, wanted, &thing) != 0)
    return tl::unexpected(errno);
  return thing;
}

os::Fd reopen_to_read(int fd) {
  const std::string link = in_proc(this_process, fmt::format("fd/{}", fd));
  return os::Fd(open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

// The program's own opening may have a lock, which must not outlast it. If the file's mode forbids a new
// one, NFS still sends the pages before it tells the file's time.
OrErrno<void> send_pages(int fd) {
  const os::Fd opened = reopen_to_read(fd);
  struct statx status {};
  const int result = opened ? fdatasync(opened.get())
                            : statx(fd, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MTIME, &status);
  const bool is_removed = result != 0 && (errno == ESTALE || errno == ENOENT);
  return result == 0 || is_removed ? OrErrno<void>() : tl::unexpected(errno);
}

OrErrno<mounts::Verdict> SharedPaths::verdict_behind(pid_t thread, int fd) {
  mounts_.forget_if_changed();
  return glance(AT_FDCWD, in_proc(thread, fmt::format("fd/{}", fd)).c_str())
      .and_then([&](const struct statx& thing) { return mounts_.verdict_on(thing, thread); });
}

OrErrno<bool> SharedPaths::is_cached(const struct statx& thing, pid_t thread, int fd) {
  if (!S_ISDIR(thing.stx_mode) && (!S_ISREG(thing.stx_mode) || thing.stx_nlink == 0)) return false;
  mounts_.forget_if_changed();
  return mounts_.verdict_on(thing, thread).map([&](const mounts::Verdict& verdict) {
    if (verdict.coherence != mounts::Coherence::refreshable) return false;
    std::error_code ignored;
    const std::string path =
        std::filesystem::read_symlink(in_proc(thread, fmt::format("fd/{}", fd)), ignored);
    return !mounts_.declared().is_unchanging(path);
  });
}

SharedPaths::Inode SharedPaths::inode_of(const struct statx& thing) {
  return {thing.stx_dev_major, thing.stx_dev_minor, thing.stx_ino};
}

bool SharedPaths::is_fresh(const struct statx& thing) {
  const std::scoped_lock lock(mutex_);
  return fresh_in_ == epoch() && fresh_.contains(inode_of(thing));
}

// It counts for the epoch in which it began. Asking for a time as well would make NFS flush the file.
OrErrno<void> SharedPaths::refresh(int fd, const struct statx& thing) {
  if (is_fresh(thing)) return {};
  const Epoch began_in = epoch();
  for (struct statx fresh{}; statx(fd, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &fresh) != 0;) {
    if (errno == ESTALE || errno == ENOENT || errno == EACCES) return {};
    if (errno != EINTR) return tl::unexpected(errno);
  }
  const std::scoped_lock lock(mutex_);
  if (began_in != epoch()) return {};
  if (std::exchange(fresh_in_, began_in) != began_in || fresh_.size() >= most_fresh) fresh_.clear();
  fresh_.insert(inode_of(thing));
  return {};
}

OrErrno<void> SharedPaths::refresh_open_file(int fd) {
  const auto file = glance(fd);
  if (!file) return {};  // The call that is to use it will find that too.
  const OrErrno<bool> is_due = is_cached(*file, this_process, fd);
  if (!is_due || !*is_due) return is_due.map([](bool) {});
  std::error_code ignored;
  const std::string path =
      std::filesystem::read_symlink(in_proc(this_process, fmt::format("fd/{}", fd)), ignored);
  const Wait wait(*this, path);
  return refresh(fd, *file).and_then([&] { return drop_stale_pages(fd); });
}

bool SharedPaths::may_have_stale_pages(int folder, const char* path) const {
  const std::optional<Version> version = version_of(folder, path);
  return version && (dropped_.empty() || dropped_[version->digest % dropped_.size()] != version->digest);
}

OrErrno<void> SharedPaths::drop_stale_pages(int fd) {
  const std::optional<Version> version = version_of(fd, "");
  if (!version || !may_have_stale_pages(fd)) return {};
  const os::Fd opened = reopen_to_read(fd);
  if (!opened && is_no_answer(errno)) return tl::unexpected(errno);
  if (opened) unmap_pages(opened);
  // One that cannot be read may be open for writing.
  if (posix_fadvise(opened ? opened.get() : fd, 0, 0, POSIX_FADV_DONTNEED) != 0) return {};
  if (version->is_settled && !dropped_.empty()) dropped_[version->digest % dropped_.size()] = version->digest;
  return {};
}

std::optional<std::string> SharedPaths::known_interpreter(int fd) {
  const std::optional<Version> version = version_of(fd, "");
  const std::scoped_lock lock(mutex_);
  const auto known = version ? interpreters_.find(version->digest) : interpreters_.end();
  return known != interpreters_.end() ? std::optional(known->second) : std::nullopt;
}

std::string SharedPaths::read_interpreter(int fd) {
  const std::optional<Version> version = version_of(fd, "");
  const os::Fd program = reopen_to_read(fd);
  std::string name = interpreter_named_in(program.get());
  const std::scoped_lock lock(mutex_);
  if (interpreters_.size() >= most_interpreters_known) interpreters_.clear();
  if (program && version && version->is_settled) interpreters_[version->digest] = name;
  return name;
}

SharedPaths::Wait::Wait(SharedPaths& shared, std::string path) : shared_(shared) {
  const std::scoped_lock lock(shared_.mutex_);
  place_ = shared_.waits_.emplace(shared_.waits_.end(), std::chrono::steady_clock::now(), std::move(path));
}

SharedPaths::Wait::~Wait() {
  const std::scoped_lock lock(shared_.mutex_);
  shared_.waits_.erase(place_);
}

std::optional<std::string> SharedPaths::path_awaited_for(Duration time) {
  const std::scoped_lock lock(mutex_);
  if (waits_.empty() || std::chrono::steady_clock::now() - waits_.front().first < time) return std::nullopt;
  return waits_.front().second;
}

}  // namespace vproc::files

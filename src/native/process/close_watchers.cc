#include "native/process/close_watchers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <filesystem>

#include "native/process/surroundings.h"
#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

constexpr Duration shortest_life = 250ms;  // Of what a search has found.
constexpr int life_in_searches = 50;       // So that they take little of a processor.
// A process that waits for a file server inside execve holds up a search, which must not hold up a move.
constexpr Duration longest_wait = 500ms;
constexpr agent::Workers::Lane lane = ~agent::Workers::Lane{0};
constexpr agent::PromptCalls::Lock lock_of_folders = ~agent::PromptCalls::Lock{1};

// "inotify wd:1 ino:9e7e sdev:800013 mask:8 ignored_mask:0". fanotify's lines and its bit are alike.
void add_watches(std::string_view info, std::set<std::uint64_t>& watched) {
  for (const std::string_view line : procfs::split(info, '\n')) {
    if ((procfs::field(line, " mask:", 16) & IN_CLOSE_WRITE) != 0)
      watched.insert(procfs::field(line, " ino:", 16));
  }
}

// Our own processes watch nothing, and a daemon has thousands of descriptors.
std::set<std::uint64_t> find_watched() {
  std::set<std::uint64_t> watched;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const auto pid = static_cast<pid_t>(procfs::field(entry->path().filename().native(), ""));
    if (pid == 0 || procfs::read(pid, "comm").starts_with("vpd")) continue;
    for (const int fd : procfs::numbers_in(pid, "fd")) {
      const std::string name = procfs::read_link(pid, fmt::format("fd/{}", fd));
      if (name == "anon_inode:inotify" || name == "anon_inode:[fanotify]")
        add_watches(procfs::read(pid, fmt::format("fdinfo/{}", fd)), watched);
    }
  }
  return watched;
}

bool writes_a_file(pid_t pid) {
  return std::ranges::any_of(procfs::numbers_in(pid, "fd"), [pid](int fd) {
    return is_written(pid, fd) && procfs::inode_behind(pid, fd).value_or(procfs::Inode{}).type == S_IFREG;
  });
}

}  // namespace

bool CloseWatchers::are_known_for(pid_t pid) {
  const Instant now = timers_.now();
  if (now < stale_at_ || (searching_since_ && now - *searching_since_ >= longest_wait) || !writes_a_file(pid))
    return true;
  if (!searching_since_) search();
  return false;
}

void CloseWatchers::search() {
  searching_since_ = timers_.now();
  const auto work = []() -> OrErrno<Inodes> { return find_watched(); };
  agent_.workers().run(lane, work, lifetime_.guard([this](OrErrno<Inodes> found) {
    if (found) watched_ = std::move(*found);
    const Instant now = std::chrono::steady_clock::now();
    const Duration took = std::min<Duration>(now - *searching_since_, longest_wait);
    stale_at_ = now + std::max(shortest_life, life_in_searches * took);
    searching_since_.reset();
  }));
}

// Devices are not compared, since some file systems show inotify another number than stat.
bool CloseWatchers::may_watch(const std::string& path, std::uint64_t inode) const {
  if (watched_.empty() || watched_.contains(inode)) return !watched_.empty();
  const auto look = [folder = path.substr(0, path.rfind('/') + 1)] {
    struct statx found {};
    statx(AT_FDCWD, folder.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &found);
    return found.stx_ino;
  };
  const auto folder = agent_.prompt_calls().attempt(lock_of_folders, look);
  return !folder || watched_.contains(*folder);
}

}  // namespace vproc::native

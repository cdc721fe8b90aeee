#include "native/process/close_watchers.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <boost/asio/steady_timer.hpp>

#include "native/process/surroundings.h"
#include "native/trace/procfs.h"
#include "os/close_watches.h"

namespace vproc::native {
namespace {

constexpr Duration shortest_life = 250ms;  // Of what a search has found.
constexpr int life_in_searches = 50;       // So that they take little of a processor.
// A process that waits for a file server inside execve holds up a search, which must not hold up a move.
constexpr Duration longest_wait = 500ms;
constexpr Duration look_interval = 5ms;
constexpr agent::Workers::Lane lane = ~agent::Workers::Lane{0};
constexpr agent::PromptCalls::Lock lock_of_folders = ~agent::PromptCalls::Lock{1};

std::set<std::uint64_t> receive_inodes(const os::Fd& socket) {
  std::set<std::uint64_t> inodes;
  while (const auto some = decode<std::vector<std::uint64_t>>(os::receive_parcel(socket.get()).bytes))
    inodes.insert(some->begin(), some->end());
  return inodes;
}

bool writes_a_file(pid_t pid) {
  return std::ranges::any_of(procfs::numbers_in(pid, "fd"), [pid](int fd) {
    return is_written(pid, fd) && procfs::inode_behind(pid, fd).value_or(procfs::Inode{}).type == S_IFREG;
  });
}

}  // namespace

bool CloseWatchers::are_known(Instant now) const {
  return now < stale_at_ || (searching_since_ && now - *searching_since_ >= longest_wait);
}

bool CloseWatchers::are_known_for(pid_t pid) {
  if (are_known(timers_.now()) || !writes_a_file(pid)) return true;
  if (!searching_since_) search();
  return false;
}

void CloseWatchers::find_for(int fd, const std::function<void(bool)>& done) {
  const int flags = fcntl(fd, F_GETFL);
  const auto file = procfs::inode_behind(procfs::self, fd);
  if (!file || file->type != S_IFREG || (flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0)
    return done(false);
  if (are_known(std::chrono::steady_clock::now()))
    return done(may_watch(procfs::read_link(procfs::self, fmt::format("fd/{}", fd)), file->number));
  if (!searching_since_) search();
  const auto pause = std::make_shared<boost::asio::steady_timer>(agent_.loop(), look_interval);
  pause->async_wait(
      lifetime_.guard([this, pause, fd, done](const boost::system::error_code&) { find_for(fd, done); }));
}

void CloseWatchers::search() {
  searching_since_ = std::chrono::steady_clock::now();
  const auto roots = std::make_shared<os::Fd>();
  if (agent_.is_fenced())
    *roots = agent_.start_search_for_close_watches().value_or(agent::Agent::Helper{}).socket;
  const auto work = [roots]() -> OrErrno<Inodes> {
    return *roots ? receive_inodes(*roots) : os::find_close_watches();
  };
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

#include "native/process/close_watchers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "native/process/surroundings.h"
#include "native/trace/procfs.h"
#include "os/close_watches.h"

namespace vproc::native {
namespace {

constexpr Duration shortest_life = 250ms;  // Of what a search has found.
constexpr int life_in_searches = 50;       // So that they take little of a processor.
// A process that waits for a file server inside execve holds up a search, which must not hold up a move.
constexpr Duration longest_wait = 500ms;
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

bool CloseWatchers::are_known_for(pid_t pid) {
  const Instant now = timers_.now();
  if (now < stale_at_ || (searching_since_ && now - *searching_since_ >= longest_wait) || !writes_a_file(pid))
    return true;
  if (!searching_since_) search();
  return false;
}

void CloseWatchers::search() {
  searching_since_ = timers_.now();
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

#include "native/process/close_watchers.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "native/trace/procfs.h"
#include "os/close_watches.h"

namespace vproc::native {
namespace {

constexpr agent::Workers::Lane lane = ~agent::Workers::Lane{0};
constexpr agent::PromptCalls::Lock lock_of_folders = ~agent::PromptCalls::Lock{1};

// An empty list is the last. A searcher that dies before it has proved nothing.
CloseWatchers::Inodes receive_inodes(const os::Fd& socket) {
  CloseWatchers::Inodes inodes;
  while (const auto some = decode<std::vector<std::uint64_t>>(os::receive_parcel(socket.get()).bytes)) {
    if (some->empty()) return inodes;
    inodes.insert(some->begin(), some->end());
  }
  return {os::any_inode};
}

}  // namespace

void CloseWatchers::search(std::function<void(const Inodes&)> done) {
  waiting_.push_back(std::move(done));
  if (served_.empty()) begin();
}

void CloseWatchers::begin() {
  served_ = std::exchange(waiting_, {});
  const auto roots = std::make_shared<os::Fd>();
  if (agent_.is_fenced())
    *roots = agent_.start_search_for_close_watches().value_or(agent::Agent::Helper{}).socket;
  const auto work = [roots]() -> OrErrno<Inodes> {
    return *roots ? receive_inodes(*roots) : os::find_close_watches();
  };
  agent_.workers().run(lane, work, lifetime_.guard([this](const OrErrno<Inodes>& found) {
    const Inodes watched = found.value_or(Inodes{os::any_inode});
    for (const auto& done : served_) done(watched);
    served_.clear();
    if (!waiting_.empty()) begin();
  }));
}

void CloseWatchers::find_for(int fd, const std::function<void(bool)>& done) {
  const int flags = fcntl(fd, F_GETFL);
  const auto file = procfs::inode_behind(procfs::self, fd);
  if (!file || file->type != S_IFREG || (flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0)
    return done(false);
  search([this, done, path = procfs::read_link(procfs::self, fmt::format("fd/{}", fd)),
          inode = file->number](const Inodes& watched) { done(may_watch(watched, path, inode)); });
}

// Devices are not compared, since some file systems show inotify another number than stat.
bool CloseWatchers::may_watch(const Inodes& watched, const std::string& path, std::uint64_t inode) const {
  if (watched.empty() || watched.contains(inode) || watched.contains(os::any_inode)) return !watched.empty();
  const auto look = [folder = path.substr(0, path.rfind('/') + 1)] {
    struct statx found {};
    statx(AT_FDCWD, folder.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &found);
    return found.stx_ino;
  };
  const auto folder = agent_.prompt_calls().attempt(lock_of_folders, look);
  return !folder || watched.contains(*folder);
}

}  // namespace vproc::native

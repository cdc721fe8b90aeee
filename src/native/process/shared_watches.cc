#include "native/process/shared_watches.h"

#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {

void SharedWatches::add(std::uint64_t inode, std::string path) {
  paths_[inode] = std::move(path);
  if (has_spread_) note_spread();
}

// A watch's line in fdinfo is like "inotify wd:1 ino:9e7e sdev:800013 mask:8".
void SharedWatches::note_spread() {
  has_spread_ = true;
  if (paths_.empty()) return;
  for (const auto& [self, process] : services_.processes) {
    if (!process->is_running() || process->is_starting()) continue;
    std::string watches;
    const bool has_seen = look_at_descriptors(*process, [&](pid_t tid, int fd) {
      if (procfs::read_link(tid, fmt::format("fd/{}", fd)) == "anon_inode:inotify")
        watches += procfs::read(tid, fmt::format("fdinfo/{}", fd));
    });
    const auto watched = std::ranges::find_if(paths_, [&](const auto& entry) {
      return !has_seen || watches.find(fmt::format(" ino:{:x} ", entry.first)) != std::string::npos;
    });
    if (watched == paths_.end()) continue;
    process->self().add_notice(
        {fmt::format("a program watches {} by inotify, which cannot report what its job now does on another "
                     "machine: have it poll, or keep the job on one with `vp run --place here`",
                     watched->second)});
  }
  paths_.clear();
}

}  // namespace vproc::native

#include "native/process/raised_events.h"

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "native/trace/procfs.h"
#include "os/fd.h"

namespace vproc::native {

// "inotify wd:1 ino:9e7e sdev:800013 mask:2 ..."
int number_of_watch(const RaisedEvents::Watch& watch) {
  const std::string info = procfs::read(watch.program, fmt::format("fdinfo/{}", watch.instance));
  for (const std::string_view line : procfs::split(info, '\n')) {
    if (line.starts_with("inotify ") && procfs::field(line, " ino:", 16) == watch.inode)
      return static_cast<int>(procfs::field(line, " wd:", 16));
  }
  return -1;
}

RaisedEvents::Decoy::~Decoy() { std::ignore = std::remove(path.c_str()); }

bool RaisedEvents::Decoy::is_in(pid_t tid, int descriptor) const {
  return syscall(SYS_kcmp, getpid(), tid, KCMP_FILE, instance.get(), descriptor) == 0;
}

bool RaisedEvents::raise(const Watch& watch, const std::string& name, const std::string& disk) {
  const int true_number = number_of_watch(watch);
  if (true_number < 0) return true;
  auto decoy = std::ranges::find_if(decoys_, [&](const Decoy& known) {
    return known.true_number == true_number && known.is_in(watch.program, watch.instance);
  });
  if (decoy == decoys_.end()) {
    std::string path = disk + "/vp-decoy-XXXXXX";
    const bool is_made =
        name.empty() ? os::Fd(mkostemp(path.data(), O_CLOEXEC)).get() >= 0 : mkdtemp(path.data()) != nullptr;
    if (!is_made) return false;
    decoy = decoys_.emplace(decoys_.end());
    decoy->watcher = watch.watcher;
    decoy->instance = RealFd::borrow(watch.program, watch.instance);
    decoy->path = path;
    decoy->number = inotify_add_watch(decoy->instance.get(), path.c_str(), IN_MODIFY);
    decoy->true_number = true_number;
  }
  if (decoy->number < 0) {
    decoys_.erase(decoy);
    return false;
  }
  const std::string path = name.empty() ? decoy->path : fmt::format("{}/{}", decoy->path, name);
  const os::Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IWUSR));
  const bool is_written = write(file.get(), "", 1) == 1;
  if (!name.empty()) unlink(path.c_str());
  return is_written;
}

void RaisedEvents::translate(pid_t tid, int instance, std::span<char> events) const {
  inotify_event event{};
  for (std::size_t at = 0; at + sizeof event <= events.size(); at += sizeof event + event.len) {
    std::memcpy(&event, &events[at], sizeof event);
    const auto decoy = std::ranges::find_if(
        decoys_, [&](const Decoy& known) { return known.number == event.wd && known.is_in(tid, instance); });
    if (decoy != decoys_.end()) event.wd = decoy->true_number;
    std::memcpy(&events[at], &event, sizeof event);
  }
}

void RaisedEvents::forget(Pid watcher) {
  std::erase_if(decoys_, [watcher](const Decoy& decoy) { return decoy.watcher == watcher; });
}

}  // namespace vproc::native

// The threads whose light calls may be screened, or needless traps let by, by a thread that has borrowed
// their listener: see trace/listener.h. Several threads may use this, and it may outlast the agent's
// Services.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "native/bridge/messages.h"
#include "native/trace/procfs.h"

namespace vproc::native {

struct Services;

class Regulars {
 public:
  explicit Regulars(const Services& services) : services_(services) {}

  void admit(pid_t tid, bridge::Key process) {
    const std::scoped_lock lock(mutex_);
    processes_[tid] = process;
  }
  void dismiss(pid_t tid) {
    const std::scoped_lock lock(mutex_);
    processes_.erase(tid);
    plain_files_.erase(tid);
  }
  void dismiss_all() {
    const std::scoped_lock lock(mutex_);
    processes_.clear();
    plain_files_.clear();
  }
  // Of a file whose reads and writes need nothing of us, though its number is watched.
  void note_plain_file(pid_t tid, int fd, const procfs::Inode& file) {
    const std::scoped_lock lock(mutex_);
    plain_files_[tid][fd] = file;
  }
  bool has_plain_file(pid_t tid, int fd) {
    std::unique_lock lock(mutex_);
    if (!plain_files_.contains(tid) || !plain_files_.at(tid).contains(fd)) return false;
    const procfs::Inode noted = plain_files_.at(tid).at(fd);
    lock.unlock();
    return procfs::inode_behind(tid, fd) == noted;
  }
  // False for any other thread. `test` is given the Services and the thread's process, and must not block.
  template <class Test>
  bool passes(pid_t tid, const Test& test) {
    const std::scoped_lock lock(mutex_);
    const auto regular = processes_.find(tid);
    return regular != processes_.end() && test(services_, regular->second);
  }

 private:
  std::mutex mutex_;
  const Services& services_;  // They dismiss all before they go.
  std::map<pid_t, bridge::Key> processes_;
  std::map<pid_t, std::map<int, procfs::Inode>> plain_files_;
};

}  // namespace vproc::native

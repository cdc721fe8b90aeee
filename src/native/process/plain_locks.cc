#include "native/process/plain_locks.h"

#include <fmt/format.h>
#include <unistd.h>

#include "native/trace/real_fd.h"

namespace vproc::native {

bool has_write_ahead_log(pid_t tid, int fd) {
  constexpr std::size_t read_version_at = 19;
  const RealFd file = RealFd::open(procfs::path(tid, fmt::format("fd/{}", fd)), O_RDONLY | O_NONBLOCK);
  std::string header(read_version_at + 1, '\0');
  return pread(file.get(), header.data(), header.size(), 0) == std::ssize(header) &&
         header.starts_with("SQLite format 3") && header[read_version_at] == 2;
}

// Another machine may put a database in WAL mode until the first lock has been taken, so it is looked at
// again before the second. If it has changed, it was locked during the first call, and so "locked" is a true
// answer.
PlainLocks::Verdict PlainLocks::judge(pid_t tid, int fd, const struct flock& lock) {
  constexpr off_t second_lock = sqlite_first_lock + 2;
  const auto file = procfs::inode_behind(tid, fd);
  if (!file || file->type != S_IFREG) return Verdict::needs_trap;
  const auto reads_at = [&](off_t start) { return lock.l_type == F_RDLCK && lock.l_start == start; };
  std::unique_lock guard(mutex_);
  const auto last = unchecked_.extract(tid);
  const bool is_plain = devices_.contains(file->device);
  guard.unlock();
  if (last && last.mapped() == *file && reads_at(second_lock) && has_write_ahead_log(tid, fd)) {
    guard.lock();
    unchecked_[tid] = *file;  // The loop may judge this call again.
    return Verdict::is_refused;
  }
  if (!is_plain) return Verdict::needs_trap;
  if (!reads_at(sqlite_first_lock)) return Verdict::goes_on;
  if (has_write_ahead_log(tid, fd)) return Verdict::needs_trap;
  guard.lock();
  unchecked_[tid] = *file;
  return Verdict::goes_on;
}

void PlainLocks::add_device(std::uint64_t device) {
  const std::scoped_lock guard(mutex_);
  devices_.insert(device);
}

void PlainLocks::clear() {
  const std::scoped_lock guard(mutex_);
  devices_.clear();
}

}  // namespace vproc::native

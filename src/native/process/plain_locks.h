// Decides which calls of F_SETLK may go on as they were asked. While no mount caches, a lock on a disk of the
// machine's own needs nothing of the agent afterwards. Several threads may use this.
#pragma once

#include <fcntl.h>

#include <map>
#include <mutex>
#include <set>

#include "native/trace/procfs.h"

namespace vproc::native {

inline constexpr off_t sqlite_first_lock = 0x4000'0000;

// Whether that is an SQLite database in WAL mode. The file is opened anew, for NFS to look again.
bool has_write_ahead_log(pid_t tid, int fd);

class PlainLocks {
 public:
  enum class Verdict : std::uint8_t { goes_on, needs_trap, is_refused };
  Verdict judge(pid_t tid, int fd, const struct flock& lock);

  void add_device(std::uint64_t device);
  void clear();

 private:
  std::mutex mutex_;
  std::set<std::uint64_t> devices_;
  std::map<pid_t, procfs::Inode>
      unchecked_;  // Threads between SQLite's first lock on a database and its second.
};

}  // namespace vproc::native

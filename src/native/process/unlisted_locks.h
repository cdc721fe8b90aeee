// The locks that a job's programs hold on this node and that /proc does not show. A FUSE file system that
// keeps its own locks tells the kernel nothing of them, so we note them as they are taken.
//
// Nothing announces a close. So a lock is taken to be held until it is given up, or until no program here has
// its file open.
#pragma once

#include <map>
#include <set>

#include "native/trace/procfs.h"

namespace vproc::native {

class UnlistedLocks {
 public:
  using OpenFiles = std::function<std::set<procfs::Inode>()>;  // Of all the job's programs on this node.
  // A record lock's owner is a real process. Other locks belong to an open file, whoever has it.
  static constexpr pid_t open_file = 0;

  UnlistedLocks(Timers& timers, OpenFiles open_files);

  // False once a lock on that file system has been seen in /proc.
  bool may_hide_locks(const procfs::Inode& file) const { return !listing_devices_.contains(file.device); }
  void on_listed(const procfs::Inode& file) { listing_devices_.insert(file.device); }

  void add(const procfs::Inode& file, pid_t owner, bool is_exclusive);
  void give_up(const procfs::Inode& file, pid_t owner);
  bool has(const procfs::Inode& file, pid_t owner) const { return locks_.contains({file, owner}); }

 private:
  struct Lock {
    bool may_have_other_holders = false;  // So one's unlocking does not end it.
    bool was_closed = false;              // At the last look, which a renumbering may have misled.
  };
  void forget_closed();

  OpenFiles open_files_;
  std::set<std::uint64_t> listing_devices_;
  std::map<std::pair<procfs::Inode, pid_t>, Lock> locks_;
  Timer look_timer_;
};

}  // namespace vproc::native

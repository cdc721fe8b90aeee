// The locks that a job's programs hold on this node and that /proc does not show. A FUSE file system that
// keeps its own locks tells the kernel nothing of them, so we note them as they are taken.
//
// Nothing announces a close. So a lock is taken to be held until it is given up, or until neither a program
// here nor the agent has its file open.
#pragma once

#include <sys/stat.h>

#include <map>
#include <set>

#include "native/trace/procfs.h"

namespace vproc::native {

class UnlistedLocks {
 public:
  using OpenFiles = std::function<std::set<procfs::Inode>()>;      // Of the job, on this node.
  using MayBeShared = std::function<bool(std::string_view path)>;  // With other machines.
  // A record lock's owner is a real process. Other locks belong to an open file, whoever has it.
  static constexpr pid_t open_file = 0;

  UnlistedLocks(Timers& timers, OpenFiles open_files, MayBeShared may_be_shared);

  // False once such a lock on that file system has been seen in /proc, where its kind is called `label`.
  bool may_hide(const procfs::Inode& file, const std::string& label) const {
    return !listed_.contains({file.device, label});
  }
  void on_listed(const procfs::Inode& file, const std::string& label);
  // True once such a lock has turned out to keep no other machine out of a shared file.
  bool is_kept_local(const procfs::Inode& file, const std::string& label) const {
    return file.type == S_IFREG && kept_local_.contains({file.device, label});
  }

  void add(const procfs::Inode& file, pid_t owner, pid_t taker, bool is_exclusive);
  // Anybody but its taker may be unlocking another opening of the file, which holds nothing.
  void give_up(const procfs::Inode& file, pid_t owner, pid_t caller);
  // The agent has called flock on a file that it serves. A program may be left as that file's only holder.
  // Gives ENOLCK if the lock is kept local, and otherwise 0.
  int note_served(int fd, int how);
  bool has(const procfs::Inode& file, pid_t owner) const { return locks_.contains({file, owner}); }

 private:
  struct Lock {
    pid_t taker = 0;
    bool may_have_other_holders = false;  // So one's unlocking does not end it.
    bool was_closed = false;              // At the last look, which a renumbering may have misled.
  };
  void forget_closed();

  OpenFiles open_files_;
  MayBeShared may_be_shared_;
  std::set<std::pair<std::uint64_t, std::string>> listed_, kept_local_;  // By device.
  std::map<std::pair<procfs::Inode, pid_t>, Lock> locks_;
  Timer look_timer_;
};

}  // namespace vproc::native

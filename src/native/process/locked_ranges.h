// The bytes that a job's programs on this node have locked, in files whose locks are claimed by ranges
// (ties/locks.h). A FUSE program may show a machine the locks of all machines, or only its own, and does not
// say which. So only this count tells whether a lock that it shows can be ours.
//
// It may have a lock that has ended, but lacks none that is held.
#pragma once

#include <map>

#include "native/trace/procfs.h"
#include "vproc/ties.h"

namespace vproc::native {

class LockedRanges {
 public:
  // The call's process and descriptor.
  struct Taker {
    pid_t process = 0;
    int fd = -1;
    procfs::Inode file;
    bool is_for_open_file = false;
  };
  // False only if every lock that it took must have ended with a close.
  using MayHaveFile = std::function<bool(const Taker&)>;

  explicit LockedRanges(MayHaveFile may_have_file) : may_have_file_(std::move(may_have_file)) {}

  // `type` is as for fcntl, and replaces what that owner had in the range.
  void set(const std::string& path, const Taker& taker, ByteRange range, int type);
  bool knows(const std::string& path) const { return files_.contains(path); }
  bool may_hold(const std::string& path, ByteRange range, bool only_for_writing);

 private:
  struct Piece {
    std::uint64_t end;
    bool is_for_writing;
  };
  struct Locks {
    Taker latest;
    std::map<std::uint64_t, Piece> pieces;  // By their starts. None overlap.

    void clear(ByteRange range);
    bool meet(ByteRange range, bool only_for_writing) const;
  };
  // A process, or one descriptor of it. An open file's lock that is given up through another one stays here.
  using Owner = std::pair<pid_t, int>;

  MayHaveFile may_have_file_;
  std::map<std::string, std::map<Owner, Locks>> files_;
};

}  // namespace vproc::native

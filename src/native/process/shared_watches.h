// inotify reports only what its own machine's kernel does. On a file server that is all of a job's changes
// only until the job *spreads*: until a process of it runs on another node, or another node keeps one of its
// logs. So a watch there is refused once the job has spread, and a job that spreads under one fails.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace vproc::native {

struct Services;

class SharedWatches {
 public:
  explicit SharedWatches(Services& services) : services_(services) {}

  bool has_spread() const { return has_spread_; }
  void add(std::uint64_t inode, std::string path);  // The kernel has made the watch.
  void note_spread();

 private:
  Services& services_;
  std::map<std::uint64_t, std::string> paths_;  // By inode. Some may be watched no longer.
  bool has_spread_ = false;
};

}  // namespace vproc::native

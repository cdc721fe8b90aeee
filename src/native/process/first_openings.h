// A move opens a folder anew, so that it can be used at full speed anywhere. But an flock belongs to the
// opening. So if other processes shared that, it stays at its home as a stream, and only flock is made on it.
#pragma once

#include <memory>
#include <vector>

#include "base/timers.h"
#include "native/trace/real_fd.h"
#include "streams/descriptors.h"

namespace vproc::native {

class Process;

// Those of one process.
class FirstOpenings {
 public:
  explicit FirstOpenings(const Process& process) : process_(process) {}

  void add(int fd, Stream first);  // Throws Refusal.
  void inherit(const FirstOpenings& parents);
  Stream behind(pid_t tid, int fd) const;  // Null unless that descriptor stands for one.
  // Closes are not trapped, and a lock lasts while we keep its opening. So this is also done at intervals.
  void drop_closed();
  void clear() { held_.clear(); }

 private:
  struct Folder {
    RealFd opening;  // Ours, of the new one.
    Stream first;
  };
  struct Held {
    std::shared_ptr<const Folder> folder;
    int fd = 0;  // Where it was last seen.
  };

  bool is_open(Held& held) const;
  void review_later();

  const Process& process_;
  std::vector<Held> held_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace vproc::native

// A write after `wait` has returned a pipe's last reader must bring SIGPIPE. But a dead node may have passed
// its end on, so the home keeps ours open until it knows (streams/home/readers_in_doubt.cc). The report of a
// death must not wait for that, and so writes do. Real programs write to the kernel's pipe unseen, so while
// any pipe is in doubt they all stop at each call.
#pragma once

#include <map>
#include <vector>

#include "base/timers.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
struct Services;

class PipesInDoubt {
 public:
  explicit PipesInDoubt(Services& services);

  // Our descriptors of their read ends. No program runs on unseen once this has returned.
  void add(const std::vector<int>& descriptors);
  bool empty() const { return pipes_.empty(); }
  bool has(pid_t tid, int fd) const;

  // A *leaver* is the original of a program that has been moved. It has its descriptors until it has ended.
  void note_leaver(const Process& process);
  bool has_leavers();

 private:
  void review();
  void forget_ended_leavers();

  Services& services_;
  struct Doubt {
    int descriptor = -1;
    bool is_named = true;  // By the daemon, at the last review.
  };
  std::map<procfs::Inode, Doubt> pipes_;
  std::vector<std::pair<pid_t, std::uint64_t>>
      leaving_threads_;  // With their start times, since IDs are reused.
  Timer timer_;
};

}  // namespace vproc::native

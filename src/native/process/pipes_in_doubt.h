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

  // A *leaver* is the original of a program that has been moved, or has become a shell. It has its
  // descriptors until it has ended.
  void note_leaver(Process& process);
  bool has_leavers();
  // But for one that the kernel has kept asleep for a second. One that only lacks a processor counts.
  bool has_leaver_with_pipe(Instant left_by);

 private:
  void review();
  void forget_ended_leavers();

  Services& services_;
  struct Doubt {
    int descriptor = -1;
    bool is_named = true;  // By the daemon, at the last review.
  };
  std::map<procfs::Inode, Doubt> pipes_;
  struct LeavingThread {
    pid_t tid = 0;
    std::uint64_t start_time = 0;  // IDs are reused.
    Instant left_at, runnable_at;
    bool has_pipe = false;
  };
  std::vector<LeavingThread> leaving_threads_;
  Timer timer_;
};

}  // namespace vproc::native

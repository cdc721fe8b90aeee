// Gives runnable processes a slice each. Users share the node's time equally, and so do the jobs of one user,
// however costly their slices are: each runs while it has credit, and gains a quantum of it each round
// (deficit round robin).
//
// Shares alone would not do for a job that mostly waits for answers: each of its messages would find the node
// in the middle of somebody's long slice. So after such a slice, all the jobs that have lately taken one rest
// for as long again, and the others have the node to themselves.
#pragma once

#include "base/timers.h"
#include "vproc/process/resident.h"
#include "vproc/process/users.h"

namespace vproc {

class Scheduler {
 public:
  explicit Scheduler(Core& core);

  void wake(Resident& resident);
  void wake(Pid pid);  // If it is here.
  void forget(Resident& resident);
  void remove(Resident& resident);  // It is leaving this node.
  bool run(std::size_t slices);     // False if it stopped because they took too long.
  bool is_slice_over() const;       // By the clock.

  // Charges a user, for as long as this object lives, with the time of work on a job outside its slices.
  class Stopwatch {
   public:
    Stopwatch(Scheduler& scheduler, const Job& job, std::optional<Uid> payer = {})
        : scheduler_(scheduler), job_(job), payer_(payer.value_or(job.uid)), began_(scheduler.now()) {}
    Stopwatch(const Stopwatch&) = delete;
    ~Stopwatch();

   private:
    Scheduler& scheduler_;
    const Job& job_;
    Uid payer_;
    Instant began_;
  };

  bool has_work() const { return !users_.empty(); }
  std::size_t runnable() const { return runnable_; }
  std::vector<Vproc*> running() const;

 private:
  Instant now() const;
  void charge(User& user, const Job& job, Duration time) const;
  void enqueue(Presence& job);
  void rest_after(Presence& job, Pid process, Duration slice);
  void end_rest();
  void step(Resident& resident);
  void swap_pproc(Resident& resident);

  Core& core_;
  Queue<User> users_;
  Queue<Presence> resting_;
  Timer rest_;  // Set during a rest.
  Instant slice_began_{};
  std::size_t runnable_ = 0;
  absl::btree_map<Pid, Resident*> ever_busy_;  // So that finding the busy ones visits no sleeping shell.
};

}  // namespace vproc

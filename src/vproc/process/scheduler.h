// Gives runnable processes a slice each. Users share the node's time equally, and so do the jobs of one user,
// however costly their slices are: each runs while it has credit, and gains a quantum of it each round
// (deficit round robin).
//
// Shares alone would not do for a job that mostly waits for answers: each of its messages would find the node
// in the middle of somebody's long slice. So after such a slice, all the jobs that have lately taken one rest
// for as long again, and the others have the node to themselves.
#pragma once

#include "base/event.h"
#include "base/timers.h"
#include "vproc/kernel.h"
#include "vproc/process/resident.h"
#include "vproc/process/users.h"

namespace vproc {

class Scheduler {
 public:
  // What a slice is, which only the top of the core knows.
  class Runner {
   public:
    virtual void step(Resident& process) = 0;  // It may destroy the process.
    virtual bool must_end_turn() const = 0;
    virtual bool takes_long_steps(Pid process) const = 0;  // False if it has gone.

   protected:
    ~Runner() = default;
  };

  Scheduler(Timers& timers, const KernelHooks& hooks, Users& users);

  void wake(Resident& resident);
  void forget(Resident& resident);
  void remove(Resident& resident);  // It is leaving this node.
  void note_busy(Resident& resident) { ever_busy_[resident.pv.pid] = &resident; }
  bool run(std::size_t slices, Runner& runner);  // False if it stopped because they took too long.
  bool is_slice_over() const;                    // By the clock.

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

  bool has_work() const { return !runnable_users_.empty(); }
  std::size_t runnable() const { return runnable_; }
  std::vector<Vproc*> running();

  Event<> arriving_copy_woken;  // A copy that is not yet ours may have finished preparing.

 private:
  Instant now() const;
  void charge(User& user, const Job& job, Duration time) const;
  void enqueue(Presence& job);
  void rest_after(Presence& job, Duration slice);
  void end_rest();

  Timers& timers_;
  const KernelHooks& hooks_;
  Users& users_;
  Queue<User> runnable_users_;
  Queue<Presence> resting_;
  Timer rest_;  // Set during a rest.
  Instant slice_began_{};
  std::size_t runnable_ = 0;
  absl::btree_map<Pid, Resident*> ever_busy_;  // So that finding the busy ones visits no sleeping shell.
};

}  // namespace vproc

// Keeps this node's share of each job's progress, and tells the coordinators: progress_messages.h. A job with
// no need and no real program causes no call here.
#pragma once

#include <set>

#include "jobs/progress_messages.h"
#include "room/room.h"

namespace vproc::progress {

class Reporter {
 public:
  // Adds itself to the room's hooks and to KernelHooks::metered.
  Reporter(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room);

  bool is_flushed() const;  // But for jobs whose programs still run here, which always have more to tell.
  std::size_t size() const { return jobs_.size(); }
  bool owes_last_report() const;  // Of a job that has nothing left here.

 private:
  struct Rest {
    std::uint64_t cpu_us = 0;
    Instant since;
  };
  struct Entry {
    Share share;
    Report news;
    Tally told;
    Activity shown;
    std::map<HoldId, Rest> rests;
    bool was_ever_told = false;
    std::optional<Incarnation> origin;  // The job's, at the last report. Blank if it was down.
    bool has_announced_needs = false;
    bool has_job_ended = false;
  };

  Entry& change(JobId job, Duration delay);
  void announce_needs(JobId job);
  void note_running(const Vproc& process);
  void note_gone(const Vproc& process, Outcome::Kind kind);
  void note_end(const Vproc& process, Status status);
  void note_use(JobId job, std::uint64_t more_cpu_us, std::int64_t more_memory);
  void look_at_room(JobId job, Activity& activity) const;
  bool is_blocked(const room::Hold& hold) const;
  Idlers find_idlers(JobId job, Entry& entry) const;
  void look_at_holders();
  void send_due();
  void send(JobId job, Entry& entry);
  void tell(const Report& report);
  void greet_new_coordinators();
  void follow_drain();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Kernel& kernel_;
  const room::Room& room_;
  std::map<JobId, Entry> jobs_;
  std::map<JobId, Instant> due_;
  std::set<Incarnation> coordinators_;  // Those that have had every report.
  bool is_draining_ = false;
  Timer timer_, idle_timer_;
};

}  // namespace vproc::progress

// The source's side of a move from the commit on.
//
// Invariant: a process that has been committed never runs here again, and its frozen copy keeps its claims
// and descriptors until the destination says that its own are confirmed, or has its verdict.
#pragma once

#include <absl/container/btree_map.h>

#include "link/barrier.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/moves/messages.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/debts.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/kept_jobs.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/reports/parents.h"
#include "vproc/tracking/claims.h"
#include "vproc/tracking/hand_offs.h"
#include "vproc/waves/active_waves.h"

namespace vproc {

class Departures {
 public:
  Departures(const Roster& roster, const Timers& timers, Post& post, Barrier& barrier,
             const KernelHooks& hooks, Claims& claims, HandOffs& hand_offs, const Presences& presences,
             Residents& residents, ChildTables& child_tables, InFlight& in_flight, const Debts& debts,
             KeptJobs& kept_jobs, const Parents& parents, const JobNotices& job_notices,
             const ActiveWaves& active_waves);

  // `landed` also runs if the destination dies first: the process had moved, and shares its fate.
  void send(Incarnation to, move::Commit commit, const std::vector<Resident*>& processes,
            std::function<void()> landed);

  // Whether a copy of one of the job's processes is kept here, though its destination has died.
  bool has_lost_copy(JobId job) const;

  std::size_t size() const { return departures_.size(); }
  // The table is emptied first, since a copy's descriptors may ask `has_lost_copy` as they close.
  void destroy_pprocs() { std::exchange(departures_, {}).clear(); }

 private:
  struct Departure {
    Incarnation to;
    std::vector<std::unique_ptr<Resident>> copies;
    std::function<void()> landed;
    std::vector<InFlight::Token> tokens;
    std::vector<HandOffs::Names> names;
  };

  void check_may_leave(const Resident& process, Incarnation to) const;
  move::Parcel pack(const Resident& process, move::Commit& commit) const;
  void report_lost_orphans(const Departure& departure) const;
  void leave_ghosts(const Resident& copy);
  void end_those_to_the_dead();
  void end(std::uint64_t token);
  void check_draining();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  const KernelHooks& hooks_;
  Claims& claims_;
  HandOffs& hand_offs_;
  const Presences& presences_;
  Residents& residents_;
  ChildTables& child_tables_;
  InFlight& in_flight_;
  const Debts& debts_;
  KeptJobs& kept_jobs_;
  const Parents& parents_;
  const JobNotices& job_notices_;
  const ActiveWaves& active_waves_;
  absl::btree_map<std::uint64_t, Departure> departures_;
  std::uint64_t last_token_ = 0;
  std::function<void()> on_none_for_draining_;
};

}  // namespace vproc

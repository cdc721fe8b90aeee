// What a signal does once it has reached its process: the queue, dispositions and default actions.
#pragma once

#include <absl/container/btree_set.h>

#include "base/event.h"
#include "base/timers.h"
#include "vproc/kernel.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/reports/exits.h"
#include "vproc/signals/stops.h"

namespace vproc {

class Signals {
 public:
  Signals(Timers& timers, const KernelOptions& options, const KernelHooks& hooks, Scheduler& scheduler,
          const Residents& residents, JobNotices& job_notices, Exits& exits, Stops& stops);

  // Whether its queue can take the signal. Ask only if the sender can be told that it cannot.
  bool has_room(const Resident& target, int signal, bool interrupt = false) const;
  void deliver(Resident& target, SignalInfo info, bool interrupt = false);
  void raise(Resident& target, const SignalInfo& info);
  void watch_alarm(Resident& process);  // At each of its steps.
  // See Vproc::set_parent_death_signal.
  void on_parent_ended(Resident& child, Pid parent, bool may_have_been_lost);

  void set_disposition(Resident& process, int signal, Disposition disposition);
  void set_blocked(Resident& process, SignalMask mask);
  void take_default_actions(Resident& process);

  Event<Resident&> interrupted;  // Ctrl-C, or the like, is in its queue.

 private:
  bool disturbs(const Resident& target, const SignalInfo& info) const;
  bool enqueue(Resident& target, const SignalInfo& info);
  bool must_wait_for_handlers(Resident& process);

  const Timers& timers_;
  const KernelOptions& options_;
  const KernelHooks& hooks_;
  Scheduler& scheduler_;
  const Residents& residents_;
  JobNotices& job_notices_;
  Exits& exits_;
  Stops& stops_;

  absl::btree_set<Pid> waiting_for_handlers_;
  Timer timer_;
  absl::btree_set<Pid> with_alarms_;
  Timer alarm_timer_;
};

}  // namespace vproc

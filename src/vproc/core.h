// The protocols of one node, each owning its state. They call one another through this.
#pragma once

#include <map>

#include "vproc/kernel.h"
#include "vproc/moves/arrivals.h"
#include "vproc/moves/departures.h"
#include "vproc/moves/full_nodes.h"
#include "vproc/moves/large_images.h"
#include "vproc/moves/moves.h"
#include "vproc/moves/newborns.h"
#include "vproc/process/calls.h"
#include "vproc/process/debts.h"
#include "vproc/process/kept_jobs.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/process/users.h"
#include "vproc/relatives/children.h"
#include "vproc/relatives/exits.h"
#include "vproc/relatives/groups.h"
#include "vproc/relatives/orphaned_groups.h"
#include "vproc/relatives/parents.h"
#include "vproc/relatives/reviews.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/resolver.h"
#include "vproc/routing/seeker.h"
#include "vproc/signals/signals.h"
#include "vproc/signals/stops.h"
#include "vproc/tracking/job_ends.h"
#include "vproc/tracking/job_sizes.h"
#include "vproc/tracking/roll_calls.h"
#include "vproc/waves/echoes.h"
#include "vproc/waves/sweeps.h"
#include "vproc/waves/waves.h"

namespace vproc {

struct Core {
  Roster& roster;
  Timers& timers;
  Post& post;
  Barrier& barrier;
  KernelOptions options;
  KernelHooks hooks;
  std::map<HostKind, Host*> hosts;

  // They hear of a new view in this order, so trackers are known and claims repeated before anything else.
  Tracker tracker{roster, post, barrier, options.serials};
  Claims claims{roster, post, barrier, tracker};
  Users users{options.user_memory, options.max_residents};
  Presences presences{*this};
  Scheduler scheduler{*this};
  Debts debts{roster, hooks, [this](Pid pid) { scheduler.wake(pid); }};
  KeptJobs kept_jobs{*this};
  Residents residents{*this};
  Courier courier{*this};
  Seeker seeker{*this};
  Resolver resolver{*this};
  Signals signals{*this};
  Stops stops{*this};
  Waves waves{*this};
  Echoes echoes{*this};
  Sweeps sweeps{*this};
  Calls calls{*this};
  LargeImages large_images{roster, post, options.image_window};
  FullNodes full_nodes{roster, timers, post, [this](Uid user) {
                         return users.refusal(users.of(user), residents.size()).has_value();
                       }};
  Arrivals arrivals{*this};
  Departures departures{*this};
  Newborns newborns{*this};
  Moves moves{*this};
  Children children{*this};
  Parents parents{*this};
  Exits exits{*this};
  Groups groups{*this};
  OrphanedGroups orphaned_groups{*this};
  Reviews reviews{*this};
  JobEnds job_ends{*this};
  JobSizes job_sizes{*this};
  RollCalls roll_calls{roster, timers, post, tracker, presences};
};

}  // namespace vproc

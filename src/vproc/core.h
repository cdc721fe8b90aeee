// Puts the parts of the core together, from the bottom up. Only the Kernel sees this.
//
// A part is given the parts that it uses, all of which come before it here. What must go the other way is an
// Event, and core.cc says who listens to each.
#pragma once

#include "vproc/calls/calls.h"
#include "vproc/calls/dispatcher.h"
#include "vproc/calls/forks.h"
#include "vproc/calls/job_ends.h"
#include "vproc/calls/kills.h"
#include "vproc/calls/pid_supply.h"
#include "vproc/calls/roll_calls.h"
#include "vproc/calls/slices.h"
#include "vproc/calls/system_calls.h"
#include "vproc/kernel.h"
#include "vproc/moves/arrivals.h"
#include "vproc/moves/departures.h"
#include "vproc/moves/full_nodes.h"
#include "vproc/moves/large_images.h"
#include "vproc/moves/launches.h"
#include "vproc/moves/moves.h"
#include "vproc/moves/newborns.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/debts.h"
#include "vproc/process/family_links.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/job_sizes.h"
#include "vproc/process/kept_jobs.h"
#include "vproc/process/parent_links.h"
#include "vproc/process/presences.h"
#include "vproc/process/residents.h"
#include "vproc/process/rows.h"
#include "vproc/process/scheduler.h"
#include "vproc/process/users.h"
#include "vproc/relatives/children.h"
#include "vproc/relatives/groups.h"
#include "vproc/relatives/reviews.h"
#include "vproc/relatives/strays.h"
#include "vproc/reports/exits.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/reports/orphans.h"
#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/resolver.h"
#include "vproc/routing/seeker.h"
#include "vproc/signals/signals.h"
#include "vproc/signals/stops.h"
#include "vproc/tracking/claims.h"
#include "vproc/tracking/hand_offs.h"
#include "vproc/tracking/tracker.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/listings.h"
#include "vproc/waves/row_gate.h"
#include "vproc/waves/wave_sender.h"
#include "vproc/waves/wave_tree.h"

namespace vproc {

struct Core {
  void connect();  // Call once, before anything else.

  Roster& roster;
  Timers& timers;
  Post& post;
  Barrier& barrier;
  KernelOptions options;
  KernelHooks hooks;
  Hosts hosts;

  // tracking/
  Tracker tracker{roster, timers, post, barrier, options.serials, options.serial_offset};
  Claims claims{roster, post, barrier, tracker};
  HandOffs hand_offs{roster, post, tracker, claims};

  // process/
  Users users{options.user_memory, options.max_residents};
  Presences presences{timers, post, claims, users};
  Scheduler scheduler{timers, hooks, users};
  JobSizes job_sizes{roster, post, tracker, presences};
  ParentLinks parent_links{hooks};
  GroupRoles group_roles{claims};
  Residents residents{roster, hooks, claims, presences, scheduler, job_sizes, parent_links, group_roles};
  ChildTables child_tables{claims, presences, job_sizes};
  FamilyLinks family_links{roster, timers, post, residents};
  InFlight in_flight{timers, presences, residents};
  Debts debts{hooks, residents};
  JobNotices job_notices{roster, hooks, presences};
  KeptJobs kept_jobs{roster, presences, debts, job_notices};
  Rows rows{roster, hooks};

  // routing/
  Broadcasts broadcasts{roster, timers};
  Seeker seeker{roster, timers, post, options, tracker, presences, residents, child_tables, broadcasts};
  Courier courier{roster, timers, post, tracker, parent_links, residents, child_tables, seeker};
  Resolver resolver{roster, timers, post, tracker, presences, residents, child_tables, seeker, courier};

  // reports/
  OrphanedGroups orphaned_groups{roster, timers, post, tracker, presences, group_roles, residents};
  Parents parents{roster,      timers,    post,    presences,      parent_links,
                  group_roles, residents, courier, orphaned_groups};
  Orphans orphans{roster, hooks, child_tables, in_flight, courier};
  Exits exits{roster,    hooks, claims,      presences, scheduler, parent_links,    group_roles, residents,
              in_flight, debts, job_notices, kept_jobs, courier,   orphaned_groups, parents,     orphans};

  // signals/
  Stops stops{hooks, scheduler, group_roles, residents, in_flight, debts, orphaned_groups, parents};
  Signals signals{timers, options, hooks, scheduler, residents, job_notices, exits, stops};

  // waves/
  ActiveWaves active_waves{roster,    timers,    post,      tracker, claims,  presences, scheduler,
                           residents, in_flight, kept_jobs, rows,    parents, signals,   users};
  WaveTree wave_tree{roster, timers, post, options, in_flight, active_waves, broadcasts};
  RowGate row_gate{roster, post, active_waves};
  Listings listings{timers, courier, parents};
  WaveSender wave_sender{roster,    timers,       post,      barrier, tracker,
                         presences, active_waves, wave_tree, listings};

  // relatives/
  Children children{roster,    post,         hooks,     claims,       presences,   scheduler,
                    residents, child_tables, in_flight, debts,        kept_jobs,   courier,
                    orphans,   exits,        signals,   active_waves, family_links};
  Groups groups{roster,    timers,       claims,       presences,   group_roles,
                residents, child_tables, in_flight,    courier,     orphaned_groups,
                parents,   stops,        active_waves, wave_sender, children};
  Reviews reviews{roster, timers, post, barrier, tracker, active_waves, wave_sender};
  Strays strays{roster, timers, scheduler, residents, child_tables, wave_sender};

  // moves/
  LargeImages large_images{roster, post, options.image_window};
  FullNodes full_nodes{timers, post, users, residents};
  Launches launches{roster, timers, post, hooks, tracker, hand_offs};
  Departures departures{roster,    timers,    post,        barrier,      hooks,     claims,
                        hand_offs, presences, residents,   child_tables, in_flight, debts,
                        kept_jobs, parents,   job_notices, active_waves};
  Arrivals arrivals{roster,       timers,    post,         options,    hooks,    hosts,      claims,
                    users,        presences, scheduler,    residents,  debts,    parents,    exits,
                    active_waves, children,  large_images, full_nodes, launches, job_notices};
  Newborns newborns{roster,       timers,     hooks,        tracker,      claims,    hand_offs,    presences,
                    scheduler,    residents,  child_tables, in_flight,    debts,     active_waves, row_gate,
                    large_images, full_nodes, launches,     family_links, departures};
  Moves moves{roster,    timers,    post,         hooks,     claims,       hand_offs,
              presences, scheduler, parent_links, residents, in_flight,    debts,
              courier,   parents,   active_waves, row_gate,  large_images, departures};

  // calls/
  Kills kills{timers, users, presences, residents, courier, resolver, signals, active_waves, wave_sender};
  PidSupply pid_supply{roster, timers, post, tracker, residents, courier, options.serials};
  Forks forks{roster,    hooks,        tracker, users,    presences,
              residents, child_tables, groups,  newborns, pid_supply};
  Calls calls{roster,   scheduler,       residents, child_tables, debts, courier,
              resolver, orphaned_groups, parents,   groups,       kills};
  JobEnds job_ends{roster, post, tracker, presences};
  RollCalls roll_calls{roster, timers, post, tracker, presences};
  Dispatcher dispatcher{roster,          hooks,   residents, child_tables, rows,  courier,
                        orphaned_groups, parents, orphans,   exits,        stops, row_gate,
                        children,        groups,  moves,     kills,        calls, job_notices};
  Slices slices{hooks, scheduler, residents, debts, parents, exits, signals, children, newborns, moves};
  SystemCalls system_calls{roster,  hooks,    scheduler, child_tables, job_notices, parents, exits,
                           signals, children, groups,    strays,       forks,       calls};
};

}  // namespace vproc

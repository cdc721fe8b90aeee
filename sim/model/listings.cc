#include "sim/model/listings.h"

#include <absl/container/flat_hash_set.h>

#include "sim/model/moves.h"

namespace vproc::sim {
namespace {

void check_row(World& world, const Scope& scope, Stamp call, const ProcessRow& row, ViewNumber view) {
  Process& process = world.at(row.pid);
  const auto right = [&](bool holds, const char* field) {
    PROMISE(world, holds, "Listing of {}: wrong {} for {}", name_of(scope), field, name_of(row.pid));
  };
  right(world.maybe_member(process, scope, call), "row");
  right(row.job == process.job.number && row.uid == process.uid, "job or user");
  // A census can show a zombie before it has been reported or adopted, and then in the groups that
  // World::maybe_member and Adoptions::adopt allow afterwards.
  const bool is_early = !world.is_calm() && row.state == RunState::zombie;
  const bool lost_a_change = is_early && world.is_at_risk(process) && process.group.last_answer() >= call;
  const bool awaits_adoption =
      is_early && process.parent != nullptr && row.ppid != process.parent->pid.number;
  const bool may_be_stale = lost_a_change || (awaits_adoption && process.was_regrouped_by_parent);
  right(world.maybe_member(process, Scope::of(Pgid{row.pgid, 0}), may_be_stale ? 0 : call), "group");
  right(world.maybe_member(process, Scope::of(Sid{row.sid, 0}), lost_a_change ? 0 : call), "session");
  if (row.ppid != init_pid.number) {
    right(process.may_be_child_of(row.ppid, call, view), "parent");
  } else if (process.parent != nullptr) {
    world.expect_dead(*process.parent, "Exits: its child was listed under init");
  }
  if (row.state == RunState::zombie) return world.expect_dead(process, "it was listed as a zombie");
  right(process.reported_at > call, "state");
  right(process.is_dying() ||
            (row.state == RunState::stopped ? process.continued_since : process.stopped_since) > call,
        "state");
  right(was_on(process, row.node, call), "node");
}

}  // namespace

void check_listing(World& world, const Scope& scope, Stamp call, ViewNumber view,
                   const Result<Listing>& answer) {
  if (!answer) {
    PROMISE(world, is_retryable(answer.error()) && !world.is_calm(), "Listing of {} failed: {}",
            name_of(scope), describe(answer.error()));
    return;
  }
  absl::flat_hash_set<Pid> listed;
  for (const ProcessRow& row : answer->rows) {
    const bool first = listed.insert(row.pid).second;
    PROMISE(world, first, "Listing of {}: {} is there twice", name_of(scope), name_of(row.pid));
    check_row(world, scope, call, row, answer->gaps.empty() ? view : 0);
  }
  PROMISE(world, answer->gaps.empty() || !world.is_calm(), "Listing of {}: gaps without a fault",
          name_of(scope));
  if (!answer->gaps.empty()) return;
  for (Process* process : world.candidates(scope)) {
    if (listed.contains(process->pid)) continue;
    world.expect_left(*process, scope, call, "No wrong answers: a listing left it out");
  }
}

void check_exact_listing(World& world, const Listing& listing) {
  for (const ProcessRow& row : listing.rows) {
    const Process& process = world.at(row.pid);
    const Process* parent = process.parent;
    const bool orphan = parent == nullptr || parent->finished != never;
    const RunState state = process.finished != never ? RunState::zombie
                           : process.is_stopped()    ? RunState::stopped
                                                     : RunState::sleeping;
    PROMISE(world, row.ppid == (orphan ? init_pid : parent->pid).number,
            "Exits: {} has the wrong parent at rest", name_of(row.pid));
    PROMISE(world, row.state == state, "Listing: {} is in the wrong state at rest", name_of(row.pid));
  }
}

}  // namespace vproc::sim

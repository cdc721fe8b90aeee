#include "vproc/waves/rows.h"

#include "vproc/core.h"

namespace vproc {
namespace {

RunState state_of(const Resident& process) {
  if (process.pv.stopped_by != 0) return RunState::stopped;
  return process.is_linked() || process.pproc->is_busy() ? RunState::running : RunState::sleeping;
}

}  // namespace

ProcessRow row_of(const Core& core, const Resident& process) {
  const Pvproc& pv = process.pv;
  return {pv.pid,
          pv.parent.pid.number,
          pv.pgid.number,
          pv.sid.number,
          pv.job.number,
          core.roster.here(),
          process.job().uid,
          state_of(process),
          process.pproc->command()};
}

// A zombie is shown where it ended, for as long as that node is in service. A child whose fate is in doubt
// has not been reported dead, and is shown at the dead end of its move: if it lives, its own node gives a
// better row.
ProcessRow row_of(const Core& core, const Resident& parent, const Child& child) {
  ProcessRow row{child.pid,        parent.pv.pid.number, child.pgid.number,
                 child.sid.number, parent.pv.job.number, child.where.at.node,
                 parent.job().uid, RunState::sleeping};
  if (!child.is_zombie()) {
    if (core.roster.is_alive(child.where.at)) row.node = child.where.moving_to.node;
    return row;
  }
  if (!core.roster.is_alive(child.where.at) || core.roster.find(row.node)->draining)
    row.node = core.roster.here();
  row.state = RunState::zombie;
  row.command = "<defunct>";
  return row;
}

}  // namespace vproc

#include "vproc/process/rows.h"

namespace vproc {
namespace {

RunState state_of(const Resident& process) {
  // While it waits for its children to hear of its end, only a job's leader has been reported.
  if (process.state.has_finished() && process.pv.pid == leader_of(process.pv.job)) return RunState::zombie;
  if (process.pv.stopped_by != 0) return RunState::stopped;
  return process.is_linked() || process.pproc->is_busy() ? RunState::running : RunState::sleeping;
}

std::optional<std::string> what_it_waits_for(const Resident& process) {
  if (process.state.has_died()) return std::nullopt;
  if (process.is_in_lot()) return "parked, and waiting for room";
  return process.pproc->waits_for();
}

std::string joined(const std::string& first, const std::string& second) {
  return first.empty() || second.empty() ? first + second : first + "; " + second;
}

std::string why_it_stays(const KernelHooks& hooks, const Resident& process) {
  if (process.state.has_died()) return {};
  if (process.is_tenant() && process.extras->tenancy->has_local_tmp) return std::string(tie_of_local_tmp);
  if (hooks.ties == nullptr) return process.pproc->why_it_stays();
  process.pproc->look_around();
  return joined(process.extras ? process.extras->ties.reason(process.pv.pid) : "",
                process.pproc->why_it_stays());
}

bool holds_output(const KernelHooks& hooks, const Resident& process) {
  return hooks.holds_output && hooks.holds_output(process.job());
}

}  // namespace

Rows::Rows(const Roster& roster, const KernelHooks& hooks) : roster_(roster), hooks_(hooks) {}

ProcessRow Rows::of(const Resident& process) const {
  const Pvproc& pv = process.pv;
  ProcessRow row{pv.pid,
                 pv.parent.pid.number,
                 pv.pgid.number,
                 pv.sid.number,
                 pv.job.number,
                 roster_.here(),
                 process.user_ids().real,
                 state_of(process),
                 process.pproc->command(),
                 why_it_stays(hooks_, process),
                 process.pproc->footprint(),
                 pv.born};
  if (const std::optional<std::string> room = what_it_waits_for(process)) {
    const bool is_held = process.pproc->is_held();
    if (row.state != RunState::stopped || is_held) row.state = is_held ? RunState::held : RunState::queued;
    row.why = joined(*room, row.why);
    if (!is_held) row.need = process.pproc->queued_need();
  }
  row.is_beside_output = holds_output(hooks_, process);
  if (const Undertaking* part = process.undertaking();
      part != nullptr && part->may_be_overlapped && !part->outputs.empty())
    row.outputs = part->outputs;
  return row;
}

// A zombie is shown where it ended, for as long as that node is in service.
ProcessRow Rows::of(const Resident& parent, const Child& zombie) const {
  const Incarnation ended_at = zombie.where.at;
  const bool in_service = roster_.is_alive(ended_at) && !roster_.is_draining(ended_at.node);
  ProcessRow row{zombie.pid,
                 parent.pv.pid.number,
                 zombie.pgid.number,
                 zombie.sid.number,
                 parent.pv.job.number,
                 in_service ? ended_at.node : roster_.here(),
                 parent.user_ids_of(zombie).real,
                 RunState::zombie,
                 "<defunct>",
                 {},
                 {},
                 zombie.born};
  row.is_beside_output = holds_output(hooks_, parent);
  return row;
}

}  // namespace vproc

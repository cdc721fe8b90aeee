#include "room/streaks.h"

#include <utility>

#include "base/callbacks.h"

namespace vproc::room {
namespace {

// The other ends were somebody's wish, or would have been the same anywhere.
bool may_be_machines_fault(Status status) {
  using enum Status::Kind;
  if (status.kind == killed)
    return status.code != SIGINT && status.code != SIGTERM && status.code != SIGHUP && status.code != SIGPIPE;
  return status.kind == exited || status.kind == dumped_core || status.kind == timed_out;
}

}  // namespace

Streaks::Streaks(Roster& roster, Kernel& kernel, Liaison& liaison) : kernel_(kernel), liaison_(liaison) {
  add_listener(liaison.called, [this] {
    for (const auto& [job, failures] : failures_) liaison_.tell(Outcome{job, failures});
  });
  // Whoever opens a node after a drain has mended it.
  roster.on_change([this, &roster](const ViewChange&) {
    const bool is_draining = roster.is_draining(roster.here());
    if (!std::exchange(was_draining_, is_draining) || is_draining) return;
    for (auto& [job, failures] : failures_) {
      if (std::exchange(failures, 0) != 0) liaison_.tell(Outcome{job, 0});
    }
  });
}

void Streaks::on_ended(JobId job, Status status) {
  if (status == Status::exited(0)) {
    if (const auto known = failures_.find(job); known != failures_.end()) known->second = 0;
    return liaison_.tell(Outcome{job, 0});
  }
  if (!may_be_machines_fault(status)) return;
  liaison_.tell(Outcome{job, 1});
  const bool is_first = !failures_.contains(job);
  ++failures_[job];
  if (!is_first) return;
  kernel_.await_job_end(job, false, [this, job] {
    failures_.erase(job);
    liaison_.tell(JobEnded{job});
  });
}

}  // namespace vproc::room

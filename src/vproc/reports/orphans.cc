#include "vproc/reports/orphans.h"

namespace vproc {

Orphans::Orphans(const Roster& roster, const KernelHooks& hooks, ChildTables& child_tables, Courier& courier)
    : roster_(roster), hooks_(hooks), child_tables_(child_tables), courier_(courier) {}

void Orphans::orphan_all(Resident& parent, std::function<void()> done) {
  if (!parent.children) return done();
  const Pid pid = parent.pv.pid;
  child_tables_.withdraw(parent);
  for (const auto& entry : parent.children->entries()) {
    const Pid child = entry.child.pid;
    if (!entry.child.is_zombie()) {
      parent.pv.left_orphans = true;
      families_[pid].untold.insert(child);
      const auto told = [this, pid, child, job = parent.pv.job, where = entry.child.where](
                            const request::Answer& answer, NodeId) {
        if (answer.error) note_if_lost(pid, child, job, where);
        on_orphaned(pid, child);
      };
      courier_.send(child, request::Reparent{}, told, entry.child.where.likeliest());
    }
    child_tables_.release(entry, entry.child.is_zombie());
  }
  parent.children.reset();
  const auto family = families_.find(pid);
  if (family == families_.end()) return done();
  family->second.done = std::move(done);
}

// The child was not found, and has sent no report. Its parent ended before the verdict that would have said
// why.
void Orphans::note_if_lost(Pid parent, Pid child, JobId job, const Whereabouts& where) {
  const auto family = families_.find(parent);
  if (family == families_.end() || !family->second.untold.contains(child)) return;
  for (const Incarnation end : {where.moving_to, where.at}) {
    if (end.node != no_node && !roster_.is_alive(end)) return hooks_.perhaps_lost(job, end.node);
  }
}

void Orphans::on_orphaned(Pid parent, Pid child) {
  const auto family = families_.find(parent);
  if (family == families_.end()) return;
  family->second.untold.erase(child);
  if (family->second.untold.empty()) families_.extract(family).mapped().done();
}

}  // namespace vproc

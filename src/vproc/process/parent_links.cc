#include "vproc/process/parent_links.h"

#include "vproc/process/orphan_count.h"

namespace vproc {

ParentLinks::ParentLinks(const KernelHooks& hooks) : hooks_(hooks) {}

void ParentLinks::link(Resident& child, Sighting seen) {
  if (child.ppid() == init_pid) return count_orphan(child, +1);
  Link& link = parents_[child.ppid()];
  child.sibling_slot = link.children.size();
  link.children.push_back(&child);
  link.seen.update(seen);
}

void ParentLinks::count_orphan(const Resident& process, int change) {
  if (process.pv.pid != leader_of(process.pv.job)) change_orphan_count(hooks_, process, change);
}

void ParentLinks::unlink(const Resident& child) {
  if (child.ppid() == init_pid) return count_orphan(child, -1);
  const auto link = parents_.find(child.ppid());
  if (link == parents_.end()) return;
  auto& siblings = link->second.children;
  siblings.back()->sibling_slot = child.sibling_slot;
  siblings[child.sibling_slot] = siblings.back();
  siblings.pop_back();
  if (siblings.empty()) parents_.erase(link);
}

void ParentLinks::saw(Pid parent, Sighting seen) {
  const auto link = parents_.find(parent);
  if (link == parents_.end()) return;
  const NodeId before = link->second.seen.node;
  link->second.seen.update(seen);
  if (link->second.seen.node == before) return;
  for (Resident* child : link->second.children) child->pproc->on_parent_moved();
}

void ParentLinks::change_parent(Resident& child, const ParentInfo& parent) {
  unlink(child);
  child.pv.parent = parent;
  child.pv.regrouped_by = 0;  // Each parent numbers its own calls.
  link(child, {});
}

Sighting ParentLinks::sighting_of(Pid parent) const {
  const auto link = parents_.find(parent);
  return link == parents_.end() ? Sighting{} : link->second.seen;
}

ParentLinks::Siblings ParentLinks::children_of(Pid parent) const {
  Siblings children = parents_.at(parent).children;
  std::ranges::sort(children, {}, &Resident::pid);
  return children;
}

bool ParentLinks::has_child(Pid parent, bool (*such_that)(const Resident*)) const {
  return std::ranges::any_of(parents_.at(parent).children, such_that);
}

std::vector<Pid> ParentLinks::parents() const {
  std::vector<Pid> all;
  for (const auto& [parent, link] : parents_) all.push_back(parent);
  std::ranges::sort(all);
  return all;
}

}  // namespace vproc

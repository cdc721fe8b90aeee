#include "vproc/process/child_tables.h"
#include "base/invariant.h"

namespace vproc {

ChildTables::ChildTables(Claims& claims, Presences& presences, JobSizes& job_sizes)
    : claims_(claims), presences_(presences), job_sizes_(job_sizes) {}

ChildTables::Entry* ChildTables::find(Pid child) const {
  const auto found = entries_.find(child.number);
  return found != entries_.end() && child.matches(found->second->child.pid) ? found->second : nullptr;
}

ChildTables::Entry* ChildTables::entry_of(const Resident& parent, std::uint32_t child) const {
  Entry* entry = find({child});
  return entry != nullptr && entry->parent == &parent ? entry : nullptr;
}

ChildTables::Entry& ChildTables::enter(Resident& parent, const Child& child) {
  PROTOCOL_INVARIANT(!entries_.contains(child.pid.number), "child {} is in two tables", child.pid.number);
  const auto hold = [&](Scope scope, Presence* parents) {
    return scope == parents->scope ? &Presences::retain(*parents)
                                   : &presences_.acquire(scope, parent.shared_job, child.sid);
  };
  claims_.hold({child.pid, Role::parent});
  Entry& entry = parent.child_table().add(
      {child, &parent, hold(Scope::of(child.pgid), parent.presence[Resident::in_group]),
       hold(Scope::of(child.sid), parent.presence[Resident::in_session])});
  return *(entries_[child.pid.number] = &entry);
}

void ChildTables::count_zombie(Resident& parent, const Entry& entry, int change) {
  Presence* job = parent.presence[Resident::in_job];
  for (Presence* presence : {entry.group, entry.session, job}) presence->zombies += change;
  job_sizes_.changed(*job);
}

std::optional<Error> ChildTables::regroup_zombie(Pid zombie, Presence& group) {
  Entry* entry = find(zombie);
  if (entry == nullptr) return Error::no_such_process;
  PROTOCOL_INVARIANT(entry->child.is_zombie(), "child {} is alive, so only its own node may change its group",
                     zombie.number);
  --entry->group->zombies;
  presences_.release(*std::exchange(entry->group, &Presences::retain(group)));
  ++group.zombies;
  entry->child.pgid = group_led_by(group.scope.id);
  return std::nullopt;
}

void ChildTables::reap(Resident& parent, Entry& entry) {
  INVARIANT(entry.child.is_zombie(), "child {} is reaped before its end", entry.child.pid.number);
  count_zombie(parent, entry, -1);
  entries_.erase(entry.child.pid.number);
  if (parent.extras) parent.extras->zombie_users.erase(entry.child.pid.number);
  release(entry, true);
  parent.children->remove(entry);
}

void ChildTables::withdraw(Resident& parent) {
  if (!parent.children) return;
  for (const auto& entry : parent.children->entries()) {
    entries_.erase(entry.child.pid.number);
    if (entry.child.is_zombie()) count_zombie(parent, entry, -1);
  }
}

void ChildTables::let_go(Resident& parent) {
  if (!parent.children) return;
  for (const auto& entry : parent.children->entries()) release(entry, false);
}

void ChildTables::release(const Entry& entry, bool reaped) {
  const Claim claim{entry.child.pid, Role::parent};
  if (reaped) {
    claims_.release_reaped(claim);
  } else {
    claims_.release(claim);
  }
  presences_.release(*entry.group);
  presences_.release(*entry.session);
}

void ChildTables::hold_deposit(const std::array<Pid, 3>& ids) {
  for (const Pid id : ids) claims_.hold({id, Role::deposit});
}

void ChildTables::release_deposit(const std::array<Pid, 3>& ids) {
  for (const Pid id : ids) claims_.release({id, Role::deposit}, Urgency::prompt);
}

}  // namespace vproc

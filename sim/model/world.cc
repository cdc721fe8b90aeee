#include "sim/model/world.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::sim {

std::string name_of(Pid pid) {
  return fmt::format("{}.{}", number_of(pid.origin()), pid.number & ((1U << serial_bits) - 1));
}

std::string name_of(const Scope& scope) {
  switch (scope.kind) {
    case Scope::Kind::process: return name_of(scope.id);
    case Scope::Kind::group: return "group " + name_of(scope.id);
    case Scope::Kind::session: return "session " + name_of(scope.id);
    case Scope::Kind::job: return "job " + name_of(scope.id);
    case Scope::Kind::cluster: break;
  }
  return "the cluster";
}

std::string name_of(Status status) { return fmt::format("{} ({})", status.reason(), status.code); }

// An orphan names each subreaper above it in turn, until one adopts it.
bool Process::may_be_child_of(std::uint32_t number, Stamp from, ViewNumber view) const {
  const auto is_named = [&](const Process* one) {
    return one != nullptr && one->pid.number == number &&
           (one->reported_at > from || one->lost_in > view || one->parent == nullptr);
  };
  if (is_named(parent) || std::ranges::any_of(former_parents, is_named)) return true;
  for (const Process* above = forker(); above != nullptr; above = above->forker()) {
    if (above != forker() && above->has_been_subreaper && above->pid.number == number) return true;
  }
  return false;
}

bool Process::descends_from(const Process& ancestor) const {
  return forker() != nullptr && (forker() == &ancestor || forker()->descends_from(ancestor));
}

Process& World::add(Process process) {
  Process& added = processes_.emplace_back(std::move(process));
  const bool fresh = by_pid_.emplace(added.pid, &added).second;
  PROMISE(*this, fresh, "IDs: {} was given out twice with the same birth count", name_of(added.pid));
  owners_[added.pid.number] = &added;
  everyone_.push_back(&added);
  for (const Pid id : {added.pid, added.group.latest(), added.session.latest(), leader_of(added.job)}) {
    std::vector<Process*>& members = enrolled_[id.number];
    if (members.empty() || members.back() != &added) members.push_back(&added);
  }
  return added;
}

Process& World::at(Pid pid) const {
  const auto found = by_pid_.find(pid);
  INVARIANT(found != by_pid_.end(), "nobody forked {} with birth {}", name_of(pid), pid.birth);
  return *found->second;
}

Process* World::latest_owner(std::uint32_t number) const {
  const auto found = owners_.find(number);
  return found == owners_.end() ? nullptr : found->second;
}

void World::enrol(Process& process, std::uint32_t number) {
  std::vector<Process*>& members = enrolled_[number];
  if (std::ranges::find(members, &process) == members.end()) members.push_back(&process);
}

const std::vector<Process*>& World::candidates(const Scope& scope) const {
  static const std::vector<Process*> nobody;
  if (scope.kind == Scope::Kind::cluster) return everyone_;
  const auto found = enrolled_.find(scope.id.number);
  return found == enrolled_.end() ? nobody : found->second;
}

Stamp World::member_since(const Process& process, const Scope& scope) const {
  // A process that a node failure has left with nobody is in no table until a subreaper adopts it.
  const bool has_returned = process.adopted_at != never && !calm_ && !surely_lives(process);
  return std::max(joined_at(process, scope), has_returned ? process.adopted_at : 0);
}

Stamp World::joined_at(const Process& process, const Scope& scope) {
  switch (scope.kind) {
    case Scope::Kind::process: return scope.id.matches(process.pid) ? process.born : never;
    case Scope::Kind::group: return process.group.sure_since(scope.id);
    case Scope::Kind::session: return process.session.sure_since(scope.id);
    case Scope::Kind::job: return scope.id.matches(leader_of(process.job)) ? process.in_job_since : never;
    case Scope::Kind::cluster: break;
  }
  return process.born;
}

bool World::maybe_member(const Process& process, const Scope& scope, Stamp from, Stamp until) const {
  if (process.born > until || process.gone < from) return false;
  // A change that was lost with the process's node may be unknown to the parent that holds its zombie, until
  // the parent's own call is answered.
  if (process.reported == Status::node_failure() && process.group.last_answer() >= from) from = 0;
  if (scope.kind == Scope::Kind::group) return process.group.maybe_in(scope.id, from, until);
  if (scope.kind == Scope::Kind::session) return process.session.maybe_in(scope.id, from, until);
  return member_since(process, scope) != never;
}

bool World::is_at_risk(const Process& process) const {
  return cluster_.is_dead(process.home) || (process.bound && cluster_.is_dead(*process.bound));
}

bool World::surely_exists(const Process& process) const {
  if (surely_lives(process)) return true;
  const Process* parent = process.parent;
  return process.gone == never && parent != nullptr && surely_lives(*parent) && !process.may_be_discarded();
}

std::vector<Process*> World::possible_members(const Scope& scope, Stamp from) const {
  std::vector<Process*> members = candidates(scope);
  std::erase_if(members, [&](const Process* process) { return !maybe_member(*process, scope, from); });
  return members;
}

void World::expect_dead(Process& process, const char* answer) {
  PROMISE(*this, !surely_lives(process), "{}, but {} is alive", answer, name_of(process.pid));
  process.denial = answer;
}

void World::expect_gone(Process& process, const char* answer) {
  expect_dead(process, answer);
  PROMISE(*this, !surely_exists(process), "{}, but {} is a zombie that nobody has waited for", answer,
          name_of(process.pid));
}

void World::expect_left(Process& process, const Scope& scope, Stamp from, const char* answer) {
  if (process.born > from || member_since(process, scope) > from) return;
  // The zombie of a process that was lost with its node may be in a group that the process had left.
  const bool changeable = scope.kind == Scope::Kind::group || scope.kind == Scope::Kind::session;
  if (changeable && is_at_risk(process) && process.group.last_answer() >= from)
    return expect_dead(process, answer);
  expect_gone(process, answer);
}

void World::expect_empty(const Scope& scope, Stamp from, const char* answer) {
  for (Process* process : candidates(scope)) expect_left(*process, scope, from, answer);
}

}  // namespace vproc::sim

#include "sim/model/adoptions.h"

#include <algorithm>

namespace vproc::sim {

Stamp Adoptions::begin_change(Process& process, bool is_subreaper) {
  const bool is_first = is_subreaper && !std::exchange(process.has_been_subreaper, true);
  process.may_adopt = is_subreaper;
  if (!is_subreaper) {
    process.must_adopt = false;
    for (Process* member : world_.candidates(Scope::of(process.job)))
      std::erase_if(member->guardians, [&](const auto& guardian) { return guardian.subreaper == &process; });
  }
  return is_first ? world_.tick() : never;
}

// One that is a subreaper for a second time is held only to the descendants of its later children.
void Adoptions::end_change(Process& process, Stamp call) {
  process.must_adopt = process.may_adopt;
  if (call != never) guard_descendants(process, process, call);
}

void Adoptions::guard_descendants(Process& subreaper, const Process& parent, Stamp call) {
  for (Process* child : parent.children) {
    if (!world_.surely_lives(*child)) continue;
    if (child->adopted_at != never && child->adopted_at > call) continue;
    child->guardians.push_back({&subreaper, child->steps});
    guard_descendants(subreaper, *child, call);
  }
}

void Adoptions::fork(Process& parent, Process& child) {
  for (const Process::Guardian& guardian : parent.guardians)
    child.guardians.push_back({guardian.subreaper, 0});
  if (parent.must_adopt) child.guardians.push_back({&parent, 0});
}

// Whether the guardian must get the process, once all those between them have ended.
bool Adoptions::is_owed(const Process& process, const Process::Guardian& guardian) const {
  if (process.gone != never) return false;
  if (world_.surely_lives(process)) return true;
  if (process.may_be_discarded()) return false;
  if (world_.is_calm()) return true;
  return !process.may_be_collected && (process.steps > guardian.steps || !world_.is_at_risk(process));
}

void Adoptions::adopt(Process& child, Process& subreaper, ViewNumber view) {
  const auto may_not = [&](bool happened, const char* how) {
    PROMISE(world_, !happened, "Exits: {} adopted {} {}", name_of(subreaper.pid), name_of(child.pid), how);
  };
  may_not(!subreaper.may_adopt || !child.descends_from(subreaper), "without being its subreaper");
  may_not(child.gone != never, "after it had been waited for");
  may_not(child.parent == &subreaper, "twice");
  if (world_.violation()) return;
  world_.expect_dead(*child.parent, "Exits: its child was given to a subreaper");
  for (const Process::Guardian& guardian : child.guardians) {
    if (guardian.subreaper->descends_from(subreaper) && is_owed(child, guardian))
      world_.expect_dead(*guardian.subreaper, "Exits: its orphan went to a farther subreaper");
  }
  std::erase(child.parent->children, &child);
  child.may_be_collected |= child.may_be_discarded();
  child.former_parents.push_back(std::exchange(child.parent, &subreaper));
  subreaper.children.push_back(&child);
  child.adopted_at = world_.tick();
  child.sigchld_sent = false;
  if (world_.is_calm()) return;
  // What its parent knew may have been lost with that one's node.
  child.is_news = true;
  if (world_.is_at_risk(child)) child.lost_in = std::max(child.lost_in, view);
  if (child.was_regrouped_by_parent && !world_.surely_lives(child)) child.group.doubt(world_.tick());
}

void Adoptions::wait(Process& parent, const WaitFor& what, const Result<std::optional<Waited>>& answer) {
  // Then no child of its is owed to anybody, and it may have very many.
  if (parent.guardians.empty() && !parent.has_been_subreaper) return;
  for (Process* child : parent.children) {
    const bool is_meant = what.kind != WaitFor::Kind::child || what.number == child->pid.number;
    child->may_be_collected |= is_meant && !what.peek && !child->is_news;
  }
  if (answer || what.kind != WaitFor::Kind::any || !parent.must_adopt) return;
  for (const Process* member : world_.candidates(Scope::of(parent.job))) {
    for (const Process::Guardian& guardian : member->guardians) {
      PROMISE(world_, guardian.subreaper != &parent || !is_owed(*member, guardian),
              "Exits: subreaper {} was told that it has no children before it had {}", name_of(parent.pid),
              name_of(member->pid));
    }
  }
}

void Adoptions::check_at_rest() {
  for (const Process& process : world_.processes()) {
    for (const Process::Guardian& guardian : process.guardians) {
      const bool has_parent = process.parent->finished == never && !world_.is_at_risk(*process.parent);
      PROMISE(world_, has_parent || !world_.surely_lives(*guardian.subreaper) || !is_owed(process, guardian),
              "Exits: subreaper {} never got {}", name_of(guardian.subreaper->pid), name_of(process.pid));
    }
  }
}

}  // namespace vproc::sim

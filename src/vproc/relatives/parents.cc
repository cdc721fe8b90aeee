#include "vproc/relatives/parents.h"

#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

constexpr std::size_t checks_at_a_time = 32;
constexpr Duration check_interval = 250ms;

}  // namespace

struct Parents::ParentMoved {
  static constexpr std::string_view name = "ParentMoved";
  Pid parent;
};

Parents::Parents(Core& core) : core_(core), timer_(core.timers, [this] { check_some(); }) {
  core.post.on<ParentMoved>(
      [this](Incarnation from, const ParentMoved& news) { saw(news.parent, {from.node}); });
  core.roster.on_change([this](const ViewChange& change) { on(change); });
}

void Parents::link(Resident& child, Sighting seen) {
  if (child.ppid() == init_pid) return count_orphan(child, +1);
  Link& link = parents_[child.ppid()];
  child.sibling_slot = link.children.size();
  link.children.push_back(&child);
  link.seen.update(seen);
}

void Parents::count_orphan(const Resident& process, int change) {
  if (process.pv.pid == leader_of(process.pv.job)) return;
  std::uint32_t& orphans = process.presence[Resident::in_job]->orphans;
  const bool had_some = orphans != 0;
  orphans += change;
  if (had_some != (orphans != 0) && core_.hooks.orphans_changed)
    core_.hooks.orphans_changed(process.pv.job, !had_some);
}

void Parents::unlink(const Resident& child) {
  if (child.ppid() == init_pid) return count_orphan(child, -1);
  const auto link = parents_.find(child.ppid());
  if (link == parents_.end()) return;
  auto& siblings = link->second.children;
  siblings.back()->sibling_slot = child.sibling_slot;
  siblings[child.sibling_slot] = siblings.back();
  siblings.pop_back();
  if (siblings.empty()) parents_.erase(link);
}

Sighting Parents::last_seen(Pid parent) const {
  if (core_.residents.find(parent) != nullptr) return {core_.roster.here(), core_.roster.view().number};
  const auto link = parents_.find(parent);
  return link == parents_.end() ? Sighting{} : link->second.seen;
}

NodeId Parents::node_of(Pid parent) const {
  const auto link = parents_.find(parent);
  return link == parents_.end() ? no_node : link->second.seen.node;
}

bool Parents::is_in_doubt(Pid parent) const {
  return parent != init_pid && last_seen(parent).view < core_.roster.last_loss();
}

void Parents::saw(Pid parent, Sighting seen) {
  const auto link = parents_.find(parent);
  if (link == parents_.end()) return;
  const NodeId before = link->second.seen.node;
  link->second.seen.update(seen);
  if (link->second.seen.node == before) return;
  for (Resident* child : link->second.children) child->pproc->on_parent_moved();
}

request::Report Parents::describe(Resident& child) const {
  Pvproc& pv = child.pv;
  const Status state = pv.stopped_by != 0 ? Status::stopped(pv.stopped_by) : Status::continued();
  request::Report report{pv.pid,
                         ++pv.report_version,
                         pv.pgid,
                         pv.sid,
                         {core_.roster.self(), core_.moves.destination_of(child)},
                         pv.changes,
                         state};
  if (child.changing_group) report.group_marks = child.presence[Resident::in_group]->marks;
  return report;
}

void Parents::report(Resident& child, std::function<void()> done) {
  const Pid parent = child.pv.parent.pid;
  if (parent == init_pid) return done ? done() : void();
  core_.courier.send(parent, describe(child),
                     [this, parent, pid = child.pv.pid, view = core_.roster.view().number,
                      done = std::move(done)](const request::Answer& answer, NodeId from) {
                       const Kin* kin = std::get_if<Kin>(&answer.detail);
                       if (kin != nullptr) saw(parent, {from, view});
                       if (Resident* process = core_.residents.find(pid))
                         learn(*process, kin != nullptr ? *kin : Kin{});
                       if (done) done();
                     });
}

void Parents::learn(Resident& child, const Kin& parent) {
  Kin& known = child.pv.parent;
  if (parent.pid == init_pid) {
    if (known.pid != init_pid) {
      unlink(child);
      count_orphan(child, +1);
    }
  } else if (parent.pid != known.pid || parent.version <= known.version) {
    return;
  }
  const Pid former = std::exchange(known, parent).pid;
  if (former != known.pid && child.more && child.more->parent_death_signal != 0)
    core_.signals.deliver(child, {child.more->parent_death_signal, former.number, child.job().uid});
  const bool was_anchor = child.claims_as(Role::anchor);
  core_.orphaned_groups.update_claims(child);
  // The parent may have died before it could tell us.
  if (child.claims_as(Role::anchor) != was_anchor) core_.orphaned_groups.follow_up(child, [] {});
}

void Parents::announce(const Resident& parent) {
  if (!parent.children) return;
  std::vector<NodeId> nodes;
  for (const auto& entry : parent.children->entries()) {
    if (!entry.child.is_zombie()) nodes.push_back(entry.child.where.likeliest());
  }
  for (const NodeId node : nodes_in(set_of(nodes))) core_.post.send(node, ParentMoved{parent.pv.pid});
}

void Parents::check_alive(Pid parent, std::function<void(bool)> done) {
  if (parent == init_pid || core_.residents.find(parent) != nullptr) return done(parent != init_pid);
  const auto heard = [this, parent, view = core_.roster.view().number, done = std::move(done)](
                         const request::Answer& answer, NodeId from) {
    const Kin* kin = std::get_if<Kin>(&answer.detail);
    if (kin != nullptr) saw(parent, {from, view});
    if (parents_.contains(parent) && (kin == nullptr || kin->version != 0))
      tell_children(parent, kin != nullptr ? *kin : Kin{});
    done(kin != nullptr);
  };
  core_.courier.send(parent, request::AskKin{}, heard);
}

void Parents::tell_children(Pid parent, const Kin& news) {
  if (news.pid == init_pid) RARE("children find that their parent is gone");
  auto children = parents_.at(parent).children;
  std::ranges::sort(children, {}, &Resident::pid);
  for (Resident* child : children) learn(*child, news);
}

// Parents last seen on a dead node are asked after at once. A hint can be stale, and a parent's last word to
// its children may have died with its node, so all the others are asked too, but a few at a time.
void Parents::on(const ViewChange& change) {
  if (core_.roster.last_loss() != core_.roster.view().number) return;
  unchecked_.clear();
  for (const auto& [parent, link] : parents_) unchecked_.push_back(parent);
  std::ranges::sort(unchecked_);
  std::erase_if(unchecked_, [&](Pid parent) {
    const bool likely_dead = change.has_died(node_of(parent));
    if (likely_dead) check_alive(parent);
    return likely_dead;
  });
  if (!unchecked_.empty()) timer_.set_within(check_interval);
}

void Parents::check_some() {
  for (std::size_t i = 0; i < checks_at_a_time && !unchecked_.empty(); ++i) {
    if (parents_.contains(unchecked_.back())) check_alive(unchecked_.back());
    unchecked_.pop_back();
  }
  if (!unchecked_.empty()) timer_.set(check_interval);
}

}  // namespace vproc

#include "vproc/reports/parents.h"

#include <span>

#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc {
namespace {

constexpr std::size_t checks_at_a_time = 32;
constexpr Duration check_interval = 250ms;

// Any other child finds out when it asks, reports or is listed. Its job is known to have lost a process by
// then.
bool must_hear_of_parents_end(const Resident* child) {
  return child->has_subreapers() ||
         (child->extras && (child->extras->parent_death_signal != 0 || child->extras->dies_with_parent));
}

// The news may be a former parent's. An orphan has left behind all who were below its present one.
std::span<const Pid> still_above(const Resident& descendant, const request::NewSubreaper& news) {
  if (news.parent == descendant.ppid()) return news.all;
  return {std::ranges::find(news.all, descendant.ppid()), news.all.end()};
}

}  // namespace

struct Parents::ParentMoved {
  static constexpr std::string_view name = "ParentMoved";
  Pid parent;
};

Parents::Parents(const Roster& roster, Timers& timers, Post& post, const Presences& presences,
                 ParentLinks& parent_links, GroupRoles& group_roles, Residents& residents, Courier& courier,
                 OrphanedGroups& orphaned_groups)
    : roster_(roster),
      post_(post),
      presences_(presences),
      parent_links_(parent_links),
      group_roles_(group_roles),
      residents_(residents),
      courier_(courier),
      orphaned_groups_(orphaned_groups),
      timer_(timers, [this] { check_some(); }) {
  post.on<ParentMoved>(
      [this](Incarnation from, const ParentMoved& news) { parent_links_.saw(news.parent, {from.node}); });
  post.on<review::Vouch>([this](Incarnation from, const review::Vouch& request) { vouch(from, request); });
}

Sighting Parents::last_seen(Pid parent) const {
  if (residents_.find(parent) != nullptr) return {roster_.here(), roster_.view().number};
  return parent_links_.sighting_of(parent);
}

bool Parents::is_in_doubt(Pid parent) const {
  return parent != init_pid && last_seen(parent).view < roster_.last_loss();
}

std::shared_ptr<void> Parents::hold_back_stop(Pid child) {
  return {nullptr,
          [all = still_stopping_, entry = still_stopping_->insert(child)](void*) { all->erase(entry); }};
}

request::Report Parents::describe(Resident& child) const {
  Pvproc& pv = child.pv;
  const bool is_stopped = pv.stopped_by != 0 && !pv.is_suspended;
  const bool is_held_back = is_stopped && still_stopping_->contains(pv.pid);
  const Status state = is_stopped && !is_held_back ? Status::stopped(pv.stopped_by) : Status::continued();
  request::Report report{
      pv.pid, ++pv.report_version, pv.pgid, pv.sid, {roster_.self(), child.moving_to}, pv.changes, state};
  if (is_held_back) --report.changes;
  report.has_execed = pv.has_execed;
  report.is_collected = pv.is_change_collected;
  report.born = pv.born;
  report.has_had_sigkill = child.has_had_sigkill;
  report.leaves_its_room =
      report.where.is_moving() &&
      (child.is_parked() || (child.is_tenant() && !child.extras->tenancy->is_on_its_way));
  if (child.is_tenant()) {
    const Tenancy& tenancy = *child.extras->tenancy;
    report.is_need = tenancy.command || (tenancy.is_on_its_way && !child.state.has_died());
  }
  report.shares_stop = pv.shares_stop && state.kind == Status::Kind::stopped;
  if (child.changing_group) report.group_marks = child.presence[Resident::in_group]->marks;
  return report;
}

void Parents::report(Resident& child, std::function<void()> done) {
  if (child.awaits_adoption) {
    return once_adopted(child.pv.pid, [this, pid = child.pv.pid, done = std::move(done)] {
      if (Resident* adopted = residents_.find(pid)) return report(*adopted, done);
      if (done) done();
    });
  }
  const Pid parent = child.pv.parent.pid;
  if (parent == init_pid) {
    if (done) done();
    return;
  }
  courier_.send(
      parent, describe(child),
      [this, parent, pid = child.pv.pid, view = roster_.view().number, done = std::move(done)](
          const request::Answer& answer, NodeId from) {
        const ParentInfo* info = std::get_if<ParentInfo>(&answer.detail);
        if (info != nullptr) parent_links_.saw(parent, {from, view});
        if (Resident* process = residents_.find(pid))
          learn(*process, parent, info != nullptr ? *info : ParentInfo{});
        if (done) once_adopted(pid, done);
      },
      no_node, Bearing::of(child.pv.job));
}

void Parents::learn(Resident& child, Pid parent, const ParentInfo& news) {
  if (parent != child.ppid() || parent == init_pid) return;
  if (news.pid == init_pid) return find_new_parent(child);
  if (news.pid != parent || news.version <= child.pv.parent.version) return;
  child.pv.parent = news;
  review_roles(child);
}

void Parents::review_roles(Resident& child) {
  const bool was_anchor = child.claims_as(Role::anchor);
  group_roles_.update(child);
  // The parent may have died before it could tell us.
  if (child.claims_as(Role::anchor) != was_anchor) orphaned_groups_.follow_up(child, [] {});
}

// Until it is adopted it keeps its last parent's group and session, so that its own group is not taken for
// orphaned.
void Parents::find_new_parent(Resident& child) {
  const ParentInfo former = child.pv.parent;
  const bool was_its_child = !child.awaits_adoption, was_in_doubt = is_in_doubt(former.pid);
  if (child.extras) std::erase(child.extras->subreapers, former.pid);
  if (child.has_subreapers()) {
    parent_links_.change_parent(child, {child.extras->subreapers.front(), former.pgid, former.sid});
    ask_for_adoption(child);
  } else {
    parent_links_.change_parent(child, {});
  }
  if (was_its_child) parent_ended(child, former.pid, was_in_doubt);
  if (child.ppid() == init_pid) end_adoption(child);
}

void Parents::ask_for_adoption(Resident& child) {
  child.awaits_adoption = true;
  const auto answered = [this, subreaper = child.ppid(), pid = child.pv.pid, view = roster_.view().number](
                            const request::Answer& answer, NodeId from) {
    Resident* orphan = residents_.find(pid);
    if (orphan == nullptr || orphan->ppid() != subreaper) return;
    const ParentInfo* info = std::get_if<ParentInfo>(&answer.detail);
    if (answer.error == Error::refused) orphan->extras->passed_over.push_back(subreaper);
    withdraw_if_passed_over(pid, subreaper);
    if (info == nullptr || info->pid != subreaper) return find_new_parent(*orphan);
    parent_links_.saw(subreaper, {from, view});
    if (info->version >= orphan->pv.parent.version) orphan->pv.parent = *info;
    end_adoption(*orphan);
  };
  courier_.send(child.ppid(), request::Adopt{describe(child)}, answered);
}

// One that has refused the child may be a subreaper again when a deposit comes. No later parent would
// withdraw that, so the child does, on whichever of the two answers is the last.
void Parents::withdraw_if_passed_over(Pid child, Pid keeper) {
  const Resident* process = residents_.find(child);
  if (process != nullptr && process->extras && std::ranges::count(process->extras->passed_over, keeper) != 0)
    courier_.send(keeper, request::Withdraw{child}, [](const request::Answer&, NodeId) {});
}

// One of those who wait may be the child's exit, which ends it.
void Parents::end_adoption(Resident& child) {
  child.awaits_adoption = false;
  review_roles(child);
  const auto waiters = waiting_.extract(child.pv.pid);
  if (!waiters) return;
  for (const auto& waiter : waiters.mapped()) waiter();
}

void Parents::once_adopted(Pid child, std::function<void()> done) {
  const Resident* process = residents_.find(child);
  if (process == nullptr || !process->awaits_adoption) return done();
  waiting_[child].push_back(std::move(done));
}

Notice Parents::too_many_subreapers(bool forbids_success) {
  return {fmt::format("no more than {} subreapers (PR_SET_CHILD_SUBREAPER) can be nested, so one may miss "
                      "its orphans: nest fewer",
                      PvprocExtras::most_subreapers),
          forbids_success};
}

bool Parents::has_room_for(const Resident& descendant, const request::NewSubreaper& news) {
  if (!descendant.extras) return true;
  const std::vector<Pid>& known = descendant.extras->subreapers;
  const auto is_new = [&](Pid each) { return std::ranges::count(known, each) == 0; };
  const std::size_t for_its_children = descendant.extras->has_been_subreaper ? 1 : 0;
  return known.size() + std::ranges::count_if(still_above(descendant, news), is_new) + for_its_children <=
         PvprocExtras::most_subreapers;
}

void Parents::add_subreaper(Resident& descendant, const request::NewSubreaper& news,
                            std::function<void()> done) {
  PvprocExtras& extras = descendant.ensure_extras();
  std::vector<Pid>& known = extras.subreapers;
  std::ptrdiff_t place = 0;
  for (const Pid next : still_above(descendant, news)) {
    if (const auto found = std::ranges::find(known, next); found != known.end()) {
      place = found - known.begin() + 1;
    } else if (known.size() < PvprocExtras::most_subreapers &&
               std::ranges::count(extras.passed_over, next) == 0) {
      known.insert(known.begin() + place++, next);
      extras.deposited_in.reset();
      residents_.wake(descendant.pv.pid);
    }
  }
  if (std::ranges::count(known, news.subreaper) == 0) return done();
  tell_of_subreaper(descendant, news.subreaper, std::move(done));
}

void Parents::tell_of_subreaper(const Resident& parent, Pid subreaper, std::function<void()> done) {
  if (!parent.children) return done();
  request::NewSubreaper news{parent.pv.pid, subreaper, parent.extras->subreapers};
  if (parent.extras->has_been_subreaper) news.all.insert(news.all.begin(), parent.pv.pid);
  const WaitGroup told(std::move(done));
  for (const auto& entry : parent.children->entries()) {
    if (!entry.child.is_zombie()) courier_.send(entry.child.pid, news, told.add());
  }
  told.close();
}

void Parents::deposit(const Resident& child, const request::Report& report, ViewNumber seen_in,
                      std::function<void()> done) {
  const Deposit deposit{report.pgid, report.sid,  report.status,       report.usage.or_blank(),
                        report.user, report.born, child.pv.has_execed, succession_of(child),
                        seen_in};
  entrust({report.child, deposit}, child.awaits_adoption ? 0 : 1, std::move(done));
}

// To each of the deposit's `nearer` but the first `spared`, in turn and the farthest first.
void Parents::entrust(request::Entrust news, std::size_t spared, std::function<void()> done) {
  std::vector<Pid>& nearer = news.deposit.nearer;
  if (nearer.size() <= spared) return done();
  const Pid keeper = nearer.back();
  nearer.pop_back();
  courier_.send(keeper, news, [=, this, done = std::move(done)](const request::Answer&, NodeId) {
    withdraw_if_passed_over(news.child, keeper);
    entrust(news, spared, done);
  });
}

void Parents::renew_deposits(Resident& child) {
  if (child.has_subreapers() && child.awaited_kin == 0) renew_deposits(child, [] {});
}

// One renewal at a time, or a subreaper could get the earlier one last.
void Parents::renew_deposits(Resident& child, std::function<void()> done) {
  if (!child.has_subreapers() || child.ppid() == init_pid || child.state.has_died()) return done();
  const Pvproc& pv = child.pv;
  if (const auto earlier = renewals_.find(pv.pid); earlier != renewals_.end()) {
    return earlier->second.push_back([this, pid = pv.pid, done = std::move(done)] {
      if (Resident* same = residents_.find(pid)) return renew_deposits(*same, done);
      done();
    });
  }
  if (std::exchange(child.extras->deposited_in, pv.pgid) == pv.pgid) return done();
  if (succession_of(child).size() == 1 && !child.awaits_adoption) return done();
  ++child.awaited_kin;
  renewals_[pv.pid].push_back(std::move(done));
  const request::Report living{.child = pv.pid,
                               .pgid = pv.pgid,
                               .sid = pv.sid,
                               .status = Status::continued(),
                               .user = child.extras->user,
                               .born = pv.born};
  deposit(child, living, roster_.view().number, [this, &child] {
    --child.awaited_kin;
    residents_.wake(child.pv.pid);
    const auto waiters = renewals_.extract(child.pv.pid);
    for (const auto& waiter : waiters.mapped()) waiter();
  });
}

void Parents::announce(const Resident& parent) {
  if (!parent.children) return;
  for (const NodeId node : nodes_in(parent.children->nodes_of_living()))
    post_.send(node, ParentMoved{parent.pv.pid}, Urgency::prompt, Bearing::none());
}

void Parents::check_alive(Pid parent, std::function<void(bool)> done) {
  if (parent == init_pid || residents_.find(parent) != nullptr) return done(parent != init_pid);
  const auto heard = [this, parent, view = roster_.view().number, done = std::move(done)](
                         const request::Answer& answer, NodeId from) {
    const ParentInfo* info = std::get_if<ParentInfo>(&answer.detail);
    if (info != nullptr) parent_links_.saw(parent, {from, view});
    if (parent_links_.contains(parent) && (info == nullptr || info->version != 0))
      tell_children(parent, info != nullptr ? *info : ParentInfo{});
    done(info != nullptr);
  };
  courier_.send(parent, request::AskParent{}, heard, no_node, Bearing::none());
}

std::vector<Pid> Parents::succession_of(const Resident& child) {
  std::vector<Pid> succession{child.ppid()};
  if (!child.has_subreapers()) return succession;
  std::ranges::remove_copy(child.extras->subreapers, std::back_inserter(succession), child.ppid());
  return succession;
}

void Parents::find_living(std::vector<Pid> succession, std::function<void(Pid)> done) {
  if (succession.empty()) return done(init_pid);
  const Pid first = succession.front();
  succession.erase(succession.begin());
  check_alive(first, [this, first, rest = std::move(succession), done = std::move(done)](bool alive) {
    if (alive) return done(first);
    find_living(rest, done);
  });
}

void Parents::tell_children(Pid parent, const ParentInfo& news) {
  if (news.pid == init_pid) RARE("children find that their parent is gone");
  for (Resident* child : parent_links_.children_of(parent)) learn(*child, parent, news);
}

// Parents last seen on a dead node are asked after at once. A hint can be stale, and a parent's last word to
// its children may have died with its node, so those whose children must hear are asked too, a few at a
// time.
void Parents::on_view(const ViewChange& change) {
  if (roster_.last_loss() != roster_.view().number) return;
  unchecked_ = parent_links_.parents();
  std::erase_if(unchecked_, [&](Pid parent) {
    const NodeId hint = parent_links_.node_of(parent);
    const bool likely_dead = change.has_died(hint) || !roster_.is_up(hint);
    if (likely_dead) check_after_loss(parent);
    return likely_dead || !parent_links_.has_child(parent, must_hear_of_parents_end);
  });
  if (!unchecked_.empty()) timer_.set_within(check_interval);
}

// One question serves for all the deaths that come while it waits, unless it finds the parent alive.
void Parents::check_after_loss(Pid parent) {
  if (!in_question_.insert(parent).second) return;
  check_alive(parent, [this, parent, loss = roster_.last_loss()](bool is_alive) {
    in_question_.erase(parent);
    if (is_alive && loss != roster_.last_loss() && parent_links_.contains(parent)) check_after_loss(parent);
  });
}

void Parents::check_some() {
  for (std::size_t i = 0; i < checks_at_a_time && !unchecked_.empty(); ++i) {
    if (parent_links_.contains(unchecked_.back())) check_alive(unchecked_.back());
    unchecked_.pop_back();
  }
  if (!unchecked_.empty()) timer_.set(check_interval);
}

// A group's tracker asks whether some member here is an anchor. What a child knows of its parent may be old,
// so the parent is asked.
void Parents::vouch(Incarnation tracker, const review::Vouch& request) {
  const auto reply = [this, tracker, request](bool holds) {
    post_.send(tracker, review::Vouched{request, holds});
  };
  const Presence* group = presences_.find(Scope::of(request.group));
  if (group == nullptr) return reply(false);
  const auto anchor =
      std::ranges::find_if(group->residents, [](auto* m) { return m->claims_as(Role::anchor); });
  if (anchor == group->residents.end()) return reply(false);

  const auto heard = [this, reply, before = (*anchor)->pv](const request::Answer& answer, NodeId) {
    Resident* child = residents_.find(before.pid);
    if (child == nullptr) return reply(false);
    const ParentInfo* parent = std::get_if<ParentInfo>(&answer.detail);
    learn(*child, before.parent.pid, parent != nullptr ? *parent : ParentInfo{});
    const bool holds =
        child->claims_as(Role::anchor) && child->pv.version_as_parent == before.version_as_parent;
    child->pv.is_relied_on |= holds;
    reply(holds);
  };
  courier_.send((*anchor)->pv.parent.pid, request::AskParent{}, heard);
}

}  // namespace vproc

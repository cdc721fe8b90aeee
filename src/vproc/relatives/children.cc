#include "vproc/relatives/children.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {

// A child was moving between the receiver and a node that is now dead. The receiver has seen the verdict by
// the time it reads this, so its answer is final: no image can come from the dead node any more.
struct Children::AskFate {
  static constexpr std::string_view name = "AskFate";
  Pid child;
  std::uint32_t version;
  std::uint64_t ticket;
};
struct Children::Fate {
  static constexpr std::string_view name = "Fate";
  AskFate question;
  bool here;
};

Children::Children(Core& core) : core_(core) {
  core.post.on<AskFate>([this](Incarnation from, const AskFate& question) {
    const bool here =
        core_.residents.find(question.child) != nullptr || core_.exits.is_reporting(question.child);
    core_.post.send(from, Fate{question, here});
  });
  core.post.on<Fate>([this](Incarnation from, const Fate& fate) { on(from, fate); });
  core.roster.on_change([this](const ViewChange& change) {
    if (change.died.none()) return;
    doubts_.clear();
    for (Resident* parent : core_.residents.in_order()) check_all_alive(*parent);
  });
  core.barrier.on_settled([this] {
    for (const Pid pid : std::exchange(awaiting_pids_, {})) {
      if (Resident* parent = core_.residents.find(pid)) parent->wake();
    }
  });
}

Result<Vproc*> Children::start_job(Job job, std::unique_ptr<Pproc> leader) {
  if (const auto refusal = core_.users.refusal(core_.users.of(job.uid), core_.residents.size()))
    return fail(*refusal);
  const Result<Pid> pid = core_.tracker.allocate(job.uid);
  if (!pid) return fail(pid.error());
  job.id = job_led_by(*pid);
  const Pvproc pv{.pid = *pid, .pgid = group_led_by(*pid), .sid = session_led_by(*pid), .job = job.id};
  return &core_.residents.start(pv, std::make_shared<const Job>(std::move(job)), std::move(leader));
}

Result<Pgid> Children::group_for(Resident& parent, Pid child, const ForkOptions& options) const {
  if (options.group == ForkOptions::Group::inherit) return parent.pv.pgid;
  if (options.group == ForkOptions::Group::lead) return group_led_by(child);
  // Until this node is known to be in a child's new group, waves may miss it, and the child's call has not
  // returned.
  const auto fits = [&](const Entry& other) {
    return other.child.pgid.number == options.join && other.child.sid == parent.pv.sid &&
           (!other.regrouped || core_.presences.unconfirmed_origins(std::array{other.group}).none());
  };
  if (const Entry* leader = entry_of(parent, options.join); leader != nullptr && fits(*leader))
    return leader->child.pgid;
  for (const auto& entry : parent.child_table().entries()) {
    if (fits(entry)) return entry.child.pgid;
  }
  return fail(Error::not_permitted);
}

Result<Vproc*> Children::fork(Resident& caller, std::unique_ptr<Pproc> pproc, const ForkOptions& options) {
  if (caller.residency >= Residency::arriving) return fail(Error::interrupted);
  Resident* parent = options.as_sibling ? core_.residents.find(caller.ppid()) : &caller;
  if (parent == nullptr && caller.ppid() != init_pid) return fail(Error::refused);
  if (options.as_sibling && parent != nullptr && parent->finished)
    parent = nullptr;  // It has left all to init.
  const Presence& job = *caller.presence[Resident::in_job];
  if (job.full || job.members() >= caller.job().max_processes) return fail(Error::limit_reached);
  if (const auto refusal = core_.users.refusal(*job.user, core_.residents.size())) return fail(*refusal);
  const Result<Pid> pid = core_.tracker.allocate(caller.job().uid);
  if (!core_.tracker.can_allocate()) awaiting_pids_.insert(caller.pv.pid);
  if (!pid) return fail(pid.error());
  const Result<Pgid> pgid = group_for(caller, *pid, options);
  if (!pgid) return fail(pgid.error());

  const Pvproc& from = caller.pv;
  const Pvproc pv{.pid = *pid,
                  .pgid = *pgid,
                  .sid = from.sid,
                  .job = from.job,
                  .parent = parent != nullptr ? parent->as_parent() : Kin{},
                  .caught = from.caught,
                  .ignored = from.ignored,
                  .in_background = from.in_background,
                  .blocked = from.blocked,
                  .no_stop_signals = from.no_stop_signals,
                  .no_zombies = from.no_zombies,
                  .share = from.share,
                  .uses_job_control = from.uses_job_control};
  if (parent != nullptr) {
    enter(*parent, {pv.pid, pv.pgid, pv.sid, {core_.roster.self()}});
  } else {
    caller.pv.left_orphans = true;
  }
  Resident& child = core_.residents.start(pv, caller.shared_job, std::move(pproc));
  if (caller.more && caller.more->user) child.extras().user = caller.more->user;
  if (caller.more && (caller.has_ties() || caller.more->ties.home != no_node))
    child.extras().ties = caller.more->ties.for_child(child.memory());
  child.debt = caller.debt;
  if (options.group == ForkOptions::Group::join || options.as_sibling)
    core_.groups.on_forked_into_group(child);
  if (caller.is_tenant() && core_.hooks.room != nullptr) {
    child.extras().tenancy = {caller.more->tenancy->hold, caller.more->tenancy->loans};
    core_.hooks.room->on_entered(child);
  } else if (options.place) {
    core_.newborns.add(child, caller, options);
  }
  return &child;
}

Children::Entry& Children::enter(Resident& parent, const Child& child) {
  const auto hold = [&](Scope scope, Presence* parents) {
    return scope == parents->scope ? &Presences::retain(*parents)
                                   : &core_.presences.acquire(scope, parent.shared_job, child.sid);
  };
  core_.claims.hold({child.pid, Role::parent});
  Entry& entry = parent.child_table().add(
      {child, &parent, hold(Scope::of(child.pgid), parent.presence[Resident::in_group]),
       hold(Scope::of(child.sid), parent.presence[Resident::in_session])});
  return *(entries_[child.pid.number] = &entry);
}

Children::Entry* Children::find(Pid child) const {
  const auto found = entries_.find(child.number);
  return found != entries_.end() && child.matches(found->second->child.pid) ? found->second : nullptr;
}

Children::Entry* Children::entry_of(const Resident& parent, std::uint32_t child) const {
  Entry* entry = find({child});
  return entry != nullptr && entry->parent == &parent ? entry : nullptr;
}

void Children::on_report(Resident& parent, const request::Report& report, ReturnAddress back) {
  NodeSet unconfirmed;
  take(parent, report, unconfirmed);
  answer(parent, back, {std::nullopt, parent.as_parent()}, Urgency::prompt, unconfirmed);
}

void Children::on_exits(Resident& parent, const request::Exited& exited, ReturnAddress back) {
  // A parent that is frozen for a move must be free of debt, and one that has finished can wait for none.
  if (!exited.output.empty() && parent.residency != Residency::settled) return core_.courier.bounce(back);
  core_.debts.adopt(parent, exited.output);
  if (parent.finished) core_.exits.keep_job_until_safe(parent);
  NodeSet unconfirmed;
  for (const request::Report& report : exited.reports) take(parent, report, unconfirmed);
  answer(parent, back, {}, parent.presence[Resident::in_job]->closing ? Urgency::prompt : Urgency::lazy,
         unconfirmed);
  // A child that has ended need not be found and told. Last, since this may be the end of the parent.
  if (const Pid pid = parent.pv.pid; parent.finished) {
    for (const request::Report& report : exited.reports) on_orphaned(pid, report.child);
  }
}

void Children::take(Resident& parent, const request::Report& report, NodeSet& unconfirmed) {
  Entry* entry = entry_of(parent, report.child.number);
  if (entry == nullptr || entry->child.pid != report.child) return;
  Child& child = entry->child;
  const bool fresh = !child.is_zombie() && report.version > child.version;
  if (fresh && (child.pgid != report.pgid || child.sid != report.sid)) regroup(parent, *entry, report);
  unconfirmed |= core_.presences.unconfirmed_origins(std::array{entry->group, entry->session});
  if (!fresh) {
    RARE("stale report is dropped");
    return;
  }
  child.version = report.version;
  child.where = report.where;
  child.has_execed = report.has_execed;
  child.regrouped_by = report.regrouped_by;
  parent.pv.left_orphans |= report.left_orphans;
  if (report.usage != Usage{}) parent.children->usage[child.pid.number] = report.usage;
  if (report.user) parent.extras().zombie_users[child.pid.number] = *report.user;
  const bool changed = std::exchange(child.changes, report.changes) != report.changes;
  if (changed || report.status.is_final()) record(parent, *entry, report.status);
  // A report that was sent before a verdict may name the dead node.
  if (!report.status.is_final()) check_alive(parent, *entry);
}

// The child's node lets go of its group and session when it has this answer, so we must have them first.
void Children::answer(Resident& parent, ReturnAddress back, const request::Answer& answer, Urgency urgency,
                      const NodeSet& unconfirmed) {
  if (unconfirmed.none()) return core_.courier.answer(back, answer, urgency, Bearing::of(parent.pv.job));
  core_.claims.confirm(unconfirmed, [this, back, answer] { core_.courier.answer(back, answer); });
}

void Children::regroup(Resident& parent, Entry& entry, const request::Report& report) {
  Presence& group = core_.presences.acquire(Scope::of(report.pgid), parent.shared_job, report.sid);
  Presence& session = core_.presences.acquire(Scope::of(report.sid), parent.shared_job);
  core_.presences.release(*std::exchange(entry.group, &group));
  core_.presences.release(*std::exchange(entry.session, &session));
  group.marks.merge(report.group_marks);
  core_.waves.age_marks_later();
  entry.regrouped = true;
  entry.child.pgid = report.pgid;
  entry.child.sid = report.sid;
  parent.wake();  // It may be waiting for the group that the child has left.
}

std::optional<Error> Children::regroup_zombie(Pid zombie, Presence& group) {
  Entry* entry = find(zombie);
  if (entry == nullptr) return Error::no_such_process;
  --entry->group->zombies;
  core_.presences.release(*std::exchange(entry->group, &Presences::retain(group)));
  ++group.zombies;
  entry->child.pgid = group_led_by(group.scope.id);
  return std::nullopt;
}

void Children::record(Resident& parent, Entry& entry, Status news) {
  const SignalInfo signal{SIGCHLD, entry.child.pid.number, parent.user_ids_of(entry.child).real, news};
  const bool ignores = (parent.pv.ignored & bit_of(SIGCHLD)) != 0;
  parent.children->set_news(entry, news);
  if (news.is_final()) {
    count_zombie(parent, entry, +1);
    core_.waves.on_zombie(parent, entry.child);
    const Pid child = entry.child.pid;
    if (parent.more) std::erase(parent.more->ties.awaited, child);
    if (ignores || parent.pv.no_zombies) reap(parent, entry);
    core_.calls.on_child_ended(parent, child);
  }
  if (!ignores && (news.is_final() || !parent.pv.no_stop_signals)) tell_of_child(parent, signal);
  parent.wake();
}

// A real program could act on a status in ways that we cannot hold back until the output that came with it is
// safe.
bool Children::withholds_news(Resident& parent) const {
  return parent.debt != 0 && !parent.can_bear_debt() && !core_.debts.is_safe(parent);
}

void Children::tell_of_child(Resident& parent, const SignalInfo& signal) {
  if (withholds_news(parent)) return parent.extras().withheld_signals.push_back(signal);
  tell_withheld(parent);
  core_.signals.deliver(parent, signal);
}

void Children::tell_withheld(Resident& parent) {
  if (!parent.more) return;
  for (const SignalInfo& signal : std::exchange(parent.more->withheld_signals, {}))
    core_.signals.deliver(parent, signal);
}

void Children::count_zombie(Resident& parent, const Entry& entry, int change) {
  Presence* job = parent.presence[Resident::in_job];
  for (Presence* presence : {entry.group, entry.session, job}) presence->zombies += change;
  core_.job_sizes.changed(*job);
}

Result<std::optional<Waited>> Children::wait(Resident& parent, const WaitFor& what) {
  if (!parent.children || parent.residency >= Residency::arriving) return fail(Error::no_children);
  const Result<Entry*> selected = parent.children->select(
      what, what.kind == WaitFor::Kind::child ? entry_of(parent, what.number) : nullptr);
  if (!selected) return fail(selected.error());
  if (*selected == nullptr || withholds_news(parent)) return std::nullopt;

  Entry& entry = **selected;
  Waited waited{entry.child.pid, *entry.child.news};
  const auto usage = parent.children->usage.find(waited.pid.number);
  if (usage != parent.children->usage.end()) waited.usage = usage->second;
  if (what.peek) return waited;
  if (waited.usage != Usage{}) parent.add_usage(waited.usage);
  entry.child.is_zombie() ? reap(parent, entry) : parent.children->set_news(entry, std::nullopt);
  return waited;
}

void Children::reap(Resident& parent, Entry& entry) {
  count_zombie(parent, entry, -1);
  entries_.erase(entry.child.pid.number);
  if (parent.more) parent.more->zombie_users.erase(entry.child.pid.number);
  release(entry, true);
  parent.children->remove(entry);
}

void Children::release(const Entry& entry, bool reaped) {
  const Claim claim{entry.child.pid, Role::parent};
  reaped ? core_.claims.release_reaped(claim) : core_.claims.release(claim);
  core_.presences.release(*entry.group);
  core_.presences.release(*entry.session);
}

void Children::tell_kin(Resident& parent, std::function<void()> done) {
  ++parent.pv.kin_version;
  if (!parent.children) return done();
  const auto& entries = parent.children->entries();
  const auto is_alive = [](const auto& entry) { return !entry.child.is_zombie(); };
  const auto told = after_all(1 + std::ranges::count_if(entries, is_alive), std::move(done));
  for (const auto& entry : entries) {
    if (is_alive(entry)) core_.courier.send(entry.child.pid, request::Reparent{parent.as_parent()}, told);
  }
  told();
}

void Children::orphan_all(Resident& parent, std::function<void()> done) {
  if (!parent.children) return done();
  const Pid pid = parent.pv.pid;
  withdraw(parent);
  for (const auto& entry : parent.children->entries()) {
    const Pid child = entry.child.pid;
    if (!entry.child.is_zombie()) {
      parent.pv.left_orphans = true;
      farewells_[pid].untold.insert(child);
      const auto told = [this, pid, child, job = parent.pv.job, where = entry.child.where](
                            const request::Answer& answer, NodeId) {
        if (answer.error) note_if_lost(pid, child, job, where);
        on_orphaned(pid, child);
      };
      core_.courier.send(child, request::Reparent{}, told, entry.child.where.likeliest());
    }
    release(entry, entry.child.is_zombie());
  }
  parent.children.reset();
  const auto farewell = farewells_.find(pid);
  if (farewell == farewells_.end()) return done();
  farewell->second.done = std::move(done);
}

// The child was not found, and has sent no report. Its parent ended before the verdict that would have said
// why.
void Children::note_if_lost(Pid parent, Pid child, JobId job, const Whereabouts& where) {
  const auto farewell = farewells_.find(parent);
  if (farewell == farewells_.end() || !farewell->second.untold.contains(child)) return;
  for (const Incarnation end : {where.moving_to, where.at}) {
    if (end.node != no_node && !core_.roster.is_alive(end)) return core_.hooks.perhaps_lost(job, end.node);
  }
}

void Children::on_orphaned(Pid parent, Pid child) {
  const auto farewell = farewells_.find(parent);
  if (farewell == farewells_.end()) return;
  farewell->second.untold.erase(child);
  if (farewell->second.untold.empty()) farewells_.extract(farewell).mapped().done();
}

void Children::withdraw(Resident& parent) {
  if (!parent.children) return;
  for (const auto& entry : parent.children->entries()) {
    entries_.erase(entry.child.pid.number);
    if (entry.child.is_zombie()) count_zombie(parent, entry, -1);
  }
}

void Children::let_go(Resident& parent) {
  if (!parent.children) return;
  for (const auto& entry : parent.children->entries()) release(entry, false);
}

void Children::adopt(Resident& parent, const std::vector<Child>& table) {
  for (const Child& child : table) {
    if (entries_.contains(child.pid.number)) continue;
    const Entry& entry = enter(parent, child);
    if (!child.is_zombie()) continue;
    count_zombie(parent, entry, +1);
    core_.waves.on_zombie(parent, child);
  }
  if (parent.children) parent.children->sort_news();
  // Its source may not have seen every verdict. Only now, so that a loss is ordered after all the older news.
  check_all_alive(parent);
}

void Children::check_all_alive(Resident& parent) {
  if (!parent.children) return;
  auto& entries = parent.children->entries();
  // A parent that wants no zombies drops entries as we go.
  for (auto next = entries.begin(); next != entries.end();) check_alive(parent, *next++);
}

// Needs no tracker and no settled view, so a second failure cannot delay the report of the first.
void Children::check_alive(Resident& parent, Entry& entry) {
  const Child& child = entry.child;
  if (child.is_zombie()) return;
  const auto [at, moving_to] = child.where;
  const bool source_lives = core_.roster.is_alive(at);
  const bool destination_lives = core_.roster.is_alive(moving_to);
  if (source_lives && (destination_lives || !child.where.is_moving())) return;
  if (!source_lives && !destination_lives) return lose(parent, entry, child.where.likeliest());
  RARE("one end of a child's move has died");
  doubts_[++last_ticket_] = parent.pv.pid;
  core_.post.send(source_lives ? at : moving_to, AskFate{child.pid, child.version, last_ticket_});
}

bool Children::has_doubts(const Resident& parent) const {
  return std::ranges::any_of(doubts_, [&](const auto& doubt) { return doubt.second == parent.pv.pid; });
}

void Children::on(Incarnation from, const Fate& fate) {
  doubts_.erase(fate.question.ticket);
  core_.echoes.on_landing();
  Entry* found = find(fate.question.child);
  if (found == nullptr || found->child.is_zombie() || found->child.version != fate.question.version) return;
  Whereabouts& where = found->child.where;
  if (!where.is_moving()) return;
  if (fate.here) {
    where = {from};
    return;
  }
  const NodeId dead = where.at == from ? where.moving_to.node : where.at.node;
  lose(*found->parent, *found, dead);
}

void Children::lose(Resident& parent, Entry& entry, NodeId node) {
  RARE("child is killed by node failure");
  parent.pv.left_orphans = true;
  if (core_.hooks.lost) core_.hooks.lost(entry.child.pid, parent.pv.job, node);
  record(parent, entry, Status::node_failure());
}

}  // namespace vproc

#include "vproc/relatives/groups.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {
namespace {

constexpr Duration retry_interval = 10ms;

}  // namespace

Groups::Groups(Core& core)
    : core_(core), retry_(core.timers, [this] {
        for (const Change& change : std::exchange(awaiting_empty_, {})) await_empty_group(change);
      }) {}

void Groups::setpgid(Resident& process, std::uint32_t pgid, Calls::Finisher done) {
  if (process.changing_group) {  // Shells call it from parent and child at once.
    RARE("setpgid waits for another");
    return wait_turn(process, [this, pgid, done](Resident& same) { setpgid(same, pgid, done); });
  }
  if (process.pv.pid == leader_of(process.pv.sid)) return done({Error::not_permitted});
  join(process, {process.pv.pid, std::move(done)}, pgid);
}

void Groups::on_request(Resident& child, const request::SetGroup& request, ReturnAddress back) {
  if (child.changing_group) return core_.courier.bounce(back);
  const auto done = [this, back](const Vproc::CallResult& result) {
    result.error == Error::unavailable ? core_.courier.bounce(back)
                                       : core_.courier.answer(back, {result.error});
  };
  // The call is made again if its node dies, and by then the child may have gone beyond its parent's reach.
  if (child.pv.regrouped_by >= request.call) return done({});
  if (child.pv.sid != request.parent_session) return done({Error::not_permitted});
  if (child.pv.has_execed) return done({Error::refused});
  join(child, {.pid = child.pv.pid, .done = done, .parents_call = request.call}, request.pgid);
}

void Groups::set_zombies_group(Resident& parent, Pid zombie, std::uint32_t pgid, std::uint64_t call,
                               Calls::Finisher done) {
  if (parent.changing_group) {
    return wait_turn(parent,
                     [=, this](Resident& same) { set_zombies_group(same, zombie, pgid, call, done); });
  }
  const ChildTable::Entry* entry = core_.children.find(zombie);
  // Nobody knows whether a child that was lost with its node had executed a program.
  if (entry == nullptr || entry->child.news == Status::node_failure()) return done({Error::no_such_process});
  const Child& child = entry->child;
  if (child.regrouped_by >= call) {  // It may not return before the parent can fork into the group.
    parent.changing_group = true;
    return once_confirmed({parent.pv.pid, std::move(done), &Presences::retain(*entry->group)},
                          [this](Resident&, Change& repeated) { end(repeated, std::nullopt); });
  }
  if (child.sid != parent.pv.sid) return done({Error::not_permitted});
  if (child.has_execed) return done({Error::refused});
  RARE("setpgid on a zombie");
  join(parent, {.pid = parent.pv.pid, .done = std::move(done), .zombie = zombie}, pgid);
}

void Groups::join(Resident& process, Change change, std::uint32_t pgid) {
  const Pvproc& pv = process.pv;
  const Pid joiner = change.zombie.value_or(pv.pid);
  if (pgid == 0) pgid = joiner.number;
  if (!change.zombie && pgid == pv.pgid.number) {
    process.pv.regrouped_by = std::max(pv.regrouped_by, change.parents_call);
    return change.done({});
  }

  process.changing_group = true;
  if (Presence* local = core_.presences.find_populated(Scope::of(Pgid{pgid}))) {
    if (local->session != pv.sid) return end(change, Error::not_permitted);
    change.group = &Presences::retain(*local);
    return once_confirmed(change, [this](Resident& same, Change& ready) { enter(same, ready); });
  }
  if (pgid != joiner.number) return join_distant(change, pgid);

  change.group = &core_.presences.acquire(Scope::of(group_led_by(joiner)), process.shared_job, pv.sid);
  catch_up_and_enter(change, false);
}

void Groups::join_distant(Change change, std::uint32_t pgid) {
  core_.sweeps.probe_group(Pgid{pgid}, [this, change](Pgid group, const Findings& findings) {
    proceed(change, [&](Resident& process, Change& joining) {
      if (findings.session != process.pv.sid) return end(joining, Error::not_permitted);
      RARE("process joins a group that has no member on its node");
      joining.group = &core_.presences.acquire(Scope::of(group), process.shared_job, process.pv.sid);
      catch_up_and_enter(joining, true);
    });
  });
}

// Asks the members and the tracker which signals are over, so that a late copy of one cannot hit the
// newcomer. Finding a member after our claim is confirmed also proves that the group's ID was never free in
// between.
void Groups::catch_up_and_enter(Change change, bool must_exist) {
  once_confirmed(std::move(change), [this, must_exist](Resident&, Change& confirmed) {
    const Pgid group = group_led_by(confirmed.group->scope.id);
    core_.sweeps.probe_group(group, [this, must_exist, confirmed](Pgid, const Findings& findings) {
      proceed(confirmed, [&](Resident& process, Change& ready) {
        if (must_exist && findings.session != process.pv.sid) return end(ready, Error::not_permitted);
        ready.group->marks.merge(findings.marks);
        if (ready.session != nullptr) ready.session->marks.merge(findings.marks);
        core_.waves.age_marks_later();
        enter(process, ready);
      });
    });
  });
}

void Groups::setsid(Resident& process, Calls::Finisher done) {
  if (process.changing_group) return wait_turn(process, [this, done](Resident& same) { setsid(same, done); });
  const Pvproc& pv = process.pv;
  if (pv.pid == leader_of(pv.pgid)) return done({Error::not_permitted});

  process.changing_group = true;
  Change change{pv.pid, std::move(done)};
  pv.left_own_group ? await_empty_group(change) : found_session(process, change);
}

// POSIX: setsid fails if any process is in the group that its caller once led. One that is on its way in, or
// a parent that could still fork into it, is no member but holds the group, so we wait to see which it is.
// A newcomer takes its hold while a member has one, so a group that nothing holds stays empty.
void Groups::await_empty_group(const Change& change) {
  core_.sweeps.probe_group(group_led_by(change.pid), [this, change](Pgid, const Findings& findings) {
    proceed(change, [&](Resident& leader, Change& founding) {
      if (findings.outcome.reached) return end(founding, Error::not_permitted);
      if (!findings.held) return found_session(leader, founding);
      RARE("setsid waits for a group that is empty, but held");
      awaiting_empty_.push_back(founding);
      retry_.set_within(retry_interval);
    });
  });
}

void Groups::found_session(Resident& leader, Change& change) {
  const Pid pid = leader.pv.pid;
  change.group = &core_.presences.acquire(Scope::of(group_led_by(pid)), leader.shared_job, leader.pv.sid);
  change.session = &core_.presences.acquire(Scope::of(session_led_by(pid)), leader.shared_job);
  catch_up_and_enter(change, false);
}

// It stays here until a distant tracker has the news, which that of its exit could otherwise overtake.
void Groups::on_forked_into_group(Resident& child) {
  if (!child.claims_as(Role::anchor)) return;
  if (child.pv.pgid.origin() == core_.roster.here())
    return core_.orphaned_groups.on_born_anchor(child, [] {});
  child.changing_group = true;
  core_.orphaned_groups.on_born_anchor(child, [this, pid = child.pv.pid] {
    end({pid, [](const auto&) {}}, std::nullopt);
  });
}

void Groups::wait_turn(const Resident& process, std::function<void(Resident&)> call) {
  waiting_[process.pv.pid] = std::move(call);
}

void Groups::proceed(Change change, const Step& step) {
  Resident* process = core_.residents.find(change.pid);
  process == nullptr || process->dying ? end(change, Error::no_such_process) : step(*process, change);
}

void Groups::once_confirmed(Change change, Step step) {
  const NodeId origin = change.group->scope.id.origin();
  core_.claims.confirm(origin,
                       [this, change = std::move(change), step = std::move(step)] { proceed(change, step); });
}

// By the time the call returns, its kin know, and so do the groups that have gained or lost an anchor.
void Groups::enter(Resident& process, Change& change) {
  if (change.zombie) return end(change, core_.children.regroup_zombie(*change.zombie, *change.group));
  Pvproc& pv = process.pv;
  // A call can outlive its caller, but must do nothing once that may have been waited for.
  if (change.parents_call != 0 && pv.parent.pid == init_pid) return end(change, Error::no_such_process);
  if (change.parents_call != 0 && !process.is_sure_of_ppid()) {
    RARE("setpgid waits to hear that its caller lives");
    return core_.parents.check_alive(pv.parent.pid,
                                     [this, change](bool) { end(change, Error::unavailable); });
  }
  pv.regrouped_by = std::max(pv.regrouped_by, change.parents_call);
  Change left = change;
  left.group = process.presence[Resident::in_group];
  if (change.session != nullptr) left.session = process.presence[Resident::in_session];
  const auto told = after_all(4, [this, left] { end(left, std::nullopt); });

  pv.left_own_group |= pv.pid == leader_of(pv.pgid);
  core_.orphaned_groups.drop_claims(process);
  core_.orphaned_groups.follow_up(process, told);
  pv.is_witness = pv.owed_hang_up = false;
  pv.pgid = group_led_by(change.group->scope.id);
  if (change.session != nullptr) pv.sid = session_led_by(pv.pid);
  change.group->session = pv.sid;
  change.group->marks.merge_calls(left.group->marks);  // It may come back to a group, and a call be repeated.
  core_.residents.transfer(process, Resident::in_group, *change.group);
  if (change.session != nullptr) core_.residents.transfer(process, Resident::in_session, *change.session);
  core_.orphaned_groups.on_joined(process, told);
  core_.children.tell_kin(process, told);
  unreported_[++last_ticket_] = pv.pgid;
  core_.parents.report(process, [this, ticket = last_ticket_, told] {
    unreported_.erase(ticket);
    core_.echoes.on_landing();
    told();
  });
}

bool Groups::in_flight(Scope scope, std::uint64_t up_to_ticket) const {
  return std::any_of(unreported_.begin(), unreported_.upper_bound(up_to_ticket),
                     [&](const auto& entry) { return Scope::of(entry.second) == scope; });
}

void Groups::end(const Change& change, std::optional<Error> error) {
  for (Presence* held : {change.group, change.session}) {
    if (held != nullptr) core_.presences.release(*held);
  }
  Resident* process = core_.residents.find(change.pid);
  if (process != nullptr) process->changing_group = false;
  const auto next = waiting_.extract(change.pid);
  change.done({error});
  if (next && process != nullptr) next.mapped()(*process);
}

}  // namespace vproc

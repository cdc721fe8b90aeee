#include "vproc/relatives/groups.h"

#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc {
namespace {

constexpr Duration retry_interval = 10ms;

}  // namespace

Groups::Groups(const Roster& roster, Timers& timers, Claims& claims, Presences& presences,
               GroupRoles& group_roles, Residents& residents, ChildTables& child_tables, InFlight& in_flight,
               Courier& courier, OrphanedGroups& orphaned_groups, Parents& parents, Stops& stops,
               ActiveWaves& active_waves, WaveSender& wave_sender, Children& children)
    : roster_(roster),
      claims_(claims),
      presences_(presences),
      group_roles_(group_roles),
      residents_(residents),
      child_tables_(child_tables),
      in_flight_(in_flight),
      courier_(courier),
      orphaned_groups_(orphaned_groups),
      parents_(parents),
      stops_(stops),
      active_waves_(active_waves),
      wave_sender_(wave_sender),
      children_(children),
      retry_(timers, [this] {
        for (const Change& change : std::exchange(awaiting_empty_, {})) await_empty_group(change);
      }) {}

void Groups::setpgid(Resident& process, std::uint32_t pgid, Finisher done) {
  if (process.changing_group) {  // Shells call it from parent and child at once.
    RARE("setpgid waits for another");
    return wait_turn(process, [this, pgid, done](Resident& same) { setpgid(same, pgid, done); });
  }
  if (process.pv.pid == leader_of(process.pv.sid)) return done({Error::not_permitted});
  join(process, {process.pv.pid, std::move(done)}, pgid);
}

void Groups::on_request(Resident& child, const request::SetGroup& request, ReturnAddress back) {
  if (child.changing_group) return courier_.bounce(back);
  const auto done = [this, back](const Vproc::CallResult& result) {
    if (result.error == Error::unavailable) {
      courier_.bounce(back);
    } else {
      courier_.answer(back, {result.error});
    }
  };
  if (request.parent != child.ppid()) return done({Error::no_such_process});
  // The call is made again if its node dies, and by then the child may have gone beyond its parent's reach.
  if (child.pv.regrouped_by >= request.call) return done({});
  if (child.pv.sid != request.parent_session) return done({Error::not_permitted});
  if (child.pv.has_execed) return done({Error::refused});
  join(child, {.pid = child.pv.pid, .done = done, .parents_call = request.call, .parent = request.parent},
       request.pgid);
}

void Groups::set_zombies_group(Resident& parent, Pid zombie, std::uint32_t pgid, std::uint64_t call,
                               Finisher done) {
  if (parent.changing_group) {
    return wait_turn(parent,
                     [=, this](Resident& same) { set_zombies_group(same, zombie, pgid, call, done); });
  }
  const ChildTable::Entry* entry = child_tables_.find(zombie);
  if (entry == nullptr) return done({Error::no_such_process});
  const Child& child = entry->child;
  // The call has taken effect already. Its repeat still must not return before the parent can fork into the
  // group.
  if (child.regrouped_by >= call) {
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
  if (Presence* local = presences_.find_populated(Scope::of(Pgid{pgid}))) {
    if (local->session != pv.sid) return end(change, Error::not_permitted);
    change.group = &Presences::retain(*local);
    return once_confirmed(change, [this](Resident& same, Change& ready) { enter(same, ready); });
  }
  if (pgid != joiner.number) return join_distant(change, pgid);

  change.group = &presences_.acquire(Scope::of(group_led_by(joiner)), process.shared_job, pv.sid);
  catch_up_and_enter(change, false);
}

void Groups::join_distant(Change change, std::uint32_t pgid) {
  wave_sender_.probe_group(Pgid{pgid}, [this, change](Pgid group, bool, const JoinFindings& findings) {
    proceed(change, [&](Resident& process, Change& joining) {
      if (findings.session != process.pv.sid) return end(joining, Error::not_permitted);
      RARE("process joins a group that has no member on its node");
      joining.group = &presences_.acquire(Scope::of(group), process.shared_job, process.pv.sid);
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
    wave_sender_.probe_group(group, [this, must_exist, confirmed](Pgid, bool, const JoinFindings& findings) {
      proceed(confirmed, [&](Resident& process, Change& ready) {
        if (must_exist && findings.session != process.pv.sid) return end(ready, Error::not_permitted);
        ready.group->marks.merge(findings.marks);
        if (ready.session != nullptr) ready.session->marks.merge(findings.marks);
        active_waves_.age_marks_later();
        enter(process, ready);
      });
    });
  });
}

void Groups::setsid(Resident& process, Finisher done) {
  if (process.changing_group) return wait_turn(process, [this, done](Resident& same) { setsid(same, done); });
  const Pvproc& pv = process.pv;
  if (pv.pid == leader_of(pv.pgid)) return done({Error::not_permitted});

  process.changing_group = true;
  Change change{pv.pid, std::move(done)};
  if (pv.left_own_group) {
    await_empty_group(change);
  } else {
    found_session(process, change);
  }
}

// POSIX: setsid fails if any process is in the group that its caller once led. One that is on its way in, or
// a parent that could still fork into it, is no member but holds the group, so we wait to see which it is.
// A newcomer takes its hold while a member has one, so a group that nothing holds stays empty.
void Groups::await_empty_group(const Change& change) {
  wave_sender_.probe_group(group_led_by(change.pid),
                           [this, change](Pgid, bool has_members, const JoinFindings& findings) {
                             proceed(change, [&](Resident& leader, Change& founding) {
                               if (has_members) return end(founding, Error::not_permitted);
                               if (!findings.held) return found_session(leader, founding);
                               RARE("setsid waits for a group that is empty, but held");
                               awaiting_empty_.push_back(founding);
                               retry_.set_within(retry_interval);
                             });
                           });
}

void Groups::found_session(Resident& leader, Change& change) {
  const Pid pid = leader.pv.pid;
  change.group = &presences_.acquire(Scope::of(group_led_by(pid)), leader.shared_job, leader.pv.sid);
  change.session = &presences_.acquire(Scope::of(session_led_by(pid)), leader.shared_job);
  catch_up_and_enter(change, false);
}

void Groups::inspect(Pgid group, Finisher done) {
  wave_sender_.probe_group(group, [done = std::move(done)](Pgid, bool, const JoinFindings& findings) {
    if (!findings.session) return done({Error::no_such_process});
    done({.sid = findings.session->number});
  });
}

// A child that is born as an anchor stays on this node until a distant tracker has heard of that. Otherwise
// the news of its exit could arrive first.
void Groups::on_forked_into_group(Resident& child) {
  if (!child.claims_as(Role::anchor)) return;
  if (child.pv.pgid.origin() == roster_.here()) return orphaned_groups_.on_born_anchor(child, [] {});
  child.changing_group = true;
  orphaned_groups_.on_born_anchor(child, [this, pid = child.pv.pid] {
    end({pid, [](const auto&) {}}, std::nullopt);
  });
}

void Groups::wait_turn(const Resident& process, std::function<void(Resident&)> call) {
  waiting_[process.pv.pid] = std::move(call);
}

void Groups::proceed(Change change, const Step& step) {
  Resident* process = residents_.find(change.pid);
  if (process == nullptr || process->state.has_died()) return end(change, Error::no_such_process);
  step(*process, change);
}

void Groups::once_confirmed(Change change, Step step) {
  const NodeId origin = change.group->scope.id.origin();
  claims_.confirm(origin,
                  [this, change = std::move(change), step = std::move(step)] { proceed(change, step); });
}

// The subreapers above would adopt it from their deposits if this node failed.
void Groups::regroup_zombie(const Resident& parent, const Change& change) {
  const std::optional<Error> error = child_tables_.regroup_zombie(*change.zombie, *change.group);
  if (error || !parent.has_subreapers()) return end(change, error);
  const request::Entrust news{*change.zombie, {group_led_by(change.group->scope.id)}, /*only_regroups=*/true};
  const WaitGroup told([this, change] { end(change, std::nullopt); });
  for (const Pid keeper : parent.extras->subreapers) courier_.send(keeper, news, told.add());
  told.close();
}

// By the time the call returns, its kin know, and so do the groups that have gained or lost an anchor.
void Groups::enter(Resident& process, Change& change) {
  INVARIANT(presences_.unconfirmed_origins(std::array{change.group}).none(),
            "process {} enters a group whose waves may miss this node", process.pv.pid.number);
  if (change.zombie) return regroup_zombie(process, change);
  Pvproc& pv = process.pv;
  // A call can outlive its caller, but must do nothing once that may have been waited for.
  if (change.parents_call != 0 && pv.parent.pid != change.parent) return end(change, Error::no_such_process);
  if (change.parents_call != 0 && parents_.is_in_doubt(pv.parent.pid)) {
    RARE("setpgid waits to hear that its caller lives");
    return parents_.check_alive(pv.parent.pid, [this, change](bool) { end(change, Error::unavailable); });
  }
  if (process.presence[Resident::in_group]->marks.is_swollen()) return end(change, Error::out_of_memory);
  pv.regrouped_by = std::max(pv.regrouped_by, change.parents_call);
  Change left = change;
  left.group = process.presence[Resident::in_group];
  if (change.session != nullptr) left.session = process.presence[Resident::in_session];
  const WaitGroup told([this, left] { end(left, std::nullopt); });

  pv.left_own_group |= pv.pid == leader_of(pv.pgid);
  group_roles_.drop(process);
  orphaned_groups_.follow_up(process, told.add());
  pv.is_relied_on = pv.owed_hang_up = false;
  pv.pgid = group_led_by(change.group->scope.id);
  if (change.session != nullptr) pv.sid = session_led_by(pv.pid);
  change.group->session = pv.sid;
  // The marks go with the process, since it may come back to a group whose signal is then repeated.
  change.group->marks.merge_calls(left.group->marks);
  transfer(process, Resident::in_group, *change.group);
  if (change.session != nullptr) transfer(process, Resident::in_session, *change.session);
  orphaned_groups_.on_joined(process, told.add());
  children_.tell_children(process, told.add());
  // The process itself runs no further until they are renewed, but its parent would.
  if (change.parents_call != 0) parents_.renew_deposits(process, told.add());
  // The parent may fork into the group with the marks that it is sent. So no signal that those lack may end
  // before its node is in the node set.
  const InFlight::Token token = in_flight_.begin_join(pv.pgid);
  parents_.report(process, [this, token, reported = told.add()] {
    in_flight_.end(token);
    reported();
  });
  told.close();
}

void Groups::transfer(Resident& process, Resident::Circle circle, Presence& to) {
  stops_.on_leaving(process, process.presence[circle]->scope);
  residents_.transfer(process, circle, to);
}

void Groups::end(const Change& change, std::optional<Error> error) {
  for (Presence* held : {change.group, change.session}) {
    if (held != nullptr) presences_.release(*held);
  }
  Resident* process = residents_.find(change.pid);
  if (process != nullptr) process->changing_group = false;
  const auto next = waiting_.extract(change.pid);
  change.done({error});
  if (next && process != nullptr) next.mapped()(*process);
}

}  // namespace vproc

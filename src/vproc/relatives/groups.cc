#include "vproc/relatives/groups.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {

void Groups::on_request(Resident& child, const request::SetGroup& request, ReturnAddress back) {
  if (child.changing_group) return core_.courier.bounce(back);
  // The call is made again if its node dies, and by then the child may have gone beyond its parent's reach.
  if (child.more && child.more->marks.covers(request.id)) return core_.courier.answer(back, {});
  if (child.pv.sid != request.parent_session) return core_.courier.answer(back, {Error::not_permitted});
  if (child.pv.has_execed) return core_.courier.answer(back, {Error::refused});
  setpgid(child, request.pgid,
          [this, back, id = request.id, pid = child.pv.pid](const Vproc::CallResult& result) {
            if (Resident* changed = core_.residents.find(pid); changed != nullptr && !result.error) {
              changed->extras().marks.add(id);
              core_.waves.age_marks_later();
            }
            core_.courier.answer(back, {result.error});
          });
}

void Groups::setpgid(Resident& process, std::uint32_t pgid, Calls::Finisher done) {
  if (process.changing_group) {  // Shells call it from parent and child at once.
    RARE("setpgid waits for another");
    return wait_turn(process, [this, pgid, done](Resident& same) { setpgid(same, pgid, done); });
  }
  const Pvproc& pv = process.pv;
  if (pgid == 0) pgid = pv.pid.number;
  if (pv.pid == leader_of(pv.sid)) return done({Error::not_permitted});
  if (pgid == pv.pgid.number) return done({});

  process.changing_group = true;
  Change change{pv.pid, std::move(done)};

  if (Presence* local = core_.presences.find_populated(Scope::of(Pgid{pgid}))) {
    if (local->session != pv.sid) return end(change, Error::not_permitted);
    change.group = &Presences::retain(*local);
    return once_confirmed(change, [this](Resident& same, Change& ready) { enter(same, ready); });
  }
  if (pgid != pv.pid.number) return join_distant(change, pgid);

  change.group = &core_.presences.acquire(Scope::of(group_led_by(pv.pid)), process.shared_job, pv.sid);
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
  const Step found = [this](Resident& leader, Change& founding) {
    const Sid session = session_led_by(founding.pid);
    founding.group =
        &core_.presences.acquire(Scope::of(group_led_by(founding.pid)), leader.shared_job, session);
    founding.session = &core_.presences.acquire(Scope::of(session), leader.shared_job);
    catch_up_and_enter(founding, false);
  };
  if (!pv.left_own_group) return found(process, change);
  // POSIX: it fails if any process is still in the group that this one once led.
  core_.sweeps.probe_group(group_led_by(pv.pid), [this, change, found](Pgid, const Findings& findings) {
    findings.outcome.reached ? end(change, Error::not_permitted) : proceed(change, found);
  });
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
  Pvproc& pv = process.pv;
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
  core_.residents.transfer(process, Resident::in_group, *change.group);
  if (change.session != nullptr) core_.residents.transfer(process, Resident::in_session, *change.session);
  core_.orphaned_groups.update_claims(process);
  core_.orphaned_groups.follow_up(process, told);
  core_.children.tell_kin(process, told);
  core_.parents.report(process, told);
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

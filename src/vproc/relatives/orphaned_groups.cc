#include "vproc/relatives/orphaned_groups.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {

OrphanedGroups::OrphanedGroups(Core& core)
    : core_(core), timer_(core.timers, [this] {
        for (auto& [group, question] : std::exchange(unsent_, {})) {
          send(++last_ticket_, question);
          sent_[last_ticket_] = std::move(question);
        }
      }) {
  core.post.on<review::Answer>([this](Incarnation, const review::Answer& answer) { on(answer); });
  core.post.on<review::Vouch>([this](Incarnation from, const review::Vouch& request) { on(from, request); });
  core.post.on<review::Anchored>([this](Incarnation from, const review::Anchored& news) {
    on(news);
    core_.post.send(from, review::Noted{news});
  });
  core.roster.on_change([this](const ViewChange&) {
    for (const auto& [ticket, question] : sent_) send(ticket, question);
  });
}

void OrphanedGroups::update_claims(Resident& process) {
  if (process.finished) return;
  const Pvproc& pv = process.pv;
  set_claim(process, Role::stopped, pv.stopped_by != 0 || process.asking_to_stop);
  set_claim(process, Role::stranded, pv.stopped_by != 0 && !pv.owed_hang_up && !process.awaits_review);
  set_claim(process, Role::anchor,
            pv.parent.pid != init_pid && pv.parent.sid == pv.sid && pv.parent.pgid != pv.pgid);
  core_.waves.on_standing(process);
}

void OrphanedGroups::drop_claims(Resident& process) {
  for (const Role role : {Role::stopped, Role::stranded, Role::anchor}) set_claim(process, role, false);
}

void OrphanedGroups::set_claim(Resident& process, Role role, bool wanted) {
  if (process.claims_as(role) == wanted) return;
  process.group_roles ^= Resident::flag_for(role);
  const Claim claim{leader_of(process.pv.pgid), role};
  wanted ? core_.claims.hold(claim) : core_.claims.release(claim);
}

void OrphanedGroups::ask(Pgid group, std::function<void(bool)> done) {
  Question& question = next_question(group);
  question.reason = review::Reason::question;
  question.askers.push_back(std::move(done));
}

void OrphanedGroups::follow_up(const Resident& process, std::function<void()> done) {
  if (!process.pv.is_witness && !process.claims_as(Role::anchor) && !process.claims_as(Role::stranded))
    return done();
  next_question(process.pv.pgid).askers.emplace_back([done = std::move(done)](bool) { done(); });
}

// A review that is under way may have found an anchor that has gone since. So one that comes stopped is owed
// a hang-up only on the word of the next, as if it had stopped here.
void OrphanedGroups::on_joined(Resident& process, std::function<void()> done) {
  process.awaits_review = process.pv.stopped_by != 0;
  update_claims(process);
  if (!process.awaits_review) return follow_up(process, std::move(done));
  const auto reviewed = [this, pid = process.pv.pid, done = std::move(done)](bool orphaned) {
    if (Resident* member = core_.residents.find(pid)) {
      member->awaits_review = false;
      member->pv.owed_hang_up |= member->pv.stopped_by != 0 && !orphaned;
      update_claims(*member);
    }
    done();
  };
  next_question(process.pv.pgid).askers.emplace_back(reviewed);
}

void OrphanedGroups::on_born_anchor(Resident& child, std::function<void()> done) {
  child.pv.is_witness = true;
  Question& news = sent_[++last_ticket_] = {child.pv.pgid, review::Reason::birth};
  news.askers.emplace_back([done = std::move(done)](bool) { done(); });
  send(last_ticket_, news);
}

OrphanedGroups::Question& OrphanedGroups::next_question(Pgid group) {
  timer_.set_within(0ms);
  return unsent_.try_emplace(group, Question{group}).first->second;
}

void OrphanedGroups::send(std::uint64_t ticket, const Question& question) {
  core_.post.send(core_.tracker.tracker_of(question.group.origin()),
                  review::Ask{ticket, core_.roster.view().number, question.group, question.reason});
}

// An answer from an earlier view may have been overtaken by a review that knew nothing of it.
void OrphanedGroups::on(const review::Answer& answer) {
  if (answer.view != core_.roster.view().number) return;
  const auto question = sent_.extract(answer.ticket);
  if (!question) return;
  for (const auto& done : question.mapped().askers) done(answer.orphaned);
}

// What a child knows of its parent may be old, so the parent is asked.
void OrphanedGroups::on(Incarnation tracker, const review::Vouch& request) {
  const auto reply = [this, tracker, request](bool holds) {
    core_.post.send(tracker, review::Vouched{request, holds});
  };
  const Presence* group = core_.presences.find(Scope::of(request.group));
  if (group == nullptr) return reply(false);
  const auto anchor =
      std::ranges::find_if(group->residents, [](auto* m) { return m->claims_as(Role::anchor); });
  if (anchor == group->residents.end()) return reply(false);

  const auto heard = [this, reply, before = (*anchor)->pv](const request::Answer& answer, NodeId) {
    Resident* child = core_.residents.find(before.pid);
    if (child == nullptr) return reply(false);
    const Kin* parent = std::get_if<Kin>(&answer.detail);
    core_.parents.learn(*child, parent != nullptr ? *parent : Kin{});
    const bool holds = child->claims_as(Role::anchor) && child->pv.kin_version == before.kin_version;
    child->pv.is_witness |= holds;
    reply(holds);
  };
  core_.courier.send((*anchor)->pv.parent.pid, request::AskKin{}, heard);
}

void OrphanedGroups::on(const review::Anchored& news) {
  const Presence* group = core_.presences.find(Scope::of(news.group));
  if (group == nullptr || news.view != core_.roster.view().number) return;
  for (Resident* member : group->residents) {
    if (!member->claims_as(Role::stranded)) continue;
    RARE("stopped member's group is anchored again");
    member->pv.owed_hang_up = true;
    update_claims(*member);
  }
}

}  // namespace vproc

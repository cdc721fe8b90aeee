#include "vproc/relatives/orphaned_groups.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {

struct OrphanedGroups::Ask {
  static constexpr std::string_view name = "AskIfOrphaned";
  Pgid group;
  ViewNumber view;
};
struct OrphanedGroups::Answer {
  static constexpr std::string_view name = "IsOrphaned";
  Pgid group;
  bool orphaned;
};

OrphanedGroups::OrphanedGroups(Core& core)
    : core_(core), timer_(core.timers, [this] { hang_up_unanchored(); }) {
  core.post.on<Ask>([this](Incarnation from, const Ask& question) {
    const auto answer = [this, from, group = question.group] {
      core_.post.send(from, Answer{group, !is_anchored(group)});
    };
    is_anchored(question.group) ? answer() : core_.tracker.when_settled(question.view, answer);
  });
  core.post.on<Answer>([this](Incarnation, const Answer& answer) {
    auto waiting = questions_.extract(answer.group);
    if (!waiting) return;
    const auto tell = [askers = std::move(waiting.mapped())](bool orphaned) {
      for (const auto& done : askers) done(orphaned);
    };
    answer.orphaned ? ask_members(answer.group, tell) : tell(false);
  });
  core.roster.on_change([this](const ViewChange&) {
    for (const auto& [group, waiting] : questions_) send_question(group);
  });
  core.barrier.on_settled([this] { hang_up_unanchored(); });
}

void OrphanedGroups::update_claims(Resident& process) {
  const Pvproc& pv = process.pv;
  const bool anchor = pv.parent.pid != init_pid && pv.parent.sid == pv.sid && pv.parent.pgid != pv.pgid;
  set_claim(process, Role::stopped, process.claims_stopped, pv.stopped_by != 0);
  set_claim(process, Role::anchor, process.claims_anchor, anchor);
}

void OrphanedGroups::drop_claims(Resident& process) {
  set_claim(process, Role::stopped, process.claims_stopped, false);
  set_claim(process, Role::anchor, process.claims_anchor, false);
}

void OrphanedGroups::set_claim(const Resident& process, Role role, bool& held, bool wanted) {
  if (std::exchange(held, wanted) == wanted) return;
  const Claim claim{leader_of(process.pv.pgid), role};
  // A stale "stopped" would hang up a group that is running again, so that news does not wait.
  const Urgency urgency = role == Role::stopped ? Urgency::prompt : Urgency::lazy;
  wanted ? core_.claims.hold(claim) : core_.claims.release(claim, urgency);
}

void OrphanedGroups::ask(Pgid group, std::function<void(bool)> done) {
  if (core_.claims.holds({leader_of(group), Role::anchor})) return done(false);
  auto& waiting = questions_[group];
  waiting.push_back(std::move(done));
  if (waiting.size() == 1) send_question(group);
}

// The tracker hears of a new anchor at leisure, so only the members can say that there is none.
void OrphanedGroups::ask_members(Pgid group, std::function<void(bool)> done) {
  core_.sweeps.seek_anchor(group, [done = std::move(done)](bool anchored) {
    if (anchored) RARE("group has an anchor that its tracker has not heard of");
    done(!anchored);
  });
}

void OrphanedGroups::send_question(Pgid group) {
  core_.post.send(core_.tracker.tracker_of(group.origin()), Ask{group, core_.roster.view().number});
}

bool OrphanedGroups::is_anchored(Pgid group) const {
  return core_.tracker.resolve(leader_of(group), Role::anchor).has_value();
}

void OrphanedGroups::on_last_anchor_gone(Pgid group) {
  if (core_.barrier.is_settled() && !core_.tracker.resolve(leader_of(group), Role::stopped)) return;
  unanchored_.insert(group);
  timer_.set_within(0ms);
}

void OrphanedGroups::hang_up_unanchored() {
  if (!core_.barrier.is_settled()) return;
  for (const Pgid group : std::exchange(unanchored_, {})) {
    if (is_anchored(group) || !core_.tracker.resolve(leader_of(group), Role::stopped)) continue;
    const auto send = [this, group](std::uint8_t signal, std::function<void(Result<>)> done) {
      core_.sweeps.signal(core_.sweeps.fresh_id(), {Scope::of(group), {signal}}, std::move(done));
    };
    ask_members(group, [send](bool orphaned) {
      if (!orphaned) return;
      RARE("orphaned group with a stopped member is hung up");
      send(SIGHUP, [send](Result<>) { send(SIGCONT, [](Result<>) {}); });
    });
  }
}

}  // namespace vproc

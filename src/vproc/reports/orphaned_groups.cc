#include "vproc/reports/orphaned_groups.h"

#include "base/invariant.h"

namespace vproc {

OrphanedGroups::OrphanedGroups(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker,
                               const Presences& presences, GroupRoles& group_roles,
                               const Residents& residents)
    : roster_(roster),
      post_(post),
      tracker_(tracker),
      presences_(presences),
      group_roles_(group_roles),
      residents_(residents),
      timer_(timers, [this] {
        for (auto& [group, question] : std::exchange(unsent_, {})) {
          send(++last_token_, question);
          sent_[last_token_] = std::move(question);
        }
      }) {
  post.on<review::Answer>([this](Incarnation, const review::Answer& answer) { on(answer); });

  post.on<review::Anchored>([this](Incarnation from, const review::Anchored& news) {
    on(news);
    post_.send(from, review::Noted{news});
  });
}

void OrphanedGroups::ask(Pgid group, std::function<void(bool)> done) {
  next_question(group, review::Reason::question).askers.push_back(std::move(done));
}

void OrphanedGroups::follow_up(const Resident& process, std::function<void()> done) {
  if (!process.pv.is_relied_on && !process.claims_as(Role::anchor) && !process.claims_as(Role::stranded))
    return done();
  next_question(process.pv.pgid, review::Reason::change).askers.emplace_back([done = std::move(done)](bool) {
    done();
  });
}

// A review that is under way may have found an anchor that has gone since. So one that comes stopped is owed
// a hang-up only on the word of the next, as if it had stopped here.
void OrphanedGroups::on_joined(Resident& process, std::function<void()> done) {
  process.awaits_review = process.pv.stopped_by != 0;
  group_roles_.update(process);
  if (!process.awaits_review) return follow_up(process, std::move(done));
  const auto reviewed = [this, pid = process.pv.pid, done = std::move(done)](bool orphaned) {
    if (Resident* member = residents_.find(pid)) {
      member->awaits_review = false;
      member->pv.owed_hang_up |= member->pv.stopped_by != 0 && !orphaned;
      group_roles_.update(*member);
    }
    done();
  };
  next_question(process.pv.pgid, review::Reason::change).askers.emplace_back(reviewed);
}

void OrphanedGroups::on_born_anchor(Resident& child, std::function<void()> done) {
  child.pv.is_relied_on = true;
  Question& news = sent_[++last_token_] = {child.pv.pgid, review::Reason::birth};
  news.askers.emplace_back([done = std::move(done)](bool) { done(); });
  send(last_token_, news);
}

OrphanedGroups::Question& OrphanedGroups::next_question(Pgid group, review::Reason reason) {
  timer_.set_within(0ms);
  Question& question = unsent_.try_emplace(group, Question{group, reason}).first->second;
  if (question.reason != reason) question.reason = review::Reason::both;
  return question;
}

void OrphanedGroups::send(std::uint64_t token, const Question& question) {
  post_.send(tracker_.tracker_of(question.group.origin()),
             review::Ask{token, roster_.view().number, question.group, question.reason});
}

// An answer from an earlier view may have been overtaken by a review that knew nothing of it.
void OrphanedGroups::on(const review::Answer& answer) {
  if (answer.view != roster_.view().number) return;
  const auto question = sent_.extract(answer.token);
  if (!question) return;
  for (const auto& done : question.mapped().askers) done(answer.orphaned);
}

void OrphanedGroups::on(const review::Anchored& news) {
  const Presence* group = presences_.find(Scope::of(news.group));
  if (group == nullptr || news.view != roster_.view().number) return;
  for (Resident* member : group->residents) {
    if (!member->claims_as(Role::stranded)) continue;
    RARE("stopped member's group is anchored again");
    member->pv.owed_hang_up = true;
    group_roles_.update(*member);
  }
}

void OrphanedGroups::on_view() {
  for (const auto& [token, question] : sent_) send(token, question);
}

}  // namespace vproc

#include "streams/holder/last_words.h"

#include "base/invariant.h"
#include "streams/holder/queues.h"

namespace vproc::streams {

NodeId keeper_of_assurances(const Roster& roster) {
  return roster.view().coordinators.empty() ? no_node : roster.view().coordinators.back();
}

LastWords::LastWords(Roster& roster, Post& post, Barrier& barrier, Queues& backlogs)
    : roster_(roster), post_(post), backlogs_(backlogs) {
  roster.on_change([this](const ViewChange& change) { has_seen_death_ |= change.died.any(); });
  barrier.add_participant([this](Barrier::Done done) {
    on_all_kept_ = std::move(done);
    give_to_gateways();
    given_in_ = roster_.view().number;
    if (std::exchange(has_seen_death_, false) && unacknowledged_ == 0)
      post_.send(keeper_of_assurances(roster_), HasNoLastWords{given_in_}, Urgency::prompt, Bearing::none());
    for (const auto& [gateway, answer] : std::exchange(askers_, {})) post_.send(gateway, answer);
    report_if_kept();
  });
  post.on<LastWordsKept>([this](Incarnation, LastWordsKept message) {
    if (message.view != roster_.view().number || unacknowledged_ == 0) return;
    --unacknowledged_;
    report_if_kept();
  });
  post.on<GiveLastWords>([this](Incarnation from, GiveLastWords message) {
    if (given_in_ == roster_.view().number) return post_.send(from, LastWordsGiven{message.loss});
    askers_.emplace_back(from, LastWordsGiven{message.loss});
  });
  post.on<HasNoLastWords>(
      [this](Incarnation from, HasNoLastWords message) { has_none_up_to_[from.node] = message.up_to; });
  post.on<AskIfNoLastWords>([this](Incarnation from, AskIfNoLastWords message) {
    post_.send(from, answer_for_members(message.loss), Urgency::prompt, Bearing::none());
  });
  post.on<ConfirmBacklog>([this](Incarnation from, ConfirmBacklog message) {
    confirm_when_safe(from, message, backlogs_.end_of(message.job));
  });
}

LastWordsName LastWords::name_of(const Key& key) const {
  return {key.first, moves_.at(key).since, roster_.self(), key.second};
}

void LastWords::note_move(JobId job, Debt debt, Incarnation destination) {
  if (!roster_.is_alive(destination)) take_back_assurance();
  const Key key(job, destination);
  const bool is_new = !moves_.contains(key);
  Moved& moved = moves_[key];
  moved.debt = std::max(moved.debt, debt);
  if (is_new) forget_when_safe(key);
}

void LastWords::forget_when_safe(const Key& key) {
  const Moved moved = moves_.at(key);
  if (backlogs_.standing(key.first, moved.debt) != Backlogs::Standing::safe)
    return backlogs_.await(key.first, moved.debt, [this, key] { forget_when_safe(key); });
  if (moved.since != 0) {
    for (const Member& member : roster_.view().members)
      post_.send(member.node, ForgetLastWords{name_of(key)}, Urgency::lazy, Bearing::none());
  }
  moves_.erase(key);
}

void LastWords::confirm_when_safe(Incarnation gateway, ConfirmBacklog question, Debt debt) {
  if (backlogs_.standing(question.job, debt) == Backlogs::Standing::safe)
    return post_.send(gateway, RoundConfirmed{question.job, question.round}, Urgency::prompt,
                      Bearing::none());
  backlogs_.await(question.job, debt, [=, this] { confirm_when_safe(gateway, question, debt); });
}

// Again in each view, which may have new members.
void LastWords::give_to_gateways() {
  unacknowledged_ = 0;
  const ViewNumber view = roster_.view().number;
  for (auto& [key, moved] : moves_) {
    if (roster_.is_alive(key.second)) continue;
    RARE("streams: a process dies after it moved with output that its client lacks");
    if (moved.since == 0) moved.since = view;
    const KeepLastWords message{name_of(key), view, backlogs_.calls_on_client(key.first, moved.debt)};
    for (const Member& member : roster_.view().members)
      post_.send(member.node, message, Urgency::prompt, Bearing::none());
    unacknowledged_ += roster_.view().members.size();
  }
}

void LastWords::report_if_kept() {
  if (unacknowledged_ == 0 && on_all_kept_) std::exchange(on_all_kept_, nullptr)();
}

void LastWords::take_back_assurance() {
  for (const NodeId node : roster_.view().coordinators)
    post_.send(node, HasNoLastWords{}, Urgency::prompt, Bearing::none());
}

NobodyHasLastWords LastWords::answer_for_members(ViewNumber loss) const {
  NobodyHasLastWords answer{loss, loss, {}};
  for (const Member& member : roster_.view().members) {
    const auto said = has_none_up_to_.find(member.node);
    if (said == has_none_up_to_.end() || said->second < member.since) {
      answer.except.push_back({member.node, member.since});
    } else {
      answer.up_to = std::min(answer.up_to, said->second);
    }
  }
  return answer;
}

}  // namespace vproc::streams

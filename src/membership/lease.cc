#include "membership/lease.h"

#include <algorithm>
#include "base/invariant.h"

namespace vproc::membership {

Lease::Lease(Context& context, ViewNumber since, const Wishes& wishes, std::function<void()> on_pulse)
    : context_(context),
      since_(since),
      wishes_(wishes),
      pleader_(context),
      next_beat_(context.timers, [this, on_pulse = std::move(on_pulse)] {
        beat();
        if (is_cut_from_coordinators()) pleader_.plead();
        on_pulse();
      }) {}

void Lease::beat() {
  Heartbeat heartbeat{.since = since_,
                      .sent = context_.now().time_since_epoch(),
                      .serial = ++serial_,
                      .load = context_.hooks.load ? context_.hooks.load() : Load{},
                      .stands_still = wishes_.stands_still,
                      .draining = wishes_.draining,
                      .leaving = wishes_.leaving,
                      .cut_off = wishes_.cut_off,
                      .is_mended = wishes_.is_mended,
                      .holds_nothing = wishes_.cut_off && context_.hooks.data_path.holds_nothing(),
                      .lacks_store = context_.lacks_store,
                      .is_lossy = context_.is_lossy(),
                      .setting = wishes_.settings.next(),
                      .drain_reason = wishes_.drain_reason,
                      .folders = wishes_.folders,
                      .comes_back = wishes_.comes_back};
  if (!heartbeat.setting) heartbeat.edit = wishes_.edits.next();

  // Answering is most of a coordinator's work, so while all is well they take turns.
  const MembershipTiming& timing = context_.timing();
  const auto next_in_turn = std::ranges::min_element(grantors_, {}, [](const auto& entry) {
    return std::pair(entry.second.unanswered != 0, entry.second.until);
  });
  const Instant overdue = context_.now() + timing.lease - timing.heartbeat * 5 / 2;
  const bool needs_all = context_.charter.is_coordinator(context_.here());  // For its mandate.
  NodeSet with_a_sound_rest;
  for (const auto& [coordinator, grantor] : grantors_)
    with_a_sound_rest[number_of(coordinator)] = hears_all_but(coordinator);
  for (auto& [coordinator, grantor] : grantors_) {
    heartbeat.wants_answer =
        needs_all || coordinator == next_in_turn->first || grantor.unanswered != 0 || grantor.until < overdue;
    heartbeat.deaf = grantor.is_deaf_to();
    heartbeat.is_late = heartbeat.deaf ? grantor.heard_at > context_.now() - timing.verdict
                                       : grantor.was_late || grantor.unanswered >= 2;
    heartbeat.hears_the_rest = with_a_sound_rest[number_of(coordinator)];
    if (heartbeat.wants_answer && !heartbeat.deaf) ++grantor.unanswered;
    context_.send(coordinator, heartbeat);
  }
  next_beat_.set(context_.jittered(timing.heartbeat * 9 / 10, timing.heartbeat / 5));
}

void Lease::on_new_charter() {
  const ViewNumber earlier = std::exchange(view_, context_.charter.number);
  for (auto& [coordinator, grantor] : grantors_)
    grantor.suspects = without_later_lives(grantor.suspects, earlier);
  set_suspects(without_later_lives(suspects_, earlier));
  if (std::exchange(term_, context_.charter.term) == context_.charter.term) return;
  // A new term must not make a deaf node look well.
  auto before = std::exchange(grantors_, {});
  for (const NodeId coordinator : context_.charter.coordinators)
    grantors_[coordinator] = {.unanswered = before[coordinator].unanswered, .suspects = suspects_};
  beat();
}

void Lease::on(Acknowledgement ack, ViewNumber view, NodeId from) {
  const auto found = grantors_.find(from);
  const Instant sent(ack.sent);
  if (ack.since != since_ || found == grantors_.end() || sent > context_.now()) return;
  Grantor& grantor = found->second;
  grantor.answered = std::max(grantor.answered, sent);
  grantor.heard_at = context_.now();
  grantor.was_late = context_.now() - grantor.answered > context_.timing().heartbeat;
  if (context_.is_timely(sent)) {
    // It counts us as silent until a heartbeat says that we hear it again.
    if (grantor.is_deaf_to()) next_beat_.set_within(context_.timing().heartbeat / 10);
    grantor.unanswered = 0;
  }
  if (ack.is_lossy) {
    if (!context_.is_lossy()) context_.log("its heartbeats to node {} keep being lost", number_of(from));
    context_.note_lossy();
  }
  hints_ = std::move(ack.hints);
  grantor.suspects = without_later_lives(ack.suspects.unpack(), view).reset(number_of(context_.here()));
  // A coordinator hears from all the others at each beat, so a second opinion costs it no time.
  const bool wants_second_opinion = ack.hears_badly || context_.charter.is_coordinator(context_.here());
  set_suspects(wants_second_opinion ? seconded_suspects_of(from) : grantor.suspects);
  if (ack.term == term_ && ack.lease > 0s) {
    grantor.until = std::max(grantor.until, sent + std::min(ack.lease, context_.timing().lease));
    extend();
  } else if (context_.now() >= end_ && context_.now() - sent < context_.timing().heartbeat / 10) {
    // Ask again soon, but only of a coordinator that has time to refuse promptly.
    next_beat_.set_within(context_.timing().heartbeat / 4);
  }
}

// A suspicion that was held in `view` says nothing of an incarnation that has joined since.
NodeSet Lease::without_later_lives(NodeSet suspects, ViewNumber view) const {
  for (const NodeId node : nodes_in(suspects)) {
    const Enrolment* enrolment = context_.charter.find_alive(node);
    if (enrolment != nullptr && enrolment->member.since > view) suspects.reset(number_of(node));
  }
  return suspects;
}

void Lease::set_suspects(const NodeSet& suspects) {
  if (std::exchange(suspects_, suspects) != suspects && context_.hooks.suspects_changed)
    context_.hooks.suspects_changed(suspects_);
}

// A coordinator that loses packets suspects healthy nodes, and work would wait for those.
NodeSet Lease::seconded_suspects_of(NodeId coordinator) const {
  std::optional<NodeSet> seconded;
  for (const auto& [other, grantor] : grantors_) {
    if (other != coordinator && grantor.unanswered <= 1)
      seconded = seconded.value_or(NodeSet()) | grantor.suspects;
  }
  return grantors_.at(coordinator).suspects & seconded.value_or(NodeSet().set());
}

// They answer in turn, so only one need have done so just now.
bool Lease::hears_all_but(NodeId coordinator) const {
  bool is_any_fresh = false;
  for (const auto& [other, grantor] : grantors_) {
    if (other == coordinator) continue;
    if (grantor.unanswered != 0) return false;
    is_any_fresh |= grantor.answered > context_.now() - context_.timing().suspicion;
  }
  return is_any_fresh;
}

// One that answers, however late, knows that we live. A plea would only add to the load.
bool Lease::is_cut_from_coordinators() const {
  const auto heard = std::ranges::count_if(grantors_, [this](const auto& entry) {
    const Grantor& grantor = entry.second;
    return !grantor.is_deaf_to() || grantor.heard_at > context_.now() - context_.timing().suspicion;
  });
  return context_.now() >= end_ && static_cast<std::size_t>(heard) < majority_of(grantors_.size());
}

void Lease::extend() {
  std::vector<Instant> grants;
  grants.reserve(grantors_.size());
  for (const auto& [coordinator, grantor] : grantors_) grants.push_back(grantor.until);
  std::ranges::sort(grants, std::greater{});
  const Instant end = grants[majority_of(grants.size()) - 1];
  if (end <= end_) return;
  INVARIANT(end <= context_.now() + context_.timing().lease,
            "this node takes its lease to be longer than any that is granted");
  end_ = end;
  if (context_.hooks.lease_extended && !wishes_.leaving) context_.hooks.lease_extended();
}

}  // namespace vproc::membership

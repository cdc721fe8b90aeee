#include "room/kept_holds.h"

#include <utility>

#include "base/callbacks.h"

namespace vproc::room {
namespace {

constexpr Duration least_time_for_claims = 5s;
constexpr Duration between_surveys = 100ms;

}  // namespace

KeptHolds::KeptHolds(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Liaison& liaison,
                     Holds& holds)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      holds_(holds),
      time_for_claims_(least_time_for_claims),
      waits_timer_(timers, [this] { review_waits(); }),
      counts_timer_(timers, [this] { check_counts(); }) {
  post.on<AwaitFrame>([this](Incarnation from, const AwaitFrame& claim) { on(from, claim); });
  post.on<ForsakeFrame>([this](Incarnation from, const ForsakeFrame& order) { on(from, order); });
  roster.on_change([this](const ViewChange& change) { on(change); });
  add_listener(liaison.called, [this] { check_counts(); });
}

Claimant KeptHolds::claimant_of(const Vproc& attempt) {
  const Box<Attempt>& record = Kernel::tenancy_of(attempt)->attempt;
  return Claimant::of(attempt.ppid(), attempt.job(), record && !record->need.output.empty());
}

// A vigil claims its frame as soon as it has the view in which this node joined. But its node may stall for a
// lease and a seventh, and live.
void KeptHolds::allow_for_lease(Duration lease) {
  time_for_claims_ = std::max(least_time_for_claims, lease * 10 / 7);
}

// A lien is no proof that its counts are still its own: that may have reached the matcher too late, or never.
void KeptHolds::add_found(Found frame) {
  const bool is_in_doubt = !frame.demand.need.counts.empty();
  frames_[frame.hold] = {State::unclaimed, frame.claimant, frame.ran, frame.patience,
                         is_in_doubt ? Counted::unknown : Counted::within_total};
  unbooked_.push_back(std::move(frame));
}

void KeptHolds::book_found() {
  for (const Found& found : std::exchange(unbooked_, {})) {
    const auto frame = frames_.find(found.hold);
    if (frame == frames_.end()) continue;
    frame->second.is_pinned = holds_.restore(found.hold, found.demand, found.devices, found.ran);
    if (!frame->second.is_pinned) end_frame(found.hold, frame->second);
    frame->second.until = timers_.now() + time_for_claims_;
    waits_timer_.set_within(time_for_claims_);
  }
}

void KeptHolds::check_counts() {
  const auto is_in_doubt = [](const auto& entry) {
    return entry.second.counted == Counted::unknown && entry.second.is_pinned;
  };
  if (std::ranges::none_of(frames_, is_in_doubt)) return;
  survey(lifetime_.guard([this](const Result<Occupancy>& occupancy) {
    // Unless it has our holds, it is from before the matcher had heard from us.
    if (!occupancy || !occupancy->nodes.contains(roster_.here())) return counts_timer_.set(between_surveys);
    on_surveyed(*occupancy);
  }));
}

// No more frames are blamed than there are too many.
void KeptHolds::on_surveyed(const Occupancy& occupancy) {
  const Counts totals = counts_in(roster_.view());
  Counts booked = occupancy.counts;
  const auto is_exceeded = [&](const auto& count) {
    return count_in(booked, count.first) > count_in(totals, count.first);
  };
  for (auto& [hold, frame] : frames_) {
    if (frame.counted != Counted::unknown || !frame.is_pinned) continue;
    const Counts& counts = holds_.find(hold)->demand.need.counts;
    frame.counted = std::ranges::any_of(counts, is_exceeded) ? Counted::beyond_total : Counted::within_total;
    if (frame.counted == Counted::beyond_total) take_from(booked, counts);
    if (frame.counted == Counted::beyond_total && frame.state == State::left_to_heir) end_frame(hold, frame);
    offer(hold, frame);
  }
}

void KeptHolds::on(const ViewChange& change) {
  book_found();
  if (change.died.none()) return;
  for (auto& [hold, frame] : frames_) {
    if (!frame.vigil || roster_.is_alive(*frame.vigil)) continue;
    frame.vigil.reset();
    if (frame.is_pinned) leave_to_heir(hold, frame);
  }
}

void KeptHolds::vouch() {
  if (std::exchange(is_vouched_, true)) return;
  for (auto& [hold, frame] : frames_) offer(hold, frame);
}

void KeptHolds::offer(HoldId hold, Frame& frame) {
  if (frame.state != State::claimed || !is_vouched_ || frame.counted == Counted::unknown ||
      std::exchange(frame.is_offered, true))
    return;
  if (frame.counted == Counted::beyond_total) return post_.send(*frame.vigil, LienRefused{hold});
  post_.send(*frame.vigil, FrameFound{hold, frame.ran});
}

// Gives the frame if that need's vigil now has it, and otherwise answers. A heir displaces an earlier vigil.
KeptHolds::Frame* KeptHolds::find_for(Incarnation from, HoldId hold, const Claimant& claimant) {
  const auto found = frames_.find(hold);
  Frame* frame = found != frames_.end() ? &found->second : nullptr;
  const bool is_same = frame != nullptr && frame->claimant.need == claimant.need;
  if (is_same && frame->vigil == from) return frame;
  const bool is_free = frame != nullptr && (frame->is_pinned || frame->state == State::ending);
  if (!is_free || !(is_same ? !frame->vigil : claimant.is_heir_of(frame->claimant))) {
    post_.send(from, FrameGone{hold, claimant.need});
    return nullptr;
  }
  dismiss_vigil(hold, *frame);
  frame->claimant = claimant;
  frame->vigil = from;
  frame->is_offered = false;
  return frame;
}

void KeptHolds::on(Incarnation from, const AwaitFrame& claim) {
  // A need does not move while it awaits its frame, so any other vigil is where it no longer is.
  if (const auto found = frames_.find(claim.hold); found != frames_.end()) {
    Frame& frame = found->second;
    if (frame.is_pinned && frame.claimant.need == claim.claimant.need && frame.vigil != from)
      dismiss_vigil(claim.hold, frame);
  }
  Frame* frame = find_for(from, claim.hold, claim.claimant);
  if (frame == nullptr || !frame->is_pinned || frame->state == State::ending) return;
  if (frame->state != State::set_aside) frame->state = State::claimed;
  holds_.pass_to(claim.hold, claim.claimant.job);
  offer(claim.hold, *frame);
}

void KeptHolds::on(Incarnation from, const ForsakeFrame& order) {
  Frame* frame = find_for(from, order.hold, order.claimant);
  if (frame == nullptr || frame->state == State::ending) return;
  // Its attempt has come meanwhile, and the need has moved or ended.
  if (!frame->is_pinned) return dismiss_vigil(order.hold, *frame);
  if (order.is_left_to_heir) return leave_to_heir(order.hold, *frame);
  end_frame(order.hold, *frame);
}

void KeptHolds::review_waits() {
  for (auto& [hold, frame] : frames_) {
    if (frame.state == State::unclaimed && timers_.now() >= frame.until) leave_to_heir(hold, frame);
    if (frame.state == State::left_to_heir && timers_.now() >= frame.until) end_frame(hold, frame);
    if (frame.state == State::unclaimed || frame.state == State::left_to_heir)
      waits_timer_.set_within(frame.until - timers_.now());
  }
}

void KeptHolds::leave_to_heir(HoldId hold, Frame& frame) {
  if (!frame.claimant.may_have_heir() || frame.state == State::ending ||
      frame.counted == Counted::beyond_total)
    return end_frame(hold, frame);
  dismiss_vigil(hold, frame);
  frame.until = timers_.now() + frame.patience;
  waits_timer_.set_within(frame.patience);
  // This node is stopping, so only its next incarnation could give the frame an attempt.
  if (frame.state == State::set_aside) return;
  frame.state = State::left_to_heir;
  await_last_attempt(frame.claimant.job, lifetime_.guard([this, hold] {
    if (is_left_to_heir(hold)) end_frame(hold, frames_.at(hold));
  }));
}

void KeptHolds::end_frame(HoldId hold, Frame& frame) {
  if (std::exchange(frame.state, State::ending) != State::ending) end(hold);
}

KeptHolds::Awaiter KeptHolds::attend(const Vproc& attempt, Duration ran) {
  const Tenancy& tenancy = *Kernel::tenancy_of(attempt);
  const Keeping& keeping = *tenancy.leases.front().terms.keeping;
  const auto [entry, is_new] = frames_.try_emplace(tenancy.hold);
  Frame& frame = entry->second;
  if (is_new) frame.claimant = claimant_of(attempt);
  // Its need may have been lost while this attempt was on its way.
  const bool goes_on = frame.state == State::claimed || frame.state == State::left_to_heir;
  if (goes_on) frame.state = State::attended;
  if (frame.state != State::attended) return Awaiter::nobody;
  unpin(tenancy.hold, frame);
  frame.patience = keeping.patience_after(ran);

  // A need on this node would be lost with its attempt.
  const NodeId parents = kernel_.node_of_parent(attempt);
  const bool is_apart = parents != roster_.here() && roster_.is_up(parents);
  if (frame.vigil && (frame.vigil->node != parents || !is_apart)) dismiss_vigil(tenancy.hold, frame);
  if (!is_apart) return frame.claimant.may_have_heir() ? Awaiter::heir : Awaiter::nobody;
  if (frame.vigil && !goes_on) return Awaiter::need;
  frame.vigil = roster_.incarnation_of(parents);
  post_.send(*frame.vigil, FrameKept{tenancy.hold, frame.claimant,
                                     holds_.find(tenancy.hold)->demand.need.counts, keeping, ran});
  return Awaiter::need;
}

// An attempt that has entered its hold is about to take the frame.
bool KeptHolds::is_frozen(HoldId hold, const Frame& frame) const {
  return frame.is_pinned && frame.state != State::ending && !is_stopping_ &&
         holds_.find(hold)->tenants.empty();
}

std::vector<HoldId> KeptHolds::frozen() const {
  std::vector<HoldId> holds;
  for (const auto& [hold, frame] : frames_) {
    if (is_frozen(hold, frame)) holds.push_back(hold);
  }
  return holds;
}

void KeptHolds::evict_frozen(HoldId hold) {
  const auto found = frames_.find(hold);
  if (found == frames_.end() || !is_frozen(hold, found->second)) return;
  found->second.is_evicted = true;
  end_frame(hold, found->second);
}

void KeptHolds::tell_need_to_avoid(const Vproc& attempt, std::string why) {
  const NodeId parents = kernel_.node_of_parent(attempt);
  if (roster_.is_up(parents))
    post_.send(parents, FrameUnfit{attempt.ppid(), roster_.machine(), std::move(why)});
}

void KeptHolds::abandon(HoldId hold) {
  Frame& frame = frames_.at(hold);
  dismiss_vigil(hold, frame);
  frame.state = State::abandoned;
}

void KeptHolds::set_aside(HoldId hold) {
  const auto found = frames_.find(hold);
  if (found == frames_.end()) return;
  Frame& frame = found->second;
  holds_.pin(hold);
  frame.is_pinned = true;
  frame.state = State::set_aside;
  if (!frame.vigil) leave_to_heir(hold, frame);
}

void KeptHolds::on_ended(HoldId hold) {
  auto frame = frames_.extract(hold);
  if (!frame) return;
  frame.mapped().state = State::ending;
  dismiss_vigil(hold, frame.mapped());
  unpin(hold, frame.mapped());
}

void KeptHolds::dismiss_vigil(HoldId hold, Frame& frame) {
  if (const auto vigil = std::exchange(frame.vigil, std::nullopt))
    post_.send(*vigil,
               FrameGone{hold, frame.claimant.need, frame.state == State::attended, frame.is_evicted});
}

void KeptHolds::unpin(HoldId hold, Frame& frame) {
  if (std::exchange(frame.is_pinned, false)) holds_.settle(hold, roster_.self());
}

}  // namespace vproc::room

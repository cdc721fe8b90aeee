#include "link/musters.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr Duration settling_patience = 500ms;

}  // namespace

struct Musters::Call {
  static constexpr std::string_view name = "MusterCall";
  ViewNumber view;
};
struct Musters::Answer {
  static constexpr std::string_view name = "MusterAnswer";
  ViewNumber view;
};

Musters::Musters(Roster& roster, Timers& timers, Post& post)
    : roster_(roster),
      timers_(timers),
      post_(post),
      call_timer_(timers, [this] { call(); }),
      review_timer_(timers, [this] { review(); }) {
  roster.on_change([this](const ViewChange& change) { on_view(change); });
  post.on<Call>([this](Incarnation from, Call call) {
    post_.send(from, Answer{may_answer_for_}, Urgency::prompt, Bearing::none());
    if (call.view > may_answer_for_) callers_.emplace(call.view, from);
  });
  post.on<Answer>([this](Incarnation from, Answer answer) {
    if (is_over(answer.view)) return;
    attendance_[from.node].answered_for = answer.view;
    review_timer_.set_within(0ms);
  });
}

void Musters::await(ViewNumber view, std::function<void()> done) {
  INVARIANT(view <= roster_.view().number, "a muster is awaited for view {}, which has not come", view);
  if (is_over(view)) return done();
  if (!waiters_.contains(view)) call_soon();
  waiters_.emplace(view, std::move(done));
}

void Musters::rebuild(ViewNumber since, std::function<void()> done) {
  await(since, [this, done = std::move(done)] { await(ended_in_, done); });
}

// A view cannot settle while one of its members is silent.
void Musters::call_soon() {
  const auto is_silent = [this](const Member& member) { return roster_.is_suspect(member.node); };
  const bool is_hopeless = std::ranges::any_of(roster_.view().members, is_silent);
  const Duration patience_left = std::max<Duration>(view_began_ + settling_patience - timers_.now(), 0ms);
  call_timer_.set_within(is_hopeless ? 0ms : patience_left);
  review_timer_.set_within(0ms);
}

// The view for which it must have answered before that muster is over, or 0.
ViewNumber Musters::owed_by(const Member& member, ViewNumber muster) const {
  if (std::ranges::count(coordinators_, member.node) != 0) return std::max(muster, seats_changed_in_);
  return member.since <= muster ? muster : 0;
}

void Musters::call() {
  if (waiters_.empty()) return;
  for (const Member& member : roster_.view().members) {
    const ViewNumber owed = owed_by(member, waiters_.rbegin()->first);
    Attendance& attendance = attendance_[member.node];
    if (owed <= std::max(attendance.called_for, attendance.answered_for)) continue;
    attendance.called_for = owed;
    post_.send(member.node, Call{owed}, Urgency::prompt, Bearing::none());
  }
}

bool Musters::is_answered(ViewNumber muster) {
  return std::ranges::all_of(roster_.view().members, [&](const Member& member) {
    return attendance_[member.node].answered_for >= owed_by(member, muster);
  });
}

void Musters::review() {
  while (!waiters_.empty() && is_answered(waiters_.begin()->first)) {
    RARE("a muster ends before the view has settled");
    end(waiters_.begin()->first);
  }
}

void Musters::end(ViewNumber view) {
  over_ = view;
  ended_in_ = roster_.view().number;
  while (!waiters_.empty() && is_over(waiters_.begin()->first)) waiters_.extract(waiters_.begin()).mapped()();
}

void Musters::let_answer(ViewNumber view) {
  if (view <= may_answer_for_) return;
  may_answer_for_ = view;
  // A caller that asked about a later view may be waiting for this one too.
  for (const auto& [wanted, caller] : callers_)
    post_.send(caller, Answer{view}, Urgency::prompt, Bearing::none());
  callers_.erase(callers_.begin(), callers_.upper_bound(view));
}

void Musters::on_view(const ViewChange& change) {
  const View& view = roster_.view();
  view_began_ = timers_.now();
  const auto has_died = [&](NodeId node) { return change.has_died(node); };
  if (coordinators_ != view.coordinators || std::ranges::any_of(coordinators_, has_died)) {
    coordinators_ = view.coordinators;
    seats_changed_in_ = view.number;
  }
  absl::erase_if(attendance_, [&](const auto& entry) { return has_died(entry.first); });
  if (!waiters_.empty()) call_soon();
}

void Musters::on_settled() {
  attendance_ = {};
  call_timer_.cancel();
  end(roster_.view().number);
}

}  // namespace vproc

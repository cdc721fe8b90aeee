#include "link/musters.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr Duration settling_patience = 500ms;

}  // namespace

Musters::Musters(Roster& roster, Timers& timers, Post& post)
    : roster_(roster),
      timers_(timers),
      post_(post),
      attendance_(roster, post,
                  [this](NodeId member) {
                    marshal_.on_answer(member);
                    if (!reported_.empty() || !partial_.empty()) review_timer_.set_within(0ms);
                  }),
      marshal_(roster, timers, post, attendance_),
      call_timer_(timers, [this] { call(); }),
      review_timer_(timers, [this] { review(); }) {
  roster.on_change([this](const ViewChange& change) { on_view(change); });
  post.on<MarshalsReport>([this](Incarnation, const MarshalsReport& report) { on(report); });
}

void Musters::await(ViewNumber view, std::function<void()> done) {
  INVARIANT(view <= roster_.view().number, "a muster is awaited for view {}, which has not come", view);
  if (is_over(view)) return done();
  if (!waiters_.contains(view)) call_soon();
  waiters_.emplace(view, std::move(done));
}

void Musters::await_some(ViewNumber view, std::vector<NodeId> members, std::function<void()> done) {
  partial_.push_back({view, std::move(members), std::move(done)});
  review_timer_.set_within(0ms);
}

void Musters::rebuild(ViewNumber since, std::function<void()> done) {
  await(since, [this, done = std::move(done)] { await(ended_in_, done); });
}

// A view cannot settle while one of its members is silent.
void Musters::call_soon() {
  const bool is_hopeless = (roster_.up() & roster_.suspects()).any();
  const Duration patience_left = std::max<Duration>(view_began_ + settling_patience - timers_.now(), 0ms);
  call_timer_.set_within(is_hopeless ? 0ms : patience_left);
  review_timer_.set_within(0ms);
}

// The view for which it must have answered before that muster is over, or 0.
ViewNumber Musters::owed_by(NodeId node, ViewNumber muster) const {
  if (!roster_.is_up(node)) return 0;
  if (std::ranges::count(coordinators_, node) != 0) return std::max(muster, seats_changed_in_);
  return roster_.find(node)->since <= muster ? muster : 0;
}

std::vector<NodeId> Musters::to_call(const std::vector<NodeId>& named) const {
  std::vector<NodeId> nodes = named;
  nodes.insert(nodes.end(), coordinators_.begin(), coordinators_.end());
  nodes.push_back(roster_.here());
  return nodes;
}

// The last coordinator that is heard, since the first has the most to do after a death.
Incarnation Musters::choose_marshal() const {
  NodeId chosen = roster_.heard_coordinator();
  for (const NodeId node : coordinators_) {
    if (roster_.is_up(node) && !roster_.is_suspect(node)) chosen = node;
  }
  return roster_.incarnation_of(chosen);
}

void Musters::call_each(const std::vector<NodeId>& named, ViewNumber muster) {
  for (const NodeId node : to_call(named)) {
    if (const ViewNumber owed = owed_by(node, muster); owed != 0) attendance_.call(node, owed);
  }
}

void Musters::call() {
  for (auto next = waiters_.begin(); next != waiters_.end(); next = waiters_.upper_bound(next->first)) {
    const ViewNumber view = next->first;
    const auto report = reported_.lower_bound(view);
    call_each(report != reported_.end() ? report->second : std::vector<NodeId>(), view);
    if (report != reported_.end()) continue;
    call_timer_.set_within(settling_patience);  // Nothing announces that the marshal has become a suspect.
    Incarnation& marshal = asked_[view];
    if (marshal != Incarnation() && roster_.is_alive(marshal) && !roster_.is_suspect(marshal.node)) continue;
    // An answer from before this node's admission does not speak of it.
    if (const Incarnation chosen = choose_marshal(); std::exchange(marshal, chosen) != chosen)
      post_.send(chosen, AskMarshal{std::max(view, roster_.self().since)}, Urgency::prompt, Bearing::none());
  }
}

void Musters::on(const MarshalsReport& report) {
  if (is_over(report.view)) return;
  reported_.try_emplace(report.view, report.except);
  call();
  review_timer_.set_within(0ms);
}

bool Musters::is_answered(ViewNumber muster) const {
  const auto report = reported_.lower_bound(muster);
  return report != reported_.end() && have_answered(report->second, muster);
}

bool Musters::have_answered(const std::vector<NodeId>& named, ViewNumber muster) const {
  return std::ranges::all_of(
      to_call(named), [&](NodeId node) { return attendance_.has_answered(node, owed_by(node, muster)); });
}

void Musters::review_partial() {
  for (Partial& muster : std::exchange(partial_, {})) {
    if (is_over(muster.view) || have_answered(muster.members, muster.view)) {
      muster.done();
    } else {
      call_each(muster.members, muster.view);
      partial_.push_back(std::move(muster));
    }
  }
}

void Musters::review() {
  review_partial();
  while (!waiters_.empty() && is_answered(waiters_.begin()->first)) {
    RARE("a muster ends before the view has settled");
    end(waiters_.begin()->first);
  }
}

void Musters::end(ViewNumber view) {
  over_ = view;
  ended_in_ = roster_.view().number;
  asked_.erase(asked_.begin(), asked_.upper_bound(view));
  reported_.erase(reported_.begin(), reported_.upper_bound(view));
  while (!waiters_.empty() && is_over(waiters_.begin()->first)) waiters_.extract(waiters_.begin()).mapped()();
  if (waiters_.empty()) call_timer_.cancel();
  if (!partial_.empty()) review_timer_.set_within(0ms);
}

void Musters::on_view(const ViewChange& change) {
  const View& view = roster_.view();
  view_began_ = timers_.now();
  const auto has_died = [&](NodeId node) { return change.has_died(node); };
  if (coordinators_ != view.coordinators || std::ranges::any_of(coordinators_, has_died)) {
    coordinators_ = view.coordinators;
    seats_changed_in_ = view.number;
  }
  if (!waiters_.empty()) call_soon();
  if (!partial_.empty()) review_timer_.set_within(0ms);
}

void Musters::on_settled() {
  marshal_.on_settled();
  end(roster_.view().number);
}

}  // namespace vproc

#include "vproc/relatives/reviews.h"

#include "base/invariant.h"

namespace vproc {

Reviews::Reviews(const Roster& roster, Timers& timers, Post& post, const Barrier& barrier, Tracker& tracker,
                 const ActiveWaves& active_waves, WaveSender& wave_sender)
    : roster_(roster),
      timers_(timers),
      post_(post),
      barrier_(barrier),
      tracker_(tracker),
      active_waves_(active_waves),
      wave_sender_(wave_sender) {
  post.on<review::Ask>([this](Incarnation from, const review::Ask& question) {
    once_stops_are_known(question.group, question.view, [this, from, question] { on({from, question}); });
  });
  post.on<review::Vouched>([this](Incarnation, const review::Vouched& reply) { on(reply); });
  post.on<review::Noted>([this](Incarnation, const review::Noted& reply) { on(reply); });
}

bool Reviews::is_claimed(Pgid group, Role role) const {
  return tracker_.resolve(leader_of(group), role).has_value();
}

void Reviews::once_stops_are_known(Pgid group, ViewNumber view, std::function<void()> then) {
  tracker_.when_mustered(view, {leader_of(group), Role::stopped}, view, std::move(then));
}

void Reviews::begin_unasked(Pgid group) {
  once_stops_are_known(group, roster_.view().number, [this, group] { begin(group, {}); });
}

void Reviews::on_claimed(const Claim& claim) {
  if (claim.role < Role::anchor) return;
  const Pgid group = group_led_by(claim.id);
  if (claim.role == Role::stopped) {
    // It may have stopped before this view, and so have missed that view's review.
    if (with_stopped_.insert(group).second && !barrier_.is_settled()) begin_unasked(group);
  } else if (is_claimed(group, Role::stranded) && is_claimed(group, Role::anchor)) {
    begin_unasked(group);
  }
}

void Reviews::on_emptied(const Claim& claim) {
  if (claim.role == Role::stopped) with_stopped_.erase(group_led_by(claim.id));
}

void Reviews::on_hang_up(Pgid group) {
  if (const auto review = reviews_.find(group); review != reviews_.end()) review->second.met_hang_up = true;
}

// A review under way may be hanging the group up, and have continued its stopped members already.
void Reviews::on(const Asker& asker) {
  const auto& [from, question] = asker;
  const bool is_wanted =
      question.reason == review::Reason::question || question.reason == review::Reason::both;
  if (is_wanted || with_stopped_.contains(question.group) || reviews_.contains(question.group))
    return begin(question.group, {asker});
  post_.send(from, review::Answer{question.token, question.view, false});
}

void Reviews::begin(Pgid group, std::vector<Asker> askers) {
  const auto [entry, fresh] = reviews_.try_emplace(group, timers_, [this, group] { look(group); });
  Review& review = entry->second;
  const bool has_looked = !fresh && (review.retries != 0 || !review.retry.is_set());
  for (const auto& [from, question] : askers)
    review.had_anchor |= !has_looked && question.reason == review::Reason::birth;
  std::ranges::move(askers, std::back_inserter(has_looked ? review.latecomers : review.askers));
  review.again |= has_looked;
  if (fresh) review.retry.set(0ms);
}

void Reviews::look(Pgid group) {
  Review& review = reviews_.at(group);
  if (review.anchored || review.had_anchor) return announce_anchor(group);
  const ViewNumber view = roster_.view().number;
  std::vector<NodeId> nodes = tracker_.holders(leader_of(group), Role::anchor);
  if (!nodes.empty()) {
    const auto suspects =
        std::ranges::stable_partition(nodes, [&](NodeId n) { return !roster_.is_suspect(n); });
    if (suspects.size() != nodes.size()) nodes.erase(suspects.begin(), suspects.end());
    return post_.send(nodes[review.retries % nodes.size()], review::Vouch{group, view});
  }
  review.met_hang_up = active_waves_.is_hanging_up(group);
  wave_sender_.seek_anchor(group, [this, group, view](const AnchorFindings& findings) {
    if (view != roster_.view().number) return;
    if (findings.anchored) {
      RARE("group has an anchor that its tracker has not heard of");
      return look(group);
    }
    if (!findings.owed_hang_up) return end(group, true);
    if (Review& looking = reviews_.at(group); looking.met_hang_up) {
      RARE("review waits for an earlier hang-up");
      return retry(looking);
    }
    RARE("orphaned group with a stopped member is hung up");
    wave_sender_.hang_up(group, [this, group, view] {
      if (view == roster_.view().number) end(group, true);
    });
  });
}

void Reviews::on(const review::Vouched& reply) {
  const Pgid group = reply.request.group;
  Review* review = find(group, reply.request.view);
  if (review == nullptr) return;
  if (!reply.holds) {
    RARE("anchor cannot vouch for its group");
    return retry(*review);
  }
  review->anchored = true;
  // If the anchor is new, a member may have been told "orphaned" so lately that its claim has yet to come.
  const bool may_be_new = std::ranges::any_of(
      review->askers, [](const Asker& a) { return a.second.reason != review::Reason::question; });
  if (may_be_new || is_claimed(group, Role::stranded)) {
    announce_anchor(group);
  } else {
    end(group, false);
  }
}

void Reviews::announce_anchor(Pgid group) {
  const std::vector<NodeId> nodes = tracker_.holders(leader_of(group), Role::stopped);
  if (nodes.empty()) return on_announced(group);
  reviews_.at(group).unnoted = nodes.size();
  for (const NodeId node : nodes) post_.send(node, review::Anchored{group, roster_.view().number});
}

void Reviews::on(const review::Noted& reply) {
  const Pgid group = reply.news.group;
  Review* review = find(group, reply.news.view);
  if (review == nullptr || review->unnoted == 0 || --review->unnoted != 0) return;
  if (!is_claimed(group, Role::stranded)) return on_announced(group);
  RARE("stopped member moves as its group is anchored");
  retry(*review);
}

void Reviews::on_announced(Pgid group) {
  Review& review = reviews_.at(group);
  review.had_anchor = false;
  if (review.anchored) {
    end(group, false);
  } else {
    look(group);
  }
}

Reviews::Review* Reviews::find(Pgid group, ViewNumber view) {
  const auto review = reviews_.find(group);
  return view == roster_.view().number && review != reviews_.end() ? &review->second : nullptr;
}

// The claims of a member that is moving stay at its source until it has landed, so we pause between tries.
void Reviews::retry(Review& review) { review.retry.set(100us * (1U << std::min(review.retries++, 10U))); }

void Reviews::end(Pgid group, bool orphaned) {
  const auto ended = reviews_.extract(group);
  Review& review = ended.mapped();
  for (const auto& [from, question] : review.askers)
    post_.send(from, review::Answer{question.token, question.view, orphaned});
  if (review.again) begin(group, std::move(review.latecomers));
}

void Reviews::on_view() {
  reviews_.clear();
  absl::erase_if(with_stopped_, [&](Pgid group) { return !is_claimed(group, Role::stopped); });
  // An anchor that was relied on, its parent, or the tracker that was to review its group may have died.
  for (const Pgid group : absl::btree_set<Pgid>(with_stopped_)) begin_unasked(group);
}

}  // namespace vproc

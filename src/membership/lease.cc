#include "membership/lease.h"

#include <algorithm>

namespace vproc::membership {

Lease::Lease(Context& context, ViewNumber since, const Wishes& wishes)
    : context_(context), since_(since), wishes_(wishes), next_beat_(context.timers, [this] { beat(); }) {}

void Lease::beat() {
  Heartbeat heartbeat{.since = since_,
                      .sent = context_.now().time_since_epoch(),
                      .load = context_.hooks.load ? context_.hooks.load() : Load{},
                      .draining = wishes_.draining,
                      .leaving = wishes_.leaving};
  if (!wishes_.settings.empty()) heartbeat.setting = *wishes_.settings.begin();
  for (auto& [coordinator, grantor] : grantors_) {
    heartbeat.deaf = grantor.is_deaf_to();
    if (!heartbeat.deaf) ++grantor.unanswered;
    context_.send(coordinator, heartbeat);
  }
  // Beat faster while waiting for a lease, unless the coordinators are too busy even to refuse.
  const bool answered =
      std::ranges::any_of(grantors_, [](const auto& g) { return g.second.unanswered == 1; });
  const Duration interval = context_.timing().heartbeat / (context_.now() >= end_ && answered ? 4 : 1);
  next_beat_.set(context_.jittered(interval * 9 / 10, interval / 5));
}

void Lease::on_new_charter() {
  if (std::exchange(term_, context_.charter.term) == context_.charter.term) return;
  grantors_.clear();
  for (const NodeId coordinator : context_.charter.coordinators) grantors_[coordinator] = {};
  beat();
}

void Lease::on(Acknowledgement ack, NodeId from) {
  const auto found = grantors_.find(from);
  const Instant sent(ack.sent);
  if (ack.since != since_ || found == grantors_.end() || sent > context_.now()) return;
  Grantor& grantor = found->second;
  grantor.unanswered = 0;
  grantor.suspects = ack.suspects.unpack();
  hints_ = std::move(ack.hints);
  merge_suspects();
  if (ack.term != term_ || ack.lease <= 0s) return;
  grantor.until = std::max(grantor.until, sent + std::min(ack.lease, context_.timing().lease));
  extend();
}

void Lease::extend() {
  std::vector<Instant> grants;
  grants.reserve(grantors_.size());
  for (const auto& [coordinator, grantor] : grantors_) grants.push_back(grantor.until);
  std::ranges::sort(grants, std::greater{});
  const Instant end = grants[majority_of(grants.size()) - 1];
  if (end <= end_) return;
  end_ = end;
  if (context_.hooks.lease_extended && !wishes_.leaving) context_.hooks.lease_extended();
}

// A suspect is a node that none of the coordinators in touch with us can hear.
void Lease::merge_suspects() {
  NodeSet suspects = NodeSet().set().reset(number_of(context_.here()));
  for (const auto& [coordinator, grantor] : grantors_) {
    if (grantor.unanswered <= 1 && grantor.until != Instant::min()) suspects &= grantor.suspects;
  }
  if (suspects.test(number_of(no_node))) return;  // None has spoken.
  if (std::exchange(suspects_, suspects) != suspects && context_.hooks.suspects_changed) {
    context_.hooks.suspects_changed(suspects_);
  }
}

}  // namespace vproc::membership

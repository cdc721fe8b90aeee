#include "membership/path_probes.h"

namespace vproc::membership {
namespace {

constexpr Duration probe_interval = 700ms;
constexpr Duration answer_is_fresh = 1500ms;
constexpr Duration interest_lasts = 1s;

}  // namespace

PathProbes::PathProbes(Context& context)
    : context_(context), ticker_(context.timers, [this] { on_tick(); }) {}

void PathProbes::keep_probing(NodeId node) {
  if (node == context_.here() || !context_.charter.nodes.contains(node)) return;
  const auto [entry, fresh] = targets_.try_emplace(node);
  entry->second.wanted_at = context_.now();
  if (fresh) send(node, entry->second);
  ticker_.set_within(tick);
}

PathState PathProbes::state_of(NodeId node) const {
  const auto found = targets_.find(node);
  if (found == targets_.end()) return {};
  const Target& target = found->second;
  const bool works = target.blocked == 0s && target.answered >= context_.now() - answer_is_fresh;
  return {works, target.blocked};
}

void PathProbes::on(const ProbeAnswer& answer, NodeId from) {
  const auto found = targets_.find(from);
  if (found == targets_.end()) return;
  Target& target = found->second;
  const Instant sent(answer.sent);
  if (sent <= target.answered || sent > target.sent_at) return;
  target.answered = sent;
  target.blocked = 0s;
  target.late = 0;
}

void PathProbes::send(NodeId node, Target& target) {
  target.sent_at = context_.now();
  ++target.late;
  context_.hooks.data_path.send(node, context_.sealed(Probe{context_.now().time_since_epoch()}));
}

// A late answer alone says nothing, since the node may be busy. Only the transport's word counts against it.
void PathProbes::on_tick() {
  std::erase_if(targets_,
                [&](const auto& entry) { return context_.now() > entry.second.wanted_at + interest_lasts; });
  for (auto& [node, target] : targets_) {
    const bool is_blocked = target.answered < target.sent_at && context_.hooks.data_path.is_blocked(node);
    if (is_blocked && target.blocked == 0s) target.first_blocked = context_.now();
    if (is_blocked) target.blocked = context_.now() - target.first_blocked + tick;
    // Behind a probe that is only slow, another would only lengthen the queue.
    const int doublings = target.blocked == 0s ? std::clamp(target.late - 1, 0, 3) : 0;
    if (context_.now() < target.sent_at + probe_interval * (1 << doublings)) continue;
    // A connection that is backing off would stay silent for seconds after the path has healed.
    if (is_blocked && target.blocked > tick) context_.hooks.data_path.disconnect(node);
    send(node, target);
  }
  if (!targets_.empty()) ticker_.set(tick);
}

}  // namespace vproc::membership

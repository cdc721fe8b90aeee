#include "membership/watch.h"

#include <algorithm>
#include <unordered_map>

#include "base/invariant.h"
#include "membership/membership.h"

namespace vproc::membership {

Watch::Watch(Context& context) : context_(context), first_view_(context.charter.number) {}

void Watch::on_new_charter() {
  votes_.reset();
  regrets_.reset();
  for (const auto& [node, enrolment] : context_.charter.nodes) {
    const auto known = members_.find(node);
    if (enrolment.alive && known != members_.end() && known->second.since == enrolment.member.since) continue;
    suspects_.reset(number_of(node));
    if (members_.erase(node) != 0) ended_lossy_[number_of(node)] = lossy_[number_of(node)];
    lossy_[number_of(node)] = enrolment.alive && ended_lossy_[number_of(node)];
    if (enrolment.alive)
      members_[node] = {.since = enrolment.member.since,
                        .granted_at = context_.now(),
                        .watched_since = context_.now(),
                        .signs = {.heard_at = context_.now()}};
  }
  std::unordered_map<std::string_view, std::size_t> machines;
  largest_machine_ = 0;
  for (auto& [node, watched] : members_) {
    const Enrolment& enrolment = context_.charter.nodes.at(node);
    watched.is_cut_off = enrolment.cut_off;
    // Another coordinator has seen losses that we may have missed, so our clean record of it begins now.
    if (enrolment.was_lossy && enrolment.changed == context_.charter.number)
      watched.watched_since = context_.now();
    largest_machine_ = std::max(largest_machine_, ++machines[enrolment.member.machine]);
  }
  list_avoided();
}

void Watch::list_avoided() {
  avoided_ = suspects_;
  for (const auto& [node, watched] : members_) {
    const bool has_no_path = watched.is_cut_off || (watched.latest && watched.latest->cut_off);
    if (has_no_path || watched.has_died) avoided_.set(number_of(node));
  }
  packed_avoided_ = PackedNodes(avoided_);
}

bool Watch::hears_coordinators() const {
  const std::vector<NodeId>& coordinators = context_.charter.coordinators;
  const auto heard = std::ranges::count_if(coordinators, [&](NodeId n) { return !suspects_[number_of(n)]; });
  return static_cast<std::size_t>(heard) >= majority_of(coordinators.size());
}

bool Watch::hears_of_the_others() const {
  int lead = 0;
  for (const auto& [node, watched] : members_) {
    if (node != context_.here() && watched.latest && !suspects_[number_of(node)])
      lead += watched.latest->hears_the_rest ? 1 : -1;
  }
  return lead > 0;
}

bool Watch::is_store_out() const {
  if (context_.is_store_full) return true;
  return context_.lacks_store && std::ranges::all_of(context_.charter.coordinators, [this](NodeId node) {
           const std::optional<Heartbeat>& latest = members_.at(node).latest;
           return node == context_.here() || suspects_.test(number_of(node)) ||
                  (latest && latest->lacks_store);
         });
}

void Watch::advance(Duration ran, Duration lease, bool is_behind) {
  const MembershipTiming& timing = context_.timing();
  const bool counts = hears_coordinators();
  // Pleas go through the store, so they need their time once it is back.
  const bool awaits_pleas = context_.lacks_store && !hears_half_the_members();
  Brake brake(timing, context_.now(), largest_machine_, is_behind);
  for (auto& [node, watched] : members_) {
    if (node == context_.here()) {
      brake.count({.heard_at = context_.now()}, false);
      continue;
    }
    const bool alone_lacks_store = watched.latest && watched.latest->lacks_store && !context_.lacks_store;
    watched.without_store = alone_lacks_store ? watched.without_store + ran : 0s;
    watched.silence += ran;
    if (counts) watched.held_against += ran;
    if (awaits_pleas) watched.held_against = std::min(watched.held_against, timing.verdict * 3 / 4);
    suspects_[number_of(node)] = watched.silence >= timing.suspicion;
    brake.count(watched.signs, suspects_[number_of(node)]);
  }
  is_calm_ = brake.is_calm();
  // Without the store a vote could bring no verdict, and could not be voided if its node came back.
  if (!is_store_out()) vote(brake, lease);
  list_avoided();
  list_lossy(ran);
  survey_loads();
}

void Watch::vote(const Brake& brake, Duration lease) {
  const MembershipTiming& timing = context_.timing();
  // When most nodes fall silent at once, the fault is more likely a stall, or ours.
  const Duration limit = hears_half_the_members() ? timing.verdict : timing.verdict * 3 / 2;
  for (const auto& [node, watched] : members_) {
    // Invariant: a vote follows the end of every lease that we granted, whatever the holder's clock.
    const bool lapsed = context_.now() - watched.granted_at >= MembershipTiming::outlasting(lease);
    if (node == context_.here() || !lapsed || (!watched.is_cut_off && watched.held_against < limit)) continue;
    if (!watched.is_cut_off && brake.holds_back(watched.signs, watched.held_against)) {
      RARE("a vote is put off, since the silence may be load");
      continue;
    }
    INVARIANT(context_.now() >= watched.granted_until, "we vote against node {} while our grant runs",
              number_of(node));
    votes_.set(number_of(node));
  }
}

// So losses add up only on a link that loses more than one heartbeat in twenty.
Duration Watch::price_of_a_loss() const { return 20 * context_.timing().heartbeat; }

// The limit falls faster than any node's losses, so old losses alone would mark nodes when bad weather is
// over.
bool Watch::finds_lossy(NodeId node) const {
  const Watched& watched = members_.at(node);
  // A finding costs a coordinator its seat. If it has no trouble with the third, the bad link may be ours.
  if (context_.charter.is_coordinator(node) &&
      watched.missed_another_at < context_.now() - price_of_a_loss() / 2)
    return false;
  return watched.losses > most_losses_ && context_.now() - price_of_a_loss() / 2 < watched.lost_at;
}

bool Watch::has_repeated_losses(NodeId node) const {
  return doubtful_.test(number_of(node)) && members_.at(node).losses > price_of_a_loss();
}

bool Watch::has_clean_record(NodeId node) const {
  const Watched& watched = members_.at(node);
  return context_.now() - price_of_a_loss() * 3 / 2 > std::max(watched.lost_at, watched.watched_since);
}

void Watch::list_lossy(Duration ran) {
  std::vector<Duration> all;
  all.reserve(members_.size());
  for (auto& [node, watched] : members_) {
    watched.losses = std::clamp<Duration>(watched.losses - ran, 0s, 3 * price_of_a_loss());
    all.push_back(watched.losses);
  }
  const auto median = all.begin() + std::ssize(all) / 2;
  std::ranges::nth_element(all, median);
  const auto with_losses =
      static_cast<std::size_t>(std::ranges::count_if(all, [](Duration lost) { return lost > 0s; }));
  hears_badly_ = with_losses > std::max<std::size_t>(all.size() / 4, 1);
  most_losses_ = 2 * (price_of_a_loss() + *median);
  lossy_.reset();
  doubtful_.reset();
  for (const auto& [node, watched] : members_) {
    lossy_[number_of(node)] =
        finds_lossy(node) || (watched.latest ? watched.latest->is_lossy : ended_lossy_[number_of(node)]);
    doubtful_[number_of(node)] = watched.losses > *median;
  }
}

bool Watch::hear(NodeId node, const Heartbeat& heartbeat) {
  Watched& watched = members_.at(node);
  if (watched.latest && heartbeat.sent < watched.latest->sent) return false;
  const bool repeated = watched.latest && heartbeat.sent == watched.latest->sent;
  // Two may be sent in one instant. A repeat that comes later would put off our vote.
  if (repeated && watched.silence > 0s) return false;
  // Two that were sent together may only have passed each other.
  const bool is_late =
      watched.latest && heartbeat.sent - watched.latest->sent > context_.timing().heartbeat * 3 / 2;
  if (is_late && heartbeat.serial != static_cast<std::uint8_t>(watched.latest->serial + 1)) {
    watched.losses += price_of_a_loss();
    watched.lost_at = context_.now();
  }
  if (!heartbeat.hears_the_rest) watched.missed_another_at = context_.now();
  watched.latest = heartbeat;
  Signs& signs = watched.signs;
  if (heartbeat.is_late || heartbeat.deaf || suspects_.test(number_of(node))) signs.late_at = context_.now();
  if (!repeated)
    signs = {context_.now(), signs.late_at, heartbeat.deaf, heartbeat.stands_still, heartbeat.is_late};
  // A node that we hear but cannot reach would have neither a lease nor a verdict, so it counts as silent.
  if (heartbeat.deaf) return false;
  if (!repeated) break_silence(node, watched);
  if (watched.is_cut_off || votes_.test(number_of(node))) return false;
  watched.granted_at = context_.now();
  return true;
}

bool Watch::take_turn_to_answer(NodeId node, bool behind) {
  Instant& answered_at = members_.at(node).answered_at;
  const bool too_soon = context_.now() < answered_at + context_.timing().lease / 3;
  if (behind && too_soon && !context_.charter.is_coordinator(node)) return false;
  answered_at = context_.now();
  return true;
}

void Watch::note_grant(NodeId node, Duration lease) {
  INVARIANT(!votes_.test(number_of(node)), "node {} is granted a lease after our vote against it",
            number_of(node));
  Instant& until = members_.at(node).granted_until;
  until = std::max(until, context_.now() + lease);
}

void Watch::hear_joiner(NodeId node, const Join& join) {
  Watched& watched = members_.at(node);
  if (watched.latest || watched.since < first_view_ || join.sent <= watched.last_join) return;
  watched.last_join = join.sent;
  watched.signs.heard_at = context_.now();
  break_silence(node, watched);
}

void Watch::note_death(NodeId node) {
  members_.at(node).has_died = true;
  list_avoided();
}

void Watch::excuse(NodeId node, Duration ago) {
  Duration& held_against = members_.at(node).held_against;
  held_against = std::min(held_against, ago);
}

void Watch::break_silence(NodeId node, Watched& watched) {
  watched.silence = watched.held_against = 0s;
  suspects_.reset(number_of(node));
  if (watched.is_cut_off || !votes_.test(number_of(node))) return;
  RARE("a node was heard after a vote on it");
  regrets_.set(number_of(node));
}

// If many are late, the queue is more likely ours, and nobody could take their work.
NodeSet Watch::late_minority() const {
  NodeSet late;
  for (const auto& [node, watched] : members_)
    late[number_of(node)] = watched.latest && watched.latest->is_late;
  return late.count() * 4 <= members_.size() ? late : NodeSet();
}

void Watch::survey_loads() {
  light_.clear();
  std::uint64_t processes = 0;
  std::uint64_t busy = 0;
  std::uint64_t size = 0;
  std::int64_t spare_mib = 0;
  for (const auto& [node, watched] : members_) {
    if (!watched.latest || watched.latest->draining || avoided_.test(number_of(node))) continue;
    if (!context_.charter.nodes.at(node).member.is_open() || lossy_.test(number_of(node))) continue;
    light_.push_back({node, watched.latest->load});
    processes += watched.latest->load.processes;
    busy += watched.latest->load.busy;
    size += watched.latest->load.size;
    spare_mib += watched.latest->load.spare_mib;
  }
  const std::size_t count = std::max<std::size_t>(light_.size(), 1);
  const Load mean{.processes = static_cast<std::uint32_t>(processes / count),
                  .busy = static_cast<std::uint32_t>(busy / count),
                  .size = static_cast<std::uint32_t>(size / count),
                  .spare_mib = static_cast<std::int32_t>(spare_mib / static_cast<std::int64_t>(count))};
  const NodeSet late = late_minority();
  NodeSet crowded = lossy_ | late;
  std::uint32_t shedding = 0;
  // Heartbeats that straddle a launch make half the farm look crowded, so only the worst few are named.
  std::ranges::stable_sort(light_, std::greater(), [&](const PeerLoad& peer) {
    return std::pair(mean.busy_like(peer.load), peer.load.processes);
  });
  std::size_t room = count / 8 + 1;
  for (const auto& [node, load] : light_) {
    if (room > 0 && load.is_well_above(mean)) {
      crowded.set(number_of(node));
      --room;
    }
    if (load.spare_mib < 0 && mean.spare_mib > 0) crowded.set(number_of(node));
    shedding += load.shedding ? 1 : 0;
  }
  survey_ = {.mean = mean, .crowded = PackedNodes(crowded), .shedding = shedding, .late = PackedNodes(late)};
  const bool is_any_short =
      std::ranges::any_of(light_, [](const PeerLoad& peer) { return peer.load.spare_mib < 0; });
  std::erase_if(light_, [&](const PeerLoad& peer) {
    if (is_any_short && peer.load.spare_mib > std::max(mean.spare_mib, 0)) return false;
    return peer.load.processes > mean.processes && peer.load.busy >= peer.load.busy_like(mean);
  });
}

LoadHints Watch::sample_hints() {
  constexpr std::size_t samples = 4;
  // A grant must fit a datagram. Its other fields and the samples take less than this.
  constexpr std::size_t rest_of_a_grant = 220;
  std::size_t size = rest_of_a_grant + context_.options.address.size() + encode(packed_avoided_).size();
  LoadHints hints = survey_;
  for (PackedNodes* set : {&hints.late, &hints.crowded}) {
    if (size + encode(*set).size() > Membership::max_datagram) *set = {};
    size += encode(*set).size();
  }
  for (std::size_t i = 0; i < std::min(samples, light_.size()); ++i) {
    std::swap(light_[i], light_[i + context_.random() % (light_.size() - i)]);
    hints.light.push_back(light_[i]);
  }
  return hints;
}

}  // namespace vproc::membership

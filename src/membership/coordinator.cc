#include "membership/coordinator.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::membership {
namespace {

constexpr int ticks_per_heartbeat = 5;
constexpr Duration store_check_interval = 2s;

}  // namespace

Coordinator::Coordinator(Context& context, CharterSync& charter_sync)
    : context_(context),
      charter_sync_(charter_sync),
      watch_(context),
      mandate_(context, charter_sync),
      last_tick_(context.now()),
      ticker_(context.timers, [this] { tick(); }) {}

void Coordinator::on_new_charter() {
  view_seen_ = context_.now();
  if (std::exchange(term_, context_.charter.term) != context_.charter.term) term_seen_ = context_.now();
  wanted_since_.reset();
  is_beside_stores_leader_ = false;
  ballots_.clear();
  watch_.on_new_charter();
  mandate_.renew();
  ticker_.set_within(0s);
}

void Coordinator::on(const Join& join, const Peer& from) {
  if (!join.invited) return context_.send(from, Invitation{join.nonce});
  const Enrolment* enrolment = context_.charter.find_alive(from.node);
  if (enrolment != nullptr && enrolment->nonce == join.nonce) return watch_.hear_joiner(from.node);
  applicants_[from.node] = {join, from.address, context_.now()};
}

bool Coordinator::on(const Heartbeat& heartbeat, const Peer& from) {
  const Enrolment* enrolment = context_.charter.find_alive(from.node);
  if (enrolment == nullptr || enrolment->member.since != heartbeat.since) return false;
  const bool granted = watch_.hear(from.node, heartbeat);
  if (!heartbeat.wants_answer) return true;
  const Duration lease = granted ? std::min(context_.timing().lease, mandate_.remaining()) : 0s;
  if (lease > 0s && !watch_.take_turn_to_answer(from.node, is_behind())) return true;
  if (lease > 0s) watch_.note_grant(from.node, lease);
  context_.send(from, Acknowledgement{heartbeat.since, heartbeat.sent, term_, lease, mandate_.is_steady(),
                                      watch_.packed_avoided(), watch_.sample_hints()});
  return true;
}

// Short of CPU, as shown by ticks that come late.
bool Coordinator::is_behind() const {
  const MembershipTiming& timing = context_.timing();
  return context_.now() - last_tick_ > timing.heartbeat / 2 || context_.now() < late_tick_ + timing.lease;
}

void Coordinator::on(const Votes& votes, ViewNumber view, NodeId from) {
  if (view != context_.charter.number || !context_.charter.is_coordinator(from)) return;
  const NodeSet fresh = votes.dead.unpack() & ~ballots_[from];
  ballots_[from] |= fresh;
  if (fresh.any()) propose();
}

void Coordinator::on(const Obituary& obituary, NodeId node) {
  const Enrolment* enrolment = context_.charter.find_alive(node);
  if (enrolment == nullptr || enrolment->member.since != obituary.since) return;
  RARE("a daemon's death was announced");
  watch_.note_death(node);
  propose();
}

void Coordinator::tick() {
  const Duration period = context_.timing().heartbeat / ticks_per_heartbeat;
  ticker_.set(period);
  if (context_.now() - last_tick_ > context_.timing().heartbeat / 2) late_tick_ = context_.now();
  // A late tick means that we were stalled, and what others sent meanwhile may be lost or still unread.
  const Duration ran = std::min(context_.now() - std::exchange(last_tick_, context_.now()), 2 * period);
  const MembershipTiming in_force =
      former_mandates_have_ended() ? context_.timing() : context_.longest_timing();
  watch_.advance(ran, in_force.lease);
  mandate_.renew();
  const bool has_store = mandate_.remaining() > context_.timing().mandate / 2;
  alone_ = watch_.hears_coordinators() ? 0s : alone_ + (has_store ? ran : 0s);
  if (watch_.votes().any()) {
    const Votes votes{PackedNodes(watch_.votes())};
    for (const NodeId coordinator : context_.charter.coordinators) context_.send(coordinator, votes);
  }
  // A commit that timed out may land later, unknown to all. Until that view is found, no fenced write
  // succeeds.
  if (context_.now() - std::max(view_seen_, store_checked_) >= store_check_interval) {
    store_checked_ = context_.now();
    charter_sync_.read_store();
    look_for_stores_leader();
  }
  std::erase_if(applicants_, [&](const auto& entry) { return !is_admissible(entry.first, entry.second); });
  propose();
}

void Coordinator::look_for_stores_leader() {
  if (!context_.options.is_beside_store || context_.charter.nearest_to_store == context_.here()) return;
  context_.store.ask_if_led_from_here(
      lifetime_.guard([this](bool is_led) { is_beside_stores_leader_ = is_led; }));
}

void Coordinator::propose() {
  if (charter_sync_.is_committing()) return;
  std::optional<Charter> next = next_charter();
  if (!next) return wanted_since_.reset();
  if (!wanted_since_) wanted_since_ = context_.now();
  if (context_.now() - *wanted_since_ < deference()) return;
  if (next->term != term_) mandate_.note_attempt_to_end_term();
  charter_sync_.commit(std::move(*next));
}

// Any coordinator may commit, but each gives those ahead of it time to, so that they seldom collide.
Duration Coordinator::deference() const {
  return context_.timing().heartbeat * std::ranges::count_if(context_.charter.coordinators, [&](NodeId node) {
           return node < context_.here() && !watch_.avoided().test(number_of(node));
         });
}

std::optional<Charter> Coordinator::next_charter() {
  Charter next = context_.charter.successor();
  if (former_mandates_have_ended()) next.forget_former_terms();
  bool wanted = watch_.regrets().any() || !mandate_.is_steady();
  wanted |= apply_verdicts(next);
  wanted |= apply_wishes(next);
  if (is_beside_stores_leader_) next.nearest_to_store = context_.here();
  wanted |= next.nearest_to_store != context_.charter.nearest_to_store;
  // Every view makes every node pass a barrier, so joiners gather for longer the larger the cluster is.
  const auto size = static_cast<int>(watch_.members().size() + applicants_.size());
  if (wanted || context_.now() - view_seen_ >= context_.timing().heartbeat * size / max_node) {
    wanted |= apply_joins(next);
  }
  apply_succession(next);
  next.choose_lease();
  if (!wanted && next.term == term_) return std::nullopt;
  return next;
}

bool Coordinator::apply_verdicts(Charter& next) const {
  NodeSet accused;
  for (const auto& [voter, dead] : ballots_) accused |= dead;
  if (accused.none()) return false;
  bool changed = false;
  for (const auto& [node, watched] : watch_.members()) {
    if (!accused.test(number_of(node)) || !is_condemned(node)) continue;
    next.amend(node).alive = false;
    changed = true;
  }
  return changed;
}

// Invariant: the voters include one of every majority that may have granted a lease that still runs.
bool Coordinator::is_condemned(NodeId node) const {
  if (node == context_.here() || watch_.regrets().test(number_of(node))) return false;
  const auto has_voted = [&](NodeId voter) {
    const auto ballot = ballots_.find(voter);
    return ballot != ballots_.end() && ballot->second.test(number_of(node));
  };
  const auto carried = [&](const std::vector<NodeId>& voters) {
    return static_cast<std::size_t>(std::ranges::count_if(voters, has_voted)) >= majority_of(voters.size());
  };
  return carried(context_.charter.coordinators) &&
         (former_mandates_have_ended() || std::ranges::all_of(context_.charter.former, carried));
}

bool Coordinator::former_mandates_have_ended() const {
  return context_.now() - term_seen_ >= MembershipTiming::outlasting(context_.longest_timing().mandate);
}

bool Coordinator::apply_wishes(Charter& next) const {
  bool changed = false;
  for (const auto& [node, watched] : watch_.members()) {
    // Neither can use its lease any more, so neither needs a vote.
    if (watched.has_died || (watched.latest && watched.latest->leaving)) {
      next.amend(node).fate = watched.has_died ? Enrolment::Fate::daemon_died : Enrolment::Fate::left;
      next.amend(node).alive = false;
      changed = true;
    }
    if (!watched.latest || watch_.suspects().test(number_of(node))) continue;
    const Heartbeat& wish = *watched.latest;
    if (wish.cut_off && !watched.is_cut_off && next.may_cut_off_another()) {
      next.amend(node).cut_off = true;
      changed = true;
    }
    // Votes count only in their own view, so those already cast lapse with the mark.
    if (wish.is_mended && !wish.cut_off && watched.is_cut_off && next.nodes.at(node).alive) {
      RARE("a node proved its path before its verdict");
      next.amend(node).cut_off = false;
      changed = true;
    }
    if (wish.draining != next.nodes.at(node).member.draining) {
      next.amend(node).member.draining = wish.draining;
      changed = true;
    }
    if (wish.setting && next.settings[wish.setting->first] != wish.setting->second) {
      next.settings[wish.setting->first] = wish.setting->second;
      changed = true;
    }
  }
  return changed;
}

// A joiner that has the old incarnation's address proves that incarnation gone, so it waits for no verdict.
bool Coordinator::is_admissible(NodeId node, const Applicant& applicant) const {
  if (context_.now() - applicant.heard > context_.timing().suspicion) return false;
  const Enrolment* old = context_.charter.find_alive(node);
  return old == nullptr ||
         (old->member.since == applicant.join.replaces && old->member.address == applicant.address);
}

bool Coordinator::apply_joins(Charter& next) const {
  bool changed = false;
  for (const auto& [node, applicant] : applicants_) {
    if (!is_admissible(node, applicant)) continue;
    const Join& join = applicant.join;
    const Member member{.node = node,
                        .draining = join.draining,
                        .takes_work = join.takes_work,
                        .machine = join.machine,
                        .address = applicant.address,
                        .capacity = join.capacity};
    next.admit(member, join.nonce, join.lease).is_beside_store = join.is_beside_store;
    changed = true;
  }
  return changed;
}

// With a majority of the coordinators gone, no lease is renewed and no vote carried, so the last one
// replaces them. If it is the one cut off, it waits long enough for the others to remove it first.
bool Coordinator::must_take_over() const {
  const MembershipTiming& timing = context_.timing();
  return alone_ >= (watch_.hears_half_the_members() ? timing.heartbeat * 3 / 2 : timing.verdict * 3 / 2);
}

void Coordinator::apply_succession(Charter& next) const {
  NodeSet candidates;
  for (const auto& [node, watched] : watch_.members()) {
    candidates[number_of(node)] = watched.latest && !watch_.avoided().test(number_of(node));
  }
  const bool taking_over = must_take_over() && !watch_.hears_coordinators();
  if (taking_over) RARE("a coordinator took over from a lost majority");
  NodeSet unfit = taking_over ? watch_.suspects() : NodeSet{};
  // Nobody votes on itself, so of fewer than three, one that is to be removed must first give up its seat.
  if (next.coordinators.size() < 3) unfit |= next.cut_off();
  std::vector<NodeId> chosen = choose_coordinators(next, unfit, candidates);
  // The last coordinator is leaving, and only silent nodes remain. One of them may yet come back.
  if (chosen.empty()) chosen = choose_coordinators(next, {}, NodeSet().set());
  next.appoint(std::move(chosen));
}

}  // namespace vproc::membership

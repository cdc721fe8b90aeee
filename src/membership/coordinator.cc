#include "membership/coordinator.h"

#include <algorithm>

#include "base/invariant.h"
#include "link/fleet_settings.h"
#include "membership/host_names.h"

namespace vproc::membership {
namespace {

constexpr int ticks_per_heartbeat = 5;
constexpr int size_that_gathers_for_a_beat = 1020;
constexpr std::size_t most_joiners_in_a_view = 1024;  // So that its pieces fit in a socket's buffer.
constexpr std::size_t most_returning_in_unrest = 16;  // In a view.
constexpr Duration store_check_interval = 2s;
// After an outage of the store, one coordinator may be answered a few seconds later than another.
constexpr Duration longest_without_store = 4s;
constexpr Duration time_to_be_sound = 2s;

std::vector<NodeId> seats_with_the_silent(const Charter& next, NodeId leaver) {
  std::vector<NodeId> seats = next.coordinators;
  std::erase_if(seats, [&](NodeId node) { return next.find_alive(node) == nullptr; });
  for (const NodeId node : choose_coordinators(next, NodeSet().set(number_of(leaver)), NodeSet().set())) {
    if (seats.size() < most_coordinators && std::ranges::count(seats, node) == 0) seats.push_back(node);
  }
  std::ranges::sort(seats);
  return seats;
}

// Those are passed over only if enough others remain.
NodeSet preferably_without(const NodeSet& unwanted, const NodeSet& candidates, const Charter& next) {
  if ((candidates & unwanted).none()) return candidates;
  const NodeSet rest = candidates & ~unwanted;
  const auto is_open = [&](NodeId node) { return next.nodes.at(node).member.is_open(); };
  return std::cmp_less(std::ranges::count_if(nodes_in(rest), is_open), most_coordinators) ? candidates : rest;
}

}  // namespace

Coordinator::Coordinator(Context& context, CharterSync& charter_sync)
    : context_(context),
      charter_sync_(charter_sync),
      watch_(context),
      mandate_(context, charter_sync, [this] { propose(); }),
      former_terms_(context),
      takeover_(context, watch_),
      pleas_(context, watch_),
      seated_at_(context.now()),
      last_tick_(context.now()),
      ticker_(context.timers, [this] { tick(); }) {}

void Coordinator::on_new_charter() {
  view_seen_ = doubted_at_ = context_.now();
  if (std::exchange(term_, context_.charter.term) != context_.charter.term) calm_at_ = context_.now();
  wanted_since_.reset();
  is_beside_stores_leader_ = false;
  if (!context_.charter.is_coordinator(context_.charter.nearest_to_store)) look_for_stores_leader();
  ballots_.clear();
  for (const auto& [node, watched] : watch_.members()) {
    if (context_.charter.find_alive(node) == nullptr) knocked_[node] = context_.now() - watched.silence;
  }
  watch_.on_new_charter();
  former_terms_.on_new_charter();
  steady_seat_.on_new_charter();
  mandate_.renew();
  ticker_.set_within(0s);
}

void Coordinator::on(const Join& join, ViewNumber view, const Peer& from) {
  if (join.inviters == 0) {
    knocked_[from.node] = context_.now();
    return context_.send(from, Invitation{join.nonce, join.sent});
  }
  const auto record = context_.charter.nodes.find(from.node);
  if (record != context_.charter.nodes.end()) {
    const Enrolment& enrolment = record->second;
    if (enrolment.alive && enrolment.nonce == join.nonce) return watch_.hear_joiner(from.node, join);
    if (!enrolment.alive && view < enrolment.changed) return;  // It may be a replay from before its death.
  }
  Applicant applicant{join, from.address, context_.now(), view};
  if (is_admissible(from.node, applicant)) applicants_[from.node] = std::move(applicant);
}

bool Coordinator::on(const Heartbeat& heartbeat, ViewNumber view, const Peer& from) {
  const Enrolment* enrolment = context_.charter.find_alive(from.node);
  if (enrolment == nullptr || enrolment->member.since != heartbeat.since) return false;
  if (view < watch_.first_view()) return false;
  former_terms_.note_view_of({from.node, heartbeat.since}, view);
  const bool granted = watch_.hear(from.node, heartbeat);
  if (from.node == context_.here() && heartbeat.leaving && !leaving_since_) leaving_since_ = context_.now();
  if (!heartbeat.wants_answer) return true;
  const Duration lease = granted ? std::min(context_.timing().lease, mandate_.remaining()) : 0s;
  if (lease > 0s && !watch_.take_turn_to_answer(from.node, is_behind())) return true;
  if (lease > 0s) watch_.note_grant(from.node, lease);
  context_.send(from, Acknowledgement{heartbeat.since, heartbeat.sent, term_, lease, mandate_.gives_word(),
                                      watch_.finds_lossy(from.node), watch_.hears_badly(),
                                      watch_.packed_avoided(), watch_.sample_hints()});
  return true;
}

bool Coordinator::hears_outsider(NodeId node) const {
  const auto found = knocked_.find(node);
  return context_.now() - (found != knocked_.end() ? found->second : seated_at_) < context_.timing().verdict;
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

void Coordinator::on(const Misgiving& misgiving, NodeId from) {
  steady_seat_.on(misgiving, from);
  if (steady_seat_.faltering() != no_node) propose();
}

void Coordinator::tick() {
  const Duration period = context_.timing().heartbeat / ticks_per_heartbeat;
  ticker_.set(period);
  if (context_.now() - last_tick_ > context_.timing().heartbeat / 2) late_tick_ = context_.now();
  // A late tick means that we were stalled, and what others sent meanwhile may be lost or still unread.
  const Duration ran = std::min(context_.now() - std::exchange(last_tick_, context_.now()), 2 * period);
  const bool was_calm = watch_.suspects().none();
  watch_.advance(ran, former_terms_.longest_lease(), is_behind());
  if (watch_.suspects().none()) {
    calm_at_ = context_.now();
  } else if (was_calm) {
    charter_sync_.read_store();  // So that we know of an outage before we would vote.
  }
  if (watch_.avoided().any() || context_.is_store_full) mandate_.try_store();  // And of a store that is full.
  review_data_paths();
  mandate_.renew();
  takeover_.advance(ran, mandate_.remaining() > context_.timing().mandate / 2);
  pleas_.advance();
  steady_seat_.advance(ran);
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

void Coordinator::review_data_paths() {
  const auto is_cut_off = [](const auto& entry) {
    return entry.second.latest && entry.second.latest->cut_off;
  };
  if (context_.settled != context_.charter.number || std::ranges::any_of(watch_.members(), is_cut_off))
    doubted_at_ = context_.now();
  if (context_.now() - doubted_at_ >= time_to_be_sound) sound_ = context_.charter.number;
}

// Coordinators on one host ask the same member of the store, and would name themselves in turn for ever.
void Coordinator::look_for_stores_leader() {
  const Charter& charter = context_.charter;
  const bool is_named_here = charter.is_coordinator(charter.nearest_to_store) &&
                             share_a_host(charter.nodes.at(charter.nearest_to_store).member,
                                          charter.nodes.at(context_.here()).member);
  if (!context_.options.is_beside_store || is_named_here) return;
  context_.store.ask_if_led_from_here(
      lifetime_.guard([this](bool is_led) { is_beside_stores_leader_ = is_led; }));
}

void Coordinator::propose() {
  if (charter_sync_.is_committing()) return;
  std::optional<Charter> next = next_charter();
  if (!next) return wanted_since_.reset();
  if (!wanted_since_) wanted_since_ = context_.now();
  // No other coordinator would name us, and a new farm should have its order before it has work.
  const bool is_first_naming = next->nearest_to_store == context_.here() && is_beside_stores_leader_ &&
                               !context_.charter.is_coordinator(context_.charter.nearest_to_store);
  if (!is_first_naming && context_.now() - *wanted_since_ < deference()) return;
  if (next->term != term_ && !mandate_.begin_attempt_to_end_term()) return;
  charter_sync_.commit(std::move(*next));
}

// Any coordinator may commit, but each gives those ahead of it time to, so that they seldom collide.
Duration Coordinator::deference() const {
  return context_.timing().heartbeat * std::ranges::count_if(context_.charter.coordinators, [&](NodeId node) {
           return node < context_.here() && node != steady_seat_.faltering() &&
                  !watch_.avoided().test(number_of(node));
         });
}

// Every view makes every node pass a barrier. So joiners gather for longer the larger the cluster is, and the
// more views it is behind.
Duration Coordinator::time_to_gather() const {
  const auto size = static_cast<int>(watch_.members().size() + applicants_.size());
  const auto unsettled =
      static_cast<int>(std::min<ViewNumber>(context_.charter.number - context_.settled, 16));
  const int weight = std::min(size, 2 * size_that_gathers_for_a_beat) * std::max(unsettled / 2, 1);
  return context_.timing().heartbeat * std::min(weight, 4 * size_that_gathers_for_a_beat) /
         size_that_gathers_for_a_beat;
}

std::optional<Charter> Coordinator::next_charter() {
  Charter next = context_.charter.successor();
  std::erase_if(next.former, [this](const FormerTerm& term) { return former_terms_.has_expired(term); });
  next.sound = std::max(next.sound, sound_);
  bool wanted = watch_.regrets().any() || !mandate_.is_steady();
  wanted |= apply_verdicts(next);
  wanted |= apply_wishes(next);
  wanted |= steady_seat_.hand_on(next, watch_.avoided() | watch_.lossy());
  const bool awaits_heir = lacks_heir(next);
  if (!awaits_heir) wanted |= apply_own_leave(next);
  forget_transient_leavers(next);
  // This may seat a new matcher, which grants no counted thing until every node has answered it.
  if (is_beside_stores_leader_ && next.nearest_to_store != context_.here() && watch_.avoided().none()) {
    next.name_nearest_to_store(context_.here());
    wanted = true;
  }
  if (wanted || context_.now() - view_seen_ >= time_to_gather()) wanted |= apply_joins(next);
  if (awaits_heir) {
    RARE("a coordinator that leaves only silent nodes keeps its seat");
    next.amend(context_.here()).member.draining = true;  // Or they would give their seats back to us.
    next.appoint(seats_with_the_silent(next, context_.here()));
  } else {
    apply_succession(next);
  }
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
  const auto carried = [](const std::vector<NodeId>& voters, const auto& counts) {
    return static_cast<std::size_t>(std::ranges::count_if(voters, counts)) >= majority_of(voters.size());
  };
  const auto is_outlasted = [&](const FormerTerm& term) {
    return former_terms_.has_expired(term) || carried(term.coordinators, [&](NodeId voter) {
             return has_voted(voter) || former_terms_.have_grants_lapsed(term, voter);
           });
  };
  return carried(context_.charter.coordinators, has_voted) &&
         std::ranges::all_of(context_.charter.former, is_outlasted);
}

bool Coordinator::apply_wishes(Charter& next) const {
  bool changed = false;
  for (const auto& [node, watched] : watch_.members()) {
    // Neither can use its lease any more, so neither needs a vote.
    if (watched.has_died || (watched.is_leaving() && node != context_.here())) {
      next.amend(node).fate = watched.has_died ? Enrolment::Fate::daemon_died : Enrolment::Fate::left;
      next.amend(node).alive = false;
      changed = true;
    }
    if (!watched.latest || watch_.suspects().test(number_of(node))) continue;
    if (watched.latest->edit) changed |= next.edit(*watched.latest->edit);
    const Heartbeat& wish = *watched.latest;
    // Behind a queue of seconds TCP resends too, and that shows no broken path.
    if (wish.cut_off && !wish.is_late && !watched.is_cut_off && next.may_cut_off(node, wish.holds_nothing)) {
      next.amend(node).held_nothing = wish.holds_nothing;
      next.amend(node).cut_off = true;
      changed = true;
    }
    // Work has reached it since it was marked, so it counts towards the limit after all.
    const bool was_idle = watched.is_cut_off && next.nodes.at(node).alive && next.nodes.at(node).held_nothing;
    if (was_idle && wish.cut_off && !wish.holds_nothing) {
      Enrolment& enrolment = next.amend(node);
      enrolment.held_nothing = enrolment.cut_off = false;
      enrolment.cut_off = next.may_cut_off(node, false);
      changed = true;
    }
    // Votes count only in their own view, so those already cast lapse with the mark.
    if (wish.is_mended && !wish.cut_off && watched.is_cut_off && next.nodes.at(node).alive) {
      RARE("a node proved its path before its verdict");
      next.amend(node).cut_off = false;
      changed = true;
    }
    if (wish.drain_reason && wish.drain_reason != next.nodes.at(node).drain_reason) {
      next.amend(node).drain_reason = *wish.drain_reason;
      changed = true;
    }
    const bool draining = wish.draining || !next.nodes.at(node).drain_reason.empty();
    if (draining != next.nodes.at(node).member.draining) {
      next.amend(node).member.draining = draining;
      changed = true;
    }
    changed |= next.heed(node, wish.folders);
    if (wish.setting && !next.has_set_since(wish.setting->key, wish.setting->made_in)) {
      next.set(wish.setting->key, wish.setting->value);
      changed = true;
    }
  }
  return changed;
}

// We are leaving, and no member that would remain has been heard since. They may be switched off for good, or
// only cut off. So they get the vacant seats and we stay on record, and either side can go on without the
// other.
bool Coordinator::lacks_heir(const Charter& next) const {
  if (!leaving_since_ || next.find_alive(context_.here()) == nullptr) return false;
  bool would_any_remain = false;
  for (const auto& [node, watched] : watch_.members()) {
    if (node == context_.here() || next.find_alive(node) == nullptr) continue;
    if (watched.latest && watched.granted_at > *leaving_since_) return false;
    would_any_remain = true;
  }
  return would_any_remain;
}

bool Coordinator::apply_own_leave(Charter& next) const {
  if (!leaving_since_) return false;
  next.amend(context_.here()).fate = Enrolment::Fate::left;
  next.amend(context_.here()).alive = false;
  return true;
}

void Coordinator::forget_transient_leavers(Charter& next) const {
  for (const auto& [node, watched] : watch_.members()) {
    if (!watched.is_leaving() || watched.latest->comes_back) continue;
    const Enrolment& enrolment = next.nodes.at(node);
    if (!enrolment.alive && enrolment.member.capacity.is_transient && enrolment.drain_reason.empty())
      next.forget(node);
  }
}

// A joiner needs as many coordinators as a lease does. If we hear fewer ourselves, we may be the one that is
// cut off, and take only the restart of a member. One that has the old incarnation's address proves that
// incarnation gone, so it waits for no verdict.
bool Coordinator::is_admissible(NodeId node, const Applicant& applicant) const {
  if (context_.now() - applicant.heard > context_.timing().suspicion) return false;
  // We may have taken its application before we heard that it was forgotten. Its claim is then void.
  const auto record = context_.charter.nodes.find(node);
  if (record != context_.charter.nodes.end() && is_forgotten(record->second.member) &&
      applicant.view < record->second.changed)
    return false;
  const std::size_t majority = majority_of(context_.charter.coordinators.size());
  const Enrolment* old = context_.charter.find_alive(node);
  if (applicant.join.inviters < majority && (old == nullptr || watch_.hears_coordinators())) return false;
  return old == nullptr ||
         (old->member.since == applicant.join.replaces && old->member.address == applicant.address);
}

// A node that was condemned for silence comes back with no connection. If load was the cause, all of them
// coming back at once would renew it.
bool Coordinator::apply_joins(Charter& next) const {
  std::size_t admitted = 0, returning = 0;
  for (const auto& [node, applicant] : applicants_) {
    if (admitted == most_joiners_in_a_view || !is_admissible(node, applicant)) continue;
    const auto record = context_.charter.nodes.find(node);
    const bool was_condemned = record != context_.charter.nodes.end() && !record->second.alive &&
                               record->second.fate == Enrolment::Fate::silent;
    if (was_condemned && !watch_.is_calm() && ++returning > most_returning_in_unrest) continue;
    const Join& join = applicant.join;
    const Member member{.node = node,
                        .draining = join.draining,
                        .takes_work = join.takes_work,
                        .machine = join.machine,
                        .address = applicant.address,
                        .capacity = join.capacity};
    if (next.namesake_of(member) != nullptr) continue;
    next.admit(member, join.nonce, join.lease).is_beside_store = join.is_beside_store;
    next.heed(node, join.folders, /*is_joining=*/true);
    ++admitted;
  }
  return admitted != 0;
}

// A new coordinator must watch a silent node from the start before it can vote, so changes that can wait do.
// They wait no longer than a verdict should take, since a node that only we cannot hear never gets one.
bool Coordinator::may_change_seats_by_choice() const {
  const MembershipTiming& timing = context_.timing();
  if (!watch_.hears_coordinators()) return false;
  if (context_.charter.coordinators.size() < most_coordinators) return true;
  const bool is_calm = watch_.suspects().none() && context_.now() - seated_at_ > timing.suspicion * 5 / 4;
  return is_calm || context_.now() - calm_at_ >= timing.verdict * 5 / 2;
}

// One new coordinator restores a majority. So of two that are silent, the one heard last keeps its seat: if
// it is only paused, its vote comes seconds before a successor's can. Neither is spared if both have been
// silent since a recent takeover, or the two sides of a cut could take over from each other for ever.
NodeSet Coordinator::suspects_to_unseat() const {
  NodeSet suspects = watch_.suspects();
  std::vector<NodeId> others = context_.charter.coordinators;
  std::erase(others, context_.here());
  if (others.size() < 2 || !watch_.hears_half_the_members()) return suspects;
  const auto silence_of = [this](NodeId node) { return watch_.members().at(node).silence; };
  const NodeId heard_last = std::ranges::min(others, {}, silence_of);
  const auto was_unseated = [this](NodeId node) {
    return context_.charter.find_alive(node) != nullptr && !context_.charter.is_coordinator(node);
  };
  const auto may_be_the_same_cut = [&](const FormerTerm& term) {
    const bool was_heard_since =
        watch_.members().at(heard_last).latest && silence_of(heard_last) < former_terms_.time_since(term);
    return !former_terms_.has_expired(term) && !was_heard_since &&
           std::ranges::any_of(term.coordinators, was_unseated);
  };
  if (std::ranges::any_of(context_.charter.former, may_be_the_same_cut)) return suspects;
  return suspects.reset(number_of(heard_last));
}

// Those that have no data path or a lossy one, but stay in the view. Their matcher and records are out of
// reach. They keep their seats while a verdict is due, which a new term would delay, or if too few could take
// them.
NodeSet Coordinator::stranded_coordinators(const Charter& next, const NodeSet& candidates) const {
  NodeSet stranded;
  std::size_t heirs = 0;
  for (const auto& [node, watched] : watch_.members()) {
    const Enrolment* enrolment = next.find_alive(node);
    if (enrolment == nullptr) continue;
    if (enrolment->cut_off) return {};
    if (next.is_coordinator(node)) {
      stranded[number_of(node)] =
          (watched.latest && watched.latest->cut_off) || watch_.lossy().test(number_of(node));
    } else if (candidates.test(number_of(node)) && enrolment->member.is_open()) {
      ++heirs;
    }
  }
  return stranded.count() <= heirs ? stranded : NodeSet();
}

// A node beside the store takes a seat whenever it seems well. That we do not find it lossy does not show
// that: another coordinator may, or it may be a new incarnation, or have been lucky for some seconds.
NodeSet Coordinator::on_probation(const Charter& next) const {
  NodeSet nodes;
  for (const auto& [node, enrolment] : next.nodes) {
    if (enrolment.was_lossy)
      nodes[number_of(node)] = !watch_.members().contains(node) || !watch_.has_clean_record(node);
  }
  return nodes;
}

void Coordinator::note_lossy_seats(Charter& next) const {
  for (const NodeId node : context_.charter.coordinators) {
    const bool is_lossy = watch_.lossy().test(number_of(node)) || watch_.has_repeated_losses(node);
    if (is_lossy && !next.is_coordinator(node)) next.amend(node).was_lossy = true;
  }
  for (const NodeId node : next.coordinators) {
    if (next.nodes.at(node).was_lossy) next.amend(node).was_lossy = false;
  }
}

// It may have died a moment ago, and nobody could then take over. So it must have been heard since the view
// in which the other coordinators were all draining.
bool Coordinator::may_be_sole_heir(NodeId heir, const Charter& next) const {
  if (heir == context_.here()) return true;
  const auto is_newly_draining = [&](NodeId node) {
    return next.nodes.at(node).member.draining && !context_.charter.nodes.at(node).member.draining;
  };
  const auto watched = watch_.members().find(heir);
  return std::ranges::none_of(context_.charter.coordinators, is_newly_draining) &&
         watched != watch_.members().end() && watched->second.latest &&
         watched->second.granted_at > view_seen_;
}

void Coordinator::apply_succession(Charter& next) const {
  const NodeSet unwell = watch_.avoided() | watch_.lossy();
  NodeSet candidates;
  NodeSet unfit;
  for (const auto& [node, watched] : watch_.members()) {
    candidates[number_of(node)] =
        watched.latest && !watched.latest->lacks_store && !unwell.test(number_of(node));
    // No view settles until every coordinator has loaded the jobs' records.
    unfit[number_of(node)] = watched.without_store >= longest_without_store && watch_.hears_coordinators();
  }
  // A coordinator that may be the one cut off must not fill a vacant seat from its own side.
  if (!watch_.hears_half_the_members() && !takeover_.is_due()) candidates.reset();
  // Vacant seats go to joiners at once, so that a new cluster does not depend on its founder alone.
  if (next.coordinators.size() < most_coordinators && watch_.hears_coordinators()) {
    for (const auto& [node, applicant] : applicants_) {
      if (next.find_alive(node) != nullptr && next.nodes.at(node).member.since == next.number)
        candidates.set(number_of(node));
    }
  }
  if (takeover_.is_due()) {
    RARE("a coordinator took over from a lost majority");
    unfit |= suspects_to_unseat();
  }
  const NodeSet stranded = watch_.hears_coordinators() ? stranded_coordinators(next, candidates) : NodeSet();
  unfit |= stranded;
  candidates = preferably_without(on_probation(next), candidates, next);
  // Another bad link may not have been found yet.
  if (stranded.any()) candidates = preferably_without(watch_.doubtful(), candidates, next);
  // Nobody votes on itself, so of fewer than three, one that is to be removed must first give up its seat.
  if (next.coordinators.size() < most_coordinators) unfit |= next.cut_off();
  std::vector<NodeId> chosen = choose_coordinators(next, unfit, candidates, !may_change_seats_by_choice());
  if (chosen.size() == 1 && !may_be_sole_heir(chosen.front(), next))
    chosen = choose_coordinators(next, unfit, candidates, /*keeps_incumbents=*/true);
  // The last coordinator is leaving, and only silent nodes remain. One of them may yet come back.
  if (chosen.empty()) chosen = choose_coordinators(next, {}, NodeSet().set());
  next.appoint(std::move(chosen));
  note_lossy_seats(next);
}

}  // namespace vproc::membership

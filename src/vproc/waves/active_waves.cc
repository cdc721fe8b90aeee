#include "vproc/waves/active_waves.h"

#include "base/invariant.h"
#include "vproc/signals/stops.h"

namespace vproc {
namespace {

constexpr std::size_t bytes_per_past_wave = 64;
constexpr Duration slow_spell = 10s;

bool is_users(const Wave& wave) { return wave.is<purpose::Signal>() || wave.is<purpose::Probe>(); }

// The process itself, its children, and those of whom it keeps a deposit.
template <class Action>
void for_each_named(const Resident& process, Action action) {
  action(process.pid());
  if (process.extras) {
    for (const auto& [pid, deposit] : process.extras->deposits) action(pid);
  }
  if (!process.children) return;
  for (const auto& entry : process.children->entries()) action(entry.child.pid);
}

bool owns_job(const SignalInfo& sender, const Presence& presence) {
  return may_signal(sender, UserIds::of(presence.job->uid), Sid{});
}

}  // namespace

struct ActiveWaves::Learn {
  static constexpr std::string_view name = "Wave";
  Wave wave;
  JobId job;  // That it bears on, if any.
};
// Sent only to the first teller, so that retiring a wave costs a message a node, not a message a link.
struct ActiveWaves::Subscribe {
  static constexpr std::string_view name = "SubscribeToWave";
  RequestId id;
};
struct ActiveWaves::Retire {
  static constexpr std::string_view name = "RetireWave";
  RequestId id;
  WaveOutcome outcome;
};

struct ActiveWaves::KeepOutcome {
  static constexpr std::string_view name = "BequeathOutcome";
  RequestId id;
  WaveOutcome outcome;
};

ActiveWaves::ActiveWaves(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker,
                         const Claims& claims, const Presences& presences, Scheduler& scheduler,
                         const Residents& residents, const InFlight& in_flight, KeptJobs& kept_jobs,
                         const Rows& rows, const Parents& parents, Signals& signals, Users& users)
    : roster_(roster),
      timers_(timers),
      post_(post),
      tracker_(tracker),
      claims_(claims),
      presences_(presences),
      scheduler_(scheduler),
      residents_(residents),
      in_flight_(in_flight),
      kept_jobs_(kept_jobs),
      rows_(rows),
      parents_(parents),
      signals_(signals),
      users_(users),
      prefaces_(roster,
                [this](NodeId peer, std::uint64_t order, JobId job) {
                  post_.send(peer, Learn{active_.at(order).wave, job}, Urgency::lazy, Bearing::none());
                }),
      ageing_(timers, [this] { age_marks(); }) {
  post.on<Learn>([this](Incarnation from, const Learn& news) { on(from, news); });
  post.on<Subscribe>([this](Incarnation from, const Subscribe& request) {
    const auto outcome = retired(request.id);
    if (outcome) {
      tell_retired(from.node, request.id, *outcome);
    } else {
      subscribe(request.id, from.node);
    }
  });
  post.on<Retire>([this](Incarnation from, const Retire& news) { retire(news.id, news.outcome, from.node); });
  post.on<KeepOutcome>(
      [this](Incarnation, const KeepOutcome& news) { add_findings(news.id, {news.outcome}); });
}

ActiveWaves::Active* ActiveWaves::find(RequestId id) {
  const auto order = order_of_.find(id);
  return order == order_of_.end() ? nullptr : &active_.at(order->second);
}

ScopeIndex::Orders ActiveWaves::near(const Resident& process) const {
  const Pvproc& pv = process.pv;
  return index_.near(pv.pid, pv.pgid, pv.sid, pv.job);
}

void ActiveWaves::on(Incarnation from, const Learn& news) {
  const bool is_new = !order_of_.contains(news.wave.id);
  activate(news.wave, from);
  const auto order = order_of_.find(news.wave.id);
  if (order == order_of_.end()) return;
  if (is_new) post_.send(from, Subscribe{news.wave.id}, Urgency::lazy, Bearing::none());
  if (news.job != JobId{}) prefaces_.bear_on(order->second, news.job);
  prefaces_.note_told(from.node, order->second, news.job);
}

const Wave* ActiveWaves::active_wave(RequestId id) {
  const Active* active = find(id);
  return active != nullptr ? &active->wave : nullptr;
}

void ActiveWaves::introduce(NodeId node, RequestId id) {
  if (const auto order = order_of_.find(id); order != order_of_.end())
    prefaces_.introduce(node, order->second);
}

Bearing ActiveWaves::bearing_of(RequestId id) const {
  const auto order = order_of_.find(id);
  return order != order_of_.end() ? prefaces_.bearing_of(order->second) : Bearing::of_sender();
}

void ActiveWaves::on_signal(JobId senders_job, const Resident& target) {
  prefaces_.link(Bearing::of_signal_from(senders_job), target.pv.job);
}

void ActiveWaves::activate(const Wave& wave, Incarnation teller) {
  if (order_of_.contains(wave.id)) return;
  if (retired(wave.id)) {
    RARE("late copy of a retired wave");
    return note_over(wave);
  }
  const bool signals = wave.is<purpose::Signal>();
  if (signals ? !is_signal(wave.signal()->info.signal) : !roster_.is_alive(wave.started_on)) return;
  if (active_.empty())
    post_.set_preface([this](NodeId peer, Bearing bearing) { prefaces_.tell(peer, bearing); });
  if (wave.is_hang_up()) hang_up_arrived(group_led_by(wave.scope.id));
  if (signals && wave.signal()->interrupt && wave.scope.kind == Scope::Kind::job) prepare_for_end(wave);
  order_of_[wave.id] = ++last_order_;
  index_.add(wave, last_order_);
  age_marks_later();
  Active& active =
      active_.emplace_hint(active_.end(), last_order_, Active{wave, timers_.now(), teller})->second;
  prefaces_.add(last_order_, wave);
  if (const Presence* presence = presences_.find(wave.scope))
    prefaces_.bear_on(last_order_, presence->job->id);
  apply(active);
}

// The job's last line will pass between the client's node and the leader's, and its status through the
// coordinators. Connections that are missing can be made while the other processes end.
void ActiveWaves::prepare_for_end(const Wave& interrupt) {
  if (interrupt.started_on != roster_.self() && residents_.find(interrupt.scope.id) == nullptr) return;
  post_.expect(interrupt.started_on.node);
  for (const NodeId coordinator : roster_.view().coordinators) post_.expect(coordinator);
}

void ActiveWaves::apply(Active& active) {
  const Wave& wave = active.wave;
  active.findings.outcome.burdens = is_burden(wave);
  Presence* presence = presences_.find(wave.scope);
  if (wave.is<purpose::List>()) return list_members(active, presence);
  if (presence == nullptr) return;
  if (presence->job->uid == root_uid && !may_signal_anybody(wave.sender())) {
    note_each_member(active, *presence);
  } else if (presence->members() != 0) {
    note_member(active, owns_job(wave.sender(), *presence));
  }
  if (wave.is<purpose::Signal>()) signal_members(active, *presence);
  if (wave.is<purpose::SeekAnchor>()) seek_anchor(active, *presence);
}

// A signal to a large group spends its time waiting for memory, while the node hears nobody else.
[[gnu::always_inline]] static inline void fetch_members_after(const std::vector<Resident*>& members,
                                                              std::size_t index) {
  constexpr std::size_t ahead = 16, cache_line = 64;
  if (index + ahead >= members.size()) return;
  for (std::size_t offset = 0; offset < sizeof(Resident); offset += cache_line)
    __builtin_prefetch(reinterpret_cast<const char*>(members[index + ahead]) + offset);
  __builtin_prefetch(members[index + ahead / 2]->pproc.get());
}

void ActiveWaves::signal_members(Active& active, Presence& presence) {
  const Wave& wave = active.wave;
  const SignalInfo& info = wave.signal()->info;
  const bool have_had_it = presence.marks.covers(wave.id, wave.signal()->begun_in);
  // Marks go with every move. So a sender who may signal nobody here must not burden the job with one.
  const auto takes_it = [&](const Resident* member) { return member->takes(info); };
  if (owns_job(info, presence) || std::ranges::any_of(presence.residents, takes_it))
    presence.marks.add(wave.id);
  note_job_killed(wave, presence);
  // A full queue may refuse only where the sender will hear of it: on a node that is in the node set and has
  // yet to answer. A member that the wave meets anywhere else takes one signal too many.
  const bool will_be_visited = claims_.is_confirmed(wave.scope.id.origin(), presence.claim_sequence);
  active.findings.most_members = presence.members();
  const Scheduler::Stopwatch stopwatch(scheduler_, *presence.job, info.uid);
  for (std::size_t index = 0; index < presence.residents.size(); ++index) {
    fetch_members_after(presence.residents, index);
    Resident* member = presence.residents[index];
    const bool permitted = note_member(active, member->takes(info));
    if (permitted && !have_had_it) signal(active, *member, will_be_visited);
  }
  // The mark keeps a repeat from the member that refused too, so it must say so wherever it goes.
  if (active.findings.outcome.full) presence.marks.note_refusal(wave.id);
  active.findings.outcome.full |= presence.marks.was_refused(wave.id);
}

void ActiveWaves::note_job_killed(const Wave& wave, const Presence& presence) {
  const SignalInfo& info = wave.signal()->info;
  if (info.spares_running_needs) return;
  if (info.signal == SIGKILL && wave.scope.kind == Scope::Kind::job && owns_job(info, presence))
    kept_jobs_.on_job_killed(presence.job->id);
}

void ActiveWaves::signal(Active& active, Resident& member, bool may_refuse) {
  const purpose::Signal& sent = *active.wave.signal();
  SignalInfo info = sent.info;
  info.audience = active.wave.scope.kind == Scope::Kind::group ? SignalInfo::Audience::group
                                                               : SignalInfo::Audience::wider;
  if (info.spares_sender && info.sender == member.pv.pid.number) return;
  if (info.spares_running_needs && member.is_in_running_need()) {
    if (member.extras->tenancy->command) member.extras->dies_with_parent = false;
    member.extras->tenancy->is_spared = true;
  } else if (sent.is_hang_up) {  // No sender would hear of a refusal.
    signals_.deliver(member, info);
    signals_.deliver(member, {.signal = SIGCONT, .audience = info.audience});
  } else if (may_refuse && !signals_.has_room(member, info.signal, sent.interrupt)) {
    active.findings.outcome.full = true;
  } else {
    if (sent.interrupt && active.wave.scope.kind == Scope::Kind::job) {
      member.presence[Resident::in_job]->is_interrupted = true;
      member.presence[Resident::in_job]->interrupted_at = timers_.now();
    }
    signals_.deliver(member, info, sent.interrupt);
  }
}

void ActiveWaves::seek_anchor(Active& active, const Presence& group) {
  // This counts an anchor that has been sent away, whose claim stays until it lands.
  active.findings.as<AnchorFindings>().anchored = claims_.holds({group.scope.id, Role::anchor});
  const Scheduler::Stopwatch stopwatch(scheduler_, *group.job, root_uid);
  for (const Resident* member : group.residents) note_standing(active, *member);
}

void ActiveWaves::note_standing(Active& active, const Resident& member) {
  if (!active.wave.is<purpose::SeekAnchor>()) return;
  auto& found = active.findings.as<AnchorFindings>();
  found.anchored |= member.claims_as(Role::anchor);
  // Whoever has suspended the job will continue it, orphaned or not.
  found.owed_hang_up |= member.pv.owed_hang_up && !member.pv.is_suspended && !member.state.has_died();
}

// A zombie may be in a group that its parent is not in, but never in another job.
void ActiveWaves::list_members(Active& active, const Presence* presence) {
  const Presence* job = presence != nullptr ? presences_.find(Scope::of(presence->job->id)) : nullptr;
  if (job == nullptr && !active.wave.scope.id.is_bare()) return;
  Sightings sightings = sightings_for(active, active.findings.as<ListFindings>());
  for (const Resident* process : job != nullptr ? job->residents : residents_.in_order()) {
    if (active.wave.is_census()) for_each_named(*process, [&](Pid pid) { active.cohort.insert(pid); });
    sightings.add(*process);
  }
  if (!active.wave.is_census()) return;
  for (const Resident* ended : in_flight_.exiting()) sightings.add_ended(*ended);
}

Sightings ActiveWaves::sightings_for(const Active& active, ListFindings& found) const {
  return {roster_, rows_, parents_, active.wave.scope, active.wave.is_census() ? &active.cohort : nullptr,
          found};
}

void ActiveWaves::name_latecomers(const Resident& leaving, Latecomers& latecomers) const {
  for (const std::uint64_t order : near(leaving)) {
    const Active& active = active_.at(order);
    if (!active.wave.is_census()) continue;
    for_each_named(leaving, [&](Pid pid) {
      if (!active.cohort.contains(pid)) latecomers.emplace(active.wave.id, pid);
    });
  }
}

// A source that had not heard of the census names none, and had none.
void ActiveWaves::enrol(const Resident& arriving, const std::vector<Child>& children,
                        const Latecomers& latecomers) {
  for (const std::uint64_t order : near(arriving)) {
    Active& active = active_.at(order);
    if (!active.wave.is_census()) continue;
    const auto enrol_one = [&](Pid pid) {
      if (!latecomers.contains({active.wave.id, pid})) active.cohort.insert(pid);
    };
    for_each_named(arriving, enrol_one);
    for (const Child& child : children) enrol_one(child.pid);
  }
}

std::vector<std::pair<Wave, ListFindings>> ActiveWaves::listings_of(const Resident& process,
                                                                    std::uint64_t up_to) const {
  std::vector<std::pair<Wave, ListFindings>> listings;
  for (const auto& [order, active] : active_) {
    if (order > up_to) break;
    if (!active.wave.is<purpose::List>()) continue;
    ListFindings found;
    sightings_for(active, found).add(process);
    if (!found.rows.empty() || !found.wards.empty()) listings.emplace_back(active.wave, std::move(found));
  }
  return listings;
}

bool ActiveWaves::note_member(Active& active, bool permitted) {
  if (permitted) {
    active.findings.outcome.reached = true;
  } else {
    active.findings.outcome.denied = true;
  }
  return permitted;
}

// The members of root's job, and its zombies, may each have user IDs of their own.
void ActiveWaves::note_each_member(Active& active, const Presence& presence) {
  const Wave& wave = active.wave;
  if (presence.members() != 0) note_member(active, false);
  for (const Resident* member : presence.residents) note_member(active, member->takes(wave.sender()));
  const Presence* job = presences_.find(Scope::of(presence.job->id));
  if (presence.zombies == 0 || job == nullptr) return;
  for (const Resident* parent : job->residents) {
    if (!parent->children) continue;
    for (const auto& entry : parent->children->entries()) {
      const Child& child = entry.child;
      if (child.is_zombie() && wave.scope.includes(child.pid, child.pgid, child.sid, parent->pv.job))
        note_member(active, may_signal(wave.sender(), parent->user_ids_of(child), child.sid));
    }
  }
}

void ActiveWaves::on_standing(const Resident& process) {
  if (process.group_roles == 0) return;
  for (const std::uint64_t order : near(process)) {
    if (Active& active = active_.at(order); process.is_in(active.wave.scope)) note_standing(active, process);
  }
}

bool ActiveWaves::may_have_refused(const Resident& process) const {
  return std::ranges::any_of(near(process), [&](std::uint64_t order) {
    const Active& active = active_.at(order);
    return active.findings.outcome.full && process.is_in(active.wave.scope);
  });
}

void ActiveWaves::on_arrival(Resident& process, const std::function<const Marks&(Scope)>& had) {
  for (const std::uint64_t order : near(process)) {
    Active& active = active_.at(order);
    const Wave& wave = active.wave;
    if (wave.is<purpose::List>()) {
      sightings_for(active, active.findings.as<ListFindings>()).add(process);
    } else if (process.is_in(wave.scope)) {
      note_standing(active, process);
      const bool permitted = note_member(active, process.takes(wave.sender()));
      if (!permitted || !wave.is<purpose::Signal>()) continue;
      if (Presence* presence = presences_.find(wave.scope);
          presence != nullptr && !owns_job(wave.sender(), *presence))
        presence->marks.add(wave.id);
      PROTOCOL_INVARIANT(
          is_marked(wave),
          "{} has not been marked with an active wave, which its members would get again after a move",
          wave.scope.id.number);
      note_job_killed(wave, *process.presence[Resident::in_job]);
      active.findings.outcome.full |= had(wave.scope).was_refused(wave.id);
      if (had(wave.scope).covers(wave.id, wave.signal()->begun_in)) continue;
      RARE("wave reaches a member on arrival");
      signal(active, process, false);
    }
  }
}

bool ActiveWaves::is_marked(const Wave& wave) const {
  const Presence* presence = presences_.find(wave.scope);
  return presence != nullptr && presence->marks.covers(wave.id);
}

void ActiveWaves::on_zombie(const Resident& parent, const Child& child) {
  for (const std::uint64_t order : index_.near(child.pid, child.pgid, child.sid, parent.pv.job)) {
    Active& active = active_.at(order);
    if (!active.wave.scope.includes(child.pid, child.pgid, child.sid, parent.pv.job)) continue;
    note_member(active, may_signal(active.wave.sender(), parent.user_ids_of(child), child.sid));
    if (active.wave.is<purpose::List>())
      active.findings.as<ListFindings>().rows.push_back(rows_.of(parent, child));
  }
}

void ActiveWaves::on_living_child(const Resident& parent, const Child& child) {
  if (active_.empty()) return;
  for (const std::uint64_t order : index_.near(child.pid, child.pgid, child.sid, parent.pv.job)) {
    Active& active = active_.at(order);
    if (active.wave.is<purpose::List>())
      sightings_for(active, active.findings.as<ListFindings>()).add(parent, child);
  }
}

void ActiveWaves::mark_active(Presence& presence) {
  for (const std::uint64_t order : index_.near(presence.scope)) {
    const Wave& wave = active_.at(order).wave;
    if (wave.scope != presence.scope) continue;
    prefaces_.bear_on(order, presence.job->id);
    if (!wave.is<purpose::Signal>()) continue;
    if (presence.job->uid == root_uid || owns_job(wave.sender(), presence)) presence.marks.add(wave.id);
  }
}

// Whether it may need more of this node than the outcome, which can be left with the tracker. Any other node
// must go: its failure would start a proof of absence again.
bool ActiveWaves::needs(const Active& active, const Presence& idle) {
  const Wave& wave = active.wave;
  if (wave.scope != idle.scope) return false;
  if (wave.is<purpose::List>()) return true;
  if (idle.closing) return false;
  if (is_users(wave)) return Stops::is_awaited(wave.sender().signal) && active.findings.outcome.reached;
  return idle.idle_since >= active.since;
}

void ActiveWaves::on_idle(const Presence& presence, bool& is_needed) const {
  for (const std::uint64_t order : index_.near(presence.scope))
    is_needed |= needs(active_.at(order), presence);
}

void ActiveWaves::on_leaving(const Presence& presence) {
  for (const std::uint64_t order : index_.near(presence.scope)) {
    Active& active = active_.at(order);
    if (active.wave.scope == presence.scope && active.findings.outcome.is_known())
      bequeath_outcome(active, Urgency::lazy);  // It need only come ahead of the claim's release.
  }
}

void ActiveWaves::bequeath_outcome(Active& active, Urgency urgency) {
  active.heir = roster_.incarnation_of(tracker_.tracker_of(active.wave.scope.id.origin()));
  introduce(active.heir.node, active.wave.id);
  post_.send(active.heir, KeepOutcome{active.wave.id, active.findings.outcome}, urgency, Bearing::none());
}

Findings ActiveWaves::findings(RequestId id, Part rows) {
  Active* active = find(id);
  if (active == nullptr) return {retired(id).value_or(WaveOutcome{})};
  Findings& found = active->findings;
  if (active->wave.is<purpose::Join>()) return {found.outcome, findings_for_joiner(*active)};
  if (!active->wave.is<purpose::List>() || rows == Part::rest) return found;
  if (rows == Part::none) return {found.outcome};
  if (!active->first_rows) active->first_rows = std::exchange(found.as<ListFindings>(), {});
  Findings given{found.outcome, *active->first_rows};
  if (rows == Part::both) given.merge(Findings(found));
  return given;
}

void ActiveWaves::add_findings(RequestId id, Findings&& found_elsewhere) {
  if (Active* active = find(id)) active->findings.merge(std::move(found_elsewhere));
}

JoinFindings ActiveWaves::findings_for_joiner(const Active& active) const {
  const Presence* group = presences_.find(active.wave.scope);
  if (group == nullptr) return {};
  const bool held = group->references != 0 || group->idle_since >= active.since;
  if (!active.findings.outcome.reached) return {.held = held};
  return {group->session, group->marks, held};
}

void ActiveWaves::subscribe(RequestId id, NodeId node) {
  Active* active = find(id);
  if (active != nullptr && node != roster_.here()) active->subscribers.push_back(node);
}

void ActiveWaves::retire(RequestId id, WaveOutcome outcome, NodeId teller) {
  // The mark below will stand for the caller's earlier waves too, so none of them may stay active.
  for (;;) {
    const auto earliest = order_of_.lower_bound({id.caller, 0});
    if (earliest == order_of_.end() || earliest->first >= id) break;
    retire(earliest->first, {.reached = true});
  }
  std::uint8_t lifetime = Marks::lifetime;
  std::optional<Wave> wave;
  if (const auto order = order_of_.find(id); order != order_of_.end()) {
    const Active& active = active_.at(order->second);
    wave = active.wave;
    if (!active.wave.is<purpose::Signal>()) lifetime = 2;  // A late copy would only look.
    if (outcome.reached || !outcome.denied) note_over(active.wave);
    for (const NodeId node : active.subscribers) {
      if (node != teller) tell_retired(node, id, outcome);
    }
    forget(id);
  }
  INVARIANT(order_of_.lower_bound({id.caller, 0}) == order_of_.upper_bound(id),
            "a wave of caller {} stays active behind the mark of a later one", id.caller);
  Retired& mark = retired_[id.caller];
  if (mark.sequence < id.sequence) mark = {id.sequence, outcome, lifetime, std::move(mark.charge)};
  if (wave) charge_for(*wave);
  age_marks_later();
}

void ActiveWaves::note_over(const Wave& wave) {
  if (!wave.is<purpose::Signal>() || wave.scope.id.birth == never_born) return;
  signallers_[{wave.scope.id.number, wave.id.caller}] = {
      Marks::lifetime, Charge(users_.of(wave.sender().uid).past_waves, bytes_per_past_wave)};
  age_marks_later();
}

void ActiveWaves::charge_for(const Wave& wave) {
  const auto mark = retired_.find(wave.id.caller);
  if (is_users(wave) && mark != retired_.end() && !mark->second.charge.has_account())
    mark->second.charge = Charge(users_.of(wave.sender().uid).past_waves, bytes_per_past_wave);
}

bool ActiveWaves::is_burden(const Wave& wave) const {
  return is_users(wave) && users_.has_many_past_waves(wave.sender().uid);
}

void ActiveWaves::slow_down(Uid user) { users_.of(user).waves_are_slowed_until = timers_.now() + slow_spell; }

void ActiveWaves::tell_retired(NodeId node, RequestId id, WaveOutcome outcome) {
  post_.send(node, Retire{id, outcome}, Urgency::lazy, Bearing::none());
}

std::optional<WaveOutcome> ActiveWaves::retired(RequestId id) const {
  const auto mark = retired_.find(id.caller);
  if (mark == retired_.end() || mark->second.sequence < id.sequence) return std::nullopt;
  return mark->second.sequence == id.sequence ? mark->second.outcome : WaveOutcome{.reached = true};
}

bool ActiveWaves::is_hanging_up(Pgid group) const {
  return std::ranges::any_of(index_.near(Scope::of(group)), [&](std::uint64_t order) {
    const Wave& wave = active_.at(order).wave;
    return wave.is_hang_up() && wave.scope == Scope::of(group);
  });
}

bool ActiveWaves::is_sigkill(RequestId wave, Scope scope) const {
  return std::ranges::any_of(index_.near(scope), [&](std::uint64_t order) {
    const Wave& known = active_.at(order).wave;
    return known.id == wave && known.sender().signal == SIGKILL;
  });
}

Marks ActiveWaves::retired_signals(std::uint32_t number) const {
  Marks marks;
  for (auto at = signallers_.lower_bound({number, 0}); at != signallers_.end(); ++at) {
    const auto [target, caller] = at->first;
    if (target != number) break;
    marks.add({caller, retired_.at(caller).sequence});
  }
  return marks;
}

void ActiveWaves::forget(RequestId id) {
  const auto active = active_.find(order_of_.extract(id).mapped());
  const Wave& wave = active->second.wave;
  index_.remove(wave, active->first);
  prefaces_.remove(active->first);
  active_.erase(active);
  if (active_.empty()) post_.set_preface(nullptr);
}

// The tellers make a tree, whose root is seeing the wave through. So a death concerns only the nodes that
// heard of the wave from the dead one. They turn to its sender, or if that is dead too, to its tracker.
void ActiveWaves::find_new_teller(Active& active) {
  const Wave& wave = active.wave;
  const bool has_sender = roster_.is_alive(wave.started_on);
  active.teller =
      has_sender ? wave.started_on : roster_.incarnation_of(tracker_.tracker_of(wave.scope.id.origin()));
  introduce(active.teller.node, wave.id);  // A sender that has had no node set has not activated it.
  if (has_sender) return post_.send(active.teller, Subscribe{wave.id}, Urgency::lazy, Bearing::none());
  post_.send(active.teller, AdoptWave{wave.id, active.findings.outcome}, Urgency::prompt, Bearing::none());
}

void ActiveWaves::on_view() {
  std::vector<RequestId> abandoned;
  for (const auto& [order, active] : active_) {
    if (!active.wave.is<purpose::Signal>() && !roster_.is_alive(active.wave.started_on))
      abandoned.push_back(active.wave.id);
  }
  for (const RequestId id : abandoned) forget(id);
  for (auto& [order, active] : active_) {
    if (active.teller != Incarnation{} && !roster_.is_alive(active.teller)) find_new_teller(active);
    if (active.heir != Incarnation{} && active.wave.is<purpose::Signal>() &&
        active.heir != roster_.incarnation_of(tracker_.tracker_of(active.wave.scope.id.origin())))
      bequeath_outcome(active, Urgency::prompt);
  }
}

void ActiveWaves::age_marks() {
  std::size_t left = active_.size();
  absl::erase_if(retired_, [](auto& mark) { return --mark.second.ticks_left == 0; });
  absl::erase_if(signallers_, [this](auto& entry) {
    return --entry.second.ticks_left == 0 || !retired_.contains(entry.first.second);
  });
  for (const auto& [scope, presence] : presences_.all()) {
    presence->marks.age();
    mark_active(*presence);
    left += presence->marks.size();
  }
  for (Resident* process : residents_.in_order()) {
    if (!process->extras) continue;
    process->extras->marks.age();
    left += process->extras->marks.size();
  }
  if (left + retired_.size() != 0) age_marks_later();
}

}  // namespace vproc

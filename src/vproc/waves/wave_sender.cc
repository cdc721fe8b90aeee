#include "vproc/waves/wave_sender.h"

#include <algorithm>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/routing/relays.h"
#include "vproc/signals/stops.h"
#include "vproc/waves/census.h"

namespace vproc {
namespace {

constexpr Duration signal_patience = 120ms;  // With a tracker or a relay, before going round it.
constexpr Duration looking_patience = 1s;
constexpr Duration glance_time = 800ms;
constexpr int most_verdicts = 5;  // That a listing can need while its tracker stays.

Result<> result_of(const WaveOutcome& outcome) {
  if (outcome.full) return fail(Error::queue_full);
  if (outcome.reached) return {};
  return fail(outcome.denied ? Error::not_permitted : Error::no_such_process);
}

// Whether the wave has met what it was looking for. A listing never has: it wants every member.
bool has_proof(const Wave& wave, Findings& findings) {
  if (wave.is<purpose::SeekAnchor>()) return findings.as<AnchorFindings>().anchored;
  return !wave.is<purpose::List>() && findings.outcome.is_known();
}

// Whether it must not miss a lost process that a subreaper is about to get. An adoption may be waiting for
// any of the other kinds of wave. A listing of a whole job or more waits at each node.
bool awaits_adoptions(const Wave& wave) {
  if (wave.scope.kind == Scope::Kind::job || wave.scope.kind == Scope::Kind::cluster) return false;
  return wave.is<purpose::List>() || wave.is<purpose::Probe>() || wave.is<purpose::Join>() ||
         (wave.is<purpose::Signal>() && !wave.is_hang_up());
}

}  // namespace

struct WaveSender::AskNodes {
  static constexpr std::string_view name = "AskNodeSet";
  Key key;
  std::uint64_t question;
  Wave wave;
  Stage stage;
  ViewNumber view, last_loss;
};
struct WaveSender::Nodes {
  static constexpr std::string_view name = "NodeSet";
  Key key;
  std::uint64_t question;
  Pid id;
  Tenure tenure;
  std::vector<NodeId> nodes;
  ViewNumber haunted_in = 0;
  WaveOutcome outcome;  // So far, as the tracker knows it.
  Marks over;           // For a joiner: a group that has been empty has no member to remember its signals.
};

void WaveSender::Sending::add(Findings&& found) {
  if (auto* const listed = std::get_if<ListFindings>(&found.details); listed != nullptr && tally)
    tally->add(std::exchange(*listed, {}));
  findings.merge(std::move(found));
}

WaveSender::WaveSender(const Roster& roster, Timers& timers, Post& post, const Barrier& barrier,
                       Tracker& tracker, const Presences& presences, ActiveWaves& active_waves,
                       WaveTree& wave_tree, Listings& listings)
    : roster_(roster),
      timers_(timers),
      post_(post),
      barrier_(barrier),
      tracker_(tracker),
      presences_(presences),
      active_waves_(active_waves),
      wave_tree_(wave_tree),
      listings_(listings) {
  post.on<AskNodes>([this](Incarnation from, const AskNodes& question) { consider(from, question); });
  post.on<AdoptWave>([this](Incarnation from, const AdoptWave& request) { adopt(from.node, request); });
  post.on<Nodes>([this](Incarnation, const Nodes& answer) { on(answer); });
}

// Bit 62 sets these apart from a process's, which is its PID, and a client's, which has the top bit.
bool WaveSender::has_only_listings() const {
  return std::ranges::all_of(sendings_, [](const std::pair<const Key, Sending>& entry) {
    return entry.second.wave.is<purpose::List>();
  });
}

RequestId WaveSender::fresh_id() {
  const auto [node, since] = roster_.self();
  constexpr int view_bits = 30 - node_bits;
  const std::uint64_t prefix =
      1U << 30 | std::uint32_t{number_of(node)} << view_bits | since % (1U << view_bits);
  return {prefix << 32 | (++last_number_ & 0xffffffff), 1};
}

// Every node that a wave meets keeps a mark for its caller, for minutes. Waves that only look come without
// limit, so each follows on from one that is over, and shares its mark.
RequestId WaveSender::id_for_looking() {
  if (over_.empty()) return fresh_id();
  const RequestId last = over_.back();
  over_.pop_back();
  return {last.caller, last.sequence + 1};
}

void WaveSender::signal(RequestId id, const Kill& request, std::function<void(std::size_t)> measured,
                        std::function<void(Result<>)> done) {
  Wave wave{id, request.target, purpose::Probe{request.info}};
  if (request.info.signal != 0) {
    INVARIANT(!request.target.id.is_bare(), "a signal is sent to whoever has number {}",
              request.target.id.number);
    if (const auto outcome = active_waves_.retired(id)) {
      RARE("repeated wave is answered from memory");
      return done(result_of(*outcome));
    }
    wave.purpose = purpose::Signal{request.info, request.interrupt, request.begun_in, /*is_hang_up=*/false,
                                   request.senders_job};
  }
  const Key key =
      start(wave, [done = std::move(done)](Sending& sending) { done(result_of(sending.findings.outcome)); });
  sendings_.at(key).measured = std::move(measured);
}

void WaveSender::probe_group(Pgid group, std::function<void(Pgid, bool, const JoinFindings&)> done) {
  start({{}, Scope::of(group), purpose::Join{}}, [this, done = std::move(done)](Sending& sending) {
    auto& findings = sending.findings.as<JoinFindings>();
    const bool has_members = sending.findings.outcome.reached;
    // We ignore a wave that we know to be over, so the tracker cannot have told us of it as an active one.
    findings.marks.merge(active_waves_.retired_signals(sending.wave.scope.id.number));
    if (!has_members) findings.marks.found_in(sending.tenure.value_or(Tenure{}).second);
    done(group_led_by(sending.wave.scope.id), has_members, findings);
  });
}

void WaveSender::seek_anchor(Pgid group, std::function<void(const AnchorFindings&)> done) {
  start({{}, Scope::of(group), purpose::SeekAnchor{}},
        [done = std::move(done)](Sending& sending) { done(sending.findings.as<AnchorFindings>()); });
}

void WaveSender::hang_up(Pgid group, std::function<void()> done) {
  start({fresh_id(), Scope::of(group), purpose::Signal{.info = {SIGHUP}, .is_hang_up = true}},
        [done = std::move(done)](Sending&) { done(); });
}

// At the tracker: finishes a signal whose sender has died.
void WaveSender::adopt(NodeId asker, const AdoptWave& request) {
  if (const auto outcome = active_waves_.retired(request.id))
    return active_waves_.tell_retired(asker, request.id, *outcome);
  const Wave* const known = active_waves_.active_wave(request.id);  // It has come just ahead of this.
  if (known == nullptr || !known->is<purpose::Signal>()) return;
  const Wave wave = *known;
  active_waves_.add_findings(wave.id, {request.outcome});
  active_waves_.subscribe(wave.id, asker);
  if (std::ranges::any_of(sendings_, [&](const auto& sending) { return sending.second.wave.id == wave.id; }))
    return;
  RARE("tracker adopts a wave");
  start(wave, [](Sending&) {});
}

std::function<void()> WaveSender::list(Scope scope, purpose::List manner, Duration patience, bool partial,
                                       std::function<void(Result<Listing>)> done) {
  const Key key = start({{}, scope, manner}, [this, partial, done = std::move(done)](Sending& sending) {
    const auto ordered = [partial, done, gaps = sending.gaps](std::vector<ProcessRow> rows) {
      if (!gaps.empty() && !partial) return done(fail(Error::unavailable));
      done(Listing{std::move(rows), gaps});
    };
    listings_.put_in_order(sending.tally, std::move(sending.conclusion), ordered);
  });
  Sending& sending = sendings_.at(key);
  sending.loss_at_deadline = roster_.last_loss();
  const auto overdue = [this, key, &sending, partial, patience] {
    // Load alone must not fail it, nor silent nodes that are getting their verdicts.
    const bool is_advancing =
        std::exchange(sending.loss_at_deadline, roster_.last_loss()) != roster_.last_loss();
    const bool is_only_slow = roster_.suspects().none() && !post_.is_obstructed();
    if (!partial && (is_only_slow || (is_advancing && ++sending.extensions <= most_verdicts)))
      return sending.deadline->set(patience);
    give_up_listing(key, sending, partial);
  };
  sending.deadline = std::make_unique<Timer>(timers_, overdue);
  sending.deadline->set(patience);
  return [this, key] {
    if (const auto same = sendings_.find(key); same != sendings_.end())
      give_up_listing(key, same->second, false);
  };
}

void WaveSender::give_up_listing(Key key, Sending& sending, bool partial) {
  const bool glanced = !sending.gaps.empty();
  if (const NodeSet silent = wave_tree_.unanswered(sending.pass); silent.any())
    sending.gaps = nodes_in(silent);
  if (sending.gaps.empty()) sending.gaps = barrier_.awaited();
  if (sending.gaps.empty()) sending.gaps = {tracker_.tracker_of(sending.wave.scope.id.origin())};
  if (partial && !glanced) return glance(key, sending);
  finish(key);
}

WaveSender::Key WaveSender::start(const Wave& wave, std::function<void(Sending&)> done) {
  const Key key = ++last_number_;
  Sending& sending =
      sendings_.try_emplace(key, timers_, [this, key] { flood(key, sendings_.at(key)); }).first->second;
  sending.wave = wave;
  sending.wave.started_on = roster_.self();
  auto* const signal = std::get_if<purpose::Signal>(&sending.wave.purpose);
  if (signal != nullptr && signal->begun_in == 0) signal->begun_in = roster_.view().number;
  sending.done = std::move(done);
  if (const Presence* known = presences_.find_populated(wave.scope)) sending.wave.scope = known->scope;
  restart(key, sending);
  return key;
}

void WaveSender::restart(Key key, Sending& sending) {
  if (!sending.wave.is<purpose::Signal>()) {
    sending.wave.id = id_for_looking();
    sending.findings = {};
    if (sending.wave.is<purpose::List>()) sending.tally = std::make_shared<RowTally>();
    sending.targets.reset();
  }
  sending.tenure.reset();
  sending.begun_in = roster_.view().number;
  sending.last_loss = 0;
  sending.flushed_again = false;
  ask_nodes(key, sending, sending.wave.is<purpose::List>() ? Stage::flush : Stage::deliver);
  if (!sending.wave.is<purpose::Signal>() || sending.flood != 0) return;
  const bool hopeless = roster_.is_suspect(tracker_.tracker_of(sending.wave.scope.id.origin()));
  sending.slow.set(hopeless ? 0ms : signal_patience);
}

void WaveSender::ask_nodes(Key key, Sending& sending, Stage stage) {
  const Scope scope = sending.wave.scope;
  const NodeId tracker =
      scope.kind == Scope::Kind::cluster ? roster_.here() : tracker_.tracker_of(scope.id.origin());
  sending.stage = stage;
  sending.trackers.set(number_of(tracker));
  sending.question = ++last_number_;
  active_waves_.introduce(tracker, sending.wave.id);
  const Bearing cause = sending.wave.cause();
  post_.send(tracker,
             AskNodes{key, sending.question, sending.wave, stage, roster_.view().number, sending.last_loss},
             Urgency::prompt, cause == Bearing::none() ? Bearing::of_sender() : cause);
}

void WaveSender::consider(Incarnation from, const AskNodes& question) {
  const Wave& wave = question.wave;
  if (wave.scope.kind == Scope::Kind::cluster) return on(from, question);
  const Claim claim{wave.scope.id, role_of(wave.scope.kind)};
  const bool may_prove_absence = question.stage == Stage::flush && !wave.is<purpose::List>();
  const ViewNumber up_to = may_prove_absence ? question.view : question.last_loss;
  tracker_.when_mustered(question.view, claim, up_to, [this, from, question, claim] {
    const auto answer = [this, from, question] { on(from, question); };
    const bool may_miss_the_lost = question.stage == Stage::flush ||
                                   (question.stage == Stage::collect && question.last_loss != 0) ||
                                   !tracker_.resolve(claim.id, claim.role);
    if (may_miss_the_lost && awaits_adoptions(question.wave))
      return tracker_.when_adopted(question.view, claim.id, answer);
    answer();
  });
}

void WaveSender::on(Incarnation from, const AskNodes& question) {
  Wave wave = question.wave;
  Nodes answer{question.key, question.question, wave.scope.id};
  if (wave.scope.kind != Scope::Kind::cluster)
    answer.tenure = {roster_.here(), tracker_.tracked_since(wave.scope.id.origin())};
  if (wave.scope.kind == Scope::Kind::cluster) {
    answer.nodes = nodes_in(roster_.up());
  } else if (active_waves_.retired(wave.id)) {
    RARE("tracker turns away a wave that is over");  // Another attempt at the call has had its answer.
    active_waves_.note_over(wave);
  } else if (const auto id = tracker_.resolve(wave.scope.id, role_of(wave.scope.kind))) {
    answer.id = wave.scope.id = *id;
    answer.haunted_in = tracker_.haunted_in({*id, role_of(wave.scope.kind)});
    answer.nodes = tracker_.holders(*id, role_of(wave.scope.kind));
    active_waves_.activate(wave, from);
  } else if (wave.is<purpose::Signal>()) {
    // The target has no members. The wave is retired at once, so that whoever founds the group next hears
    // that it is over.
    active_waves_.retire(wave.id, active_waves_.findings(wave.id).outcome);
    active_waves_.note_over(wave);
    active_waves_.charge_for(wave);
  }
  answer.outcome = active_waves_.findings(wave.id).outcome;
  answer.outcome.burdens = active_waves_.is_burden(wave);
  if (wave.is<purpose::Join>()) answer.over = active_waves_.retired_signals(wave.scope.id.number);
  active_waves_.introduce(from.node, wave.id);
  post_.send(from, answer, Urgency::prompt, active_waves_.bearing_of(wave.id));
}

void WaveSender::on(const Nodes& answer) {
  const auto found = sendings_.find(answer.key);
  if (found == sendings_.end() || found->second.question != answer.question) return;
  Sending& sending = found->second;
  sending.question = 0;
  sending.slow.cancel();
  if (std::exchange(sending.tenure, answer.tenure).value_or(answer.tenure) != answer.tenure) {
    RARE("wave restarts under a new tracker");
    if (!sending.wave.is<purpose::Signal>()) retire(sending);
    return restart(answer.key, sending);
  }
  sending.set_taken_in = roster_.view().number;
  if (sending.stage == Stage::deliver || sending.stage == Stage::flush) sending.last_loss = answer.haunted_in;
  sending.wave.scope.id = answer.id;
  if (sending.wave.is<purpose::Join>()) {
    sending.findings.as<JoinFindings>().marks.merge(answer.over);
  } else {
    sending.findings.outcome.merge(answer.outcome);
  }
  const NodeSet newcomers = set_of(answer.nodes) & roster_.up() & ~sending.targets;
  // Nodes that have left the set under an earlier tracker may hold the only proof that anyone was reached.
  sending.targets |= newcomers;
  if (sending.targets.none() && answer.haunted_in == 0) return conclude(answer.key, sending);

  // A member may have gone to a node that the flush did not visit, and exited before that node heard of us.
  // Later newcomers have heard from the tracker, but the cluster has none.
  if (sending.stage == Stage::collect && newcomers.any() && !sending.flushed_again) {
    RARE("wave flushes nodes that joined meanwhile");
    sending.flushed_again = sending.wave.scope.kind != Scope::Kind::cluster;
    sending.stage = Stage::flush;
    return visit(answer.key, sending, Round::flush, newcomers);
  }
  switch (sending.stage) {
    case Stage::deliver: return visit(answer.key, sending, Round::deliver, sending.targets);
    case Stage::catch_up: return visit(answer.key, sending, Round::deliver, newcomers);
    case Stage::flush: return visit(answer.key, sending, Round::flush, sending.targets);
    case Stage::collect: return visit(answer.key, sending, Round::collect, sending.targets);
    case Stage::linger:
      return visit(answer.key, sending,
                   sending.wave.sender().signal == SIGCONT ? Round::resume : Round::linger, sending.targets);
    case Stage::check: return conclude(answer.key, sending);
  }
}

void WaveSender::visit(Key key, Sending& sending, Round round, const NodeSet& nodes) {
  if (nodes.none()) return end_stage(key, sending);
  active_waves_.activate(sending.wave);
  const Duration patience = sending.wave.is<purpose::Signal>() ? signal_patience : looking_patience;
  sending.pass = wave_tree_.start(sending.wave, round, nodes, patience,
                                  gather(key, [this, key](Sending& ended) { end_stage(key, ended); }));
}

WaveTree::Progress WaveSender::gather(Key key, std::function<void(Sending&)> on_complete) {
  return [this, key, on_complete = std::move(on_complete)](Findings&& findings, bool complete) {
    Sending& sending = sendings_.at(key);
    sending.add(std::move(findings));
    if (sending.measured && sending.findings.most_members != 0)
      sending.measured(sending.findings.most_members);
    if (complete) on_complete(sending);
  };
}

// A delivery proves that every member was reached, but not that there were none: a member can slip from a
// node that has yet to answer to one that has. Absence, and a full list, take a flush and then a collection.
std::optional<WaveSender::Stage> WaveSender::next_stage(Sending& sending) const {
  const Wave& wave = sending.wave;
  const Stage stage = sending.stage;
  const bool has_reached = sending.findings.outcome.reached;
  const bool is_view_new = sending.set_taken_in != roster_.view().number;
  if (stage == Stage::linger || (wave.is<purpose::Probe>() && has_reached)) return std::nullopt;
  if (stage == Stage::deliver && (is_view_new || sending.last_loss != 0)) return Stage::catch_up;
  if (!has_proof(wave, sending.findings) && stage != Stage::collect)
    return stage == Stage::flush ? Stage::collect : Stage::flush;
  if (Stops::is_awaited(wave.sender().signal) && has_reached) return Stage::linger;
  if (is_view_new) return Stage::check;
  return std::nullopt;
}

void WaveSender::end_stage(Key key, Sending& sending) {
  if (const std::optional<Stage> next = next_stage(sending)) return ask_nodes(key, sending, *next);
  conclude(key, sending);
}

void WaveSender::conclude(Key key, Sending& sending) {
  if (!sending.wave.is<purpose::List>()) return finish(key);
  sending.add(active_waves_.findings(sending.wave.id, ActiveWaves::Part::rest));  // See RowGate.
  const bool has_seen_loss = sending.last_loss != 0 || roster_.last_loss() > sending.begun_in;
  if (sending.wave.is_census()) {
    sending.conclusion = conclusion_of_census(*sending.tally, has_seen_loss);
    return finish(key);
  }
  const auto if_still_wanted = [this, key]() -> RowTally* {
    const auto same = sendings_.find(key);
    const bool is_wanted = same != sendings_.end() && same->second.gaps.empty();
    return is_wanted ? same->second.tally.get() : nullptr;
  };
  listings_.clear_doubts(sending.wave.scope, has_seen_loss, if_still_wanted, [this, key] { finish(key); });
}

// The tracker is silent or recovering. The call must wait for it, but reachable members need not.
void WaveSender::flood(Key key, Sending& sending) {
  const bool is_ctrl_c = sending.wave.signal()->interrupt;
  const NodeId tracker = tracker_.tracker_of(sending.wave.scope.id.origin());
  if (!(is_ctrl_c ? wave_tree_.may_flood_for_ctrl_c(tracker) : wave_tree_.may_flood(tracker)))
    return sending.slow.set(signal_patience);
  RARE("wave floods the cluster");
  active_waves_.activate(sending.wave);
  sending.flood = wave_tree_.start(sending.wave, Round::flood, roster_.up(), signal_patience,
                                   gather(key, [](Sending&) {}));
}

// A partial listing: whatever the nodes that answer have now.
void WaveSender::glance(Key key, Sending& sending) {
  RARE("listing settles for gaps");
  wave_tree_.cancel(sending.pass);
  sending.question = 0;
  active_waves_.activate(sending.wave);
  sending.pass = wave_tree_.start(sending.wave, Round::glance, roster_.up(), glance_time / 3,
                                  gather(key, [this, key](Sending&) { finish(key); }));
  sending.deadline->set(glance_time);
}

void WaveSender::finish(Key key) {
  const auto node = sendings_.extract(key);
  Sending& sending = node.mapped();
  wave_tree_.cancel(sending.pass);
  wave_tree_.cancel(sending.flood);
  retire(sending);
  sending.done(sending);
}

void WaveSender::retire(Sending& sending) {
  WaveOutcome& outcome = sending.findings.outcome;
  if (const auto earlier = active_waves_.retired(sending.wave.id)) outcome.merge(*earlier);
  active_waves_.retire(sending.wave.id, outcome);
  if (!sending.wave.is<purpose::Signal>()) over_.push_back(sending.wave.id);
  active_waves_.charge_for(sending.wave);
  if (outcome.burdens || active_waves_.is_burden(sending.wave))
    active_waves_.slow_down(sending.wave.sender().uid);
  sending.trackers.reset(number_of(roster_.here()));
  for (const NodeId tracker : nodes_in(sending.trackers))
    active_waves_.tell_retired(tracker, sending.wave.id, outcome);
}

void WaveSender::on_view(const ViewChange& change) {
  for (auto& [key, sending] : sendings_) {
    RARE("wave goes on in a new view");
    sending.targets &= ~change.died;
    if ((wave_tree_.unanswered(sending.pass) & change.died).any()) sending.last_loss = roster_.view().number;
    const bool is_proving_absence = !sending.wave.is<purpose::List>() &&
                                    (sending.stage == Stage::flush || sending.stage == Stage::collect);
    if (is_proving_absence) {
      // The proof of a member may have died with any node. Those that have no members soon leave the set.
      wave_tree_.cancel(sending.pass);
      sending.targets.reset();
      sending.flushed_again = false;
      ask_nodes(key, sending, has_proof(sending.wave, sending.findings) ? Stage::catch_up : Stage::flush);
    } else if (sending.question != 0 && sending.wave.scope.id.is_bare() && !sending.tenure) {
      retire(sending);  // The tracker may have taken it for one who no longer has that number.
      restart(key, sending);
    } else if (sending.question != 0) {
      ask_nodes(key, sending, sending.stage);
    }
  }
}

}  // namespace vproc

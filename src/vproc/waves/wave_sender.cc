#include "vproc/waves/wave_sender.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/routing/relays.h"
#include "vproc/signals/stops.h"

namespace vproc {
namespace {

constexpr Duration signal_patience = 120ms;  // With a tracker or a relay, before going round it.
constexpr Duration looking_patience = 1s;
constexpr Duration glance_time = 800ms;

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

// A process that moved or exited meanwhile was seen more than once.
std::vector<ProcessRow> once_each(std::vector<ProcessRow> rows) {
  std::ranges::stable_sort(rows, {}, [](const ProcessRow& row) { return row.pid.number; });
  const auto repeats = std::ranges::unique(rows, {}, [](const ProcessRow& row) { return row.pid.number; });
  rows.erase(repeats.begin(), repeats.end());
  return rows;
}

// The row of a process that has not ended, among rows that are in order.
ProcessRow* find_living(std::vector<ProcessRow>& rows, Pid pid) {
  const auto row =
      std::ranges::lower_bound(rows, pid.number, {}, [](const ProcessRow& each) { return each.pid.number; });
  return row != rows.end() && row->pid == pid && row->state != RunState::zombie ? &*row : nullptr;
}

void give_to(Pid heir, std::vector<ProcessRow>& rows, const std::vector<Pid>& children) {
  RARE("listing finds that a parent is gone");
  for (const Pid child : children) {
    if (ProcessRow* row = find_living(rows, child)) row->ppid = heir.number;
  }
}

}  // namespace

struct WaveSender::AskNodes {
  static constexpr std::string_view name = "AskNodeSet";
  Key key;
  std::uint64_t question;
  Wave wave;
  Round round;
};
struct WaveSender::Nodes {
  static constexpr std::string_view name = "NodeSet";
  Key key;
  std::uint64_t question;
  Pid id;
  std::vector<NodeId> nodes;
  WaveOutcome outcome;  // So far, as the tracker knows it.
  Marks over;           // For a joiner: a group that has been empty has no member to remember its signals.
};

WaveSender::WaveSender(const Roster& roster, Timers& timers, Post& post, const Barrier& barrier,
                       Tracker& tracker, const Presences& presences, Parents& parents,
                       ActiveWaves& active_waves, WaveTree& wave_tree)
    : roster_(roster),
      timers_(timers),
      post_(post),
      barrier_(barrier),
      tracker_(tracker),
      presences_(presences),
      parents_(parents),
      active_waves_(active_waves),
      wave_tree_(wave_tree) {
  post.on<AskNodes>([this](Incarnation from, const AskNodes& question) { consider(from, question); });
  post.on<AdoptWave>([this](Incarnation from, const AdoptWave& request) { adopt(from.node, request.wave); });
  post.on<Nodes>([this](Incarnation, const Nodes& answer) { on(answer); });
}

// Bit 62 sets these apart from a process's, which is its PID, and a client's, which has the top bit.
RequestId WaveSender::fresh_id() {
  const auto [node, since] = roster_.self();
  const std::uint64_t prefix = 1U << 30 | std::uint32_t{number_of(node)} << 20 | (since & 0xfffff);
  return {prefix << 32 | (++last_number_ & 0xffffffff), 1};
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
    wave.purpose = purpose::Signal{request.info, request.interrupt, request.begun_in};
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
    if (!has_members) findings.marks.found_in(sending.wave.view);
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

// At the tracker: finishes a signal whose sender may have died.
void WaveSender::adopt(NodeId asker, const Wave& wave) {
  if (const auto outcome = active_waves_.retired(wave.id))
    return active_waves_.tell_retired(asker, wave.id, *outcome);
  active_waves_.activate(wave);
  active_waves_.subscribe(wave.id, asker);
  if (!wave.is<purpose::Signal>()) return;
  if (std::ranges::any_of(sendings_, [&](const auto& sending) { return sending.second.wave.id == wave.id; }))
    return;
  RARE("tracker adopts a wave");
  start(wave, [](Sending&) {});
}

void WaveSender::list(Scope scope, Duration patience, bool partial,
                      std::function<void(Result<Listing>)> done) {
  const Key key = start({{}, scope, purpose::List{}}, [partial, done = std::move(done)](Sending& sending) {
    if (!sending.gaps.empty() && !partial) return done(fail(Error::unavailable));
    std::vector<ProcessRow>& rows = sending.findings.as<ListFindings>().rows;
    done(Listing{sending.gaps.empty() ? std::move(rows) : once_each(std::move(rows)),
                 std::move(sending.gaps)});
  });
  Sending& sending = sendings_.at(key);
  sending.deadline = std::make_unique<Timer>(timers_, [this, key, &sending, partial, patience] {
    // Load alone must not fail it.
    if (!partial && roster_.suspects().none()) return sending.deadline->set(patience);
    const bool glanced = !sending.gaps.empty();
    if (const NodeSet silent = wave_tree_.unanswered(sending.pass); silent.any())
      sending.gaps = nodes_in(silent);
    if (sending.gaps.empty()) sending.gaps = barrier_.awaited();
    if (sending.gaps.empty()) sending.gaps = {tracker_.tracker_of(sending.wave.scope.id.origin())};
    if (partial && !glanced) {
      glance(key, sending);
    } else {
      finish(key);
    }
  });
  sending.deadline->set(patience);
}

WaveSender::Key WaveSender::start(const Wave& wave, std::function<void(Sending&)> done) {
  const Key key = ++last_number_;
  Sending& sending =
      sendings_.try_emplace(key, timers_, [this, key] { flood(key, sendings_.at(key)); }).first->second;
  sending.wave = wave;
  auto* const signal = std::get_if<purpose::Signal>(&sending.wave.purpose);
  if (signal != nullptr && signal->begun_in == 0) signal->begun_in = roster_.view().number;
  sending.done = std::move(done);
  if (const Presence* known = presences_.find_populated(wave.scope)) sending.wave.scope = known->scope;
  restart(key, sending);
  return key;
}

void WaveSender::restart(Key key, Sending& sending) {
  if (!sending.wave.is<purpose::Signal>()) {
    sending.wave.id = fresh_id();
    sending.findings = {};
    sending.targets.reset();
  }
  sending.wave.view = roster_.view().number;
  sending.round = sending.wave.is<purpose::List>() ? Round::flush : Round::deliver;
  sending.flushed_again = false;
  sending.flood = 0;
  ask_nodes(key, sending);
  if (!sending.wave.is<purpose::Signal>()) return;
  const bool hopeless = roster_.is_suspect(tracker_.tracker_of(sending.wave.scope.id.origin()));
  sending.slow.set(hopeless ? 0ms : signal_patience);
}

void WaveSender::ask_nodes(Key key, Sending& sending) {
  const Scope scope = sending.wave.scope;
  const NodeId tracker =
      scope.kind == Scope::Kind::cluster ? roster_.here() : tracker_.tracker_of(scope.id.origin());
  sending.trackers.set(number_of(tracker));
  sending.question = ++last_number_;
  post_.send(tracker, AskNodes{key, sending.question, sending.wave, sending.round});
}

// A signal waits only for the nodes of its target. That it reached nobody takes a settled view, since the
// proof of an earlier attempt may be anywhere.
void WaveSender::consider(Incarnation from, const AskNodes& question) {
  const Wave& wave = question.wave;
  const auto answer = [this, from, question] { on(from, question); };
  const auto once_settled = [this, answer, wave, round = question.round] {
    const bool may_find_nobody =
        round == Round::flush || !tracker_.resolve(wave.scope.id, role_of(wave.scope.kind));
    if (may_find_nobody && awaits_adoptions(wave))
      return tracker_.when_adopted(wave.view, wave.scope.id, answer);
    answer();
  };
  const bool delivers = question.round == Round::deliver || question.round == Round::linger;
  if (wave.scope.kind == Scope::Kind::cluster || !wave.is<purpose::Signal>() || !delivers)
    return tracker_.when_settled(wave.view, once_settled);
  tracker_.when_whole(wave.view, wave.scope, [this, answer, once_settled, wave] {
    const bool has_members = tracker_.resolve(wave.scope.id, role_of(wave.scope.kind)).has_value();
    if (has_members && !active_waves_.retired(wave.id)) return answer();
    tracker_.when_settled(wave.view, once_settled);
  });
}

void WaveSender::on(Incarnation from, const AskNodes& question) {
  Wave wave = question.wave;
  Nodes answer{question.key, question.question, wave.scope.id};
  if (wave.scope.kind == Scope::Kind::cluster) {
    answer.nodes = nodes_in(all_members(roster_));
  } else if (active_waves_.retired(wave.id)) {
    RARE("tracker turns away a wave that is over");  // Another attempt at the call has had its answer.
    active_waves_.note_over(wave);
  } else if (const auto id = tracker_.resolve(wave.scope.id, role_of(wave.scope.kind))) {
    answer.id = wave.scope.id = *id;
    answer.nodes = tracker_.holders(*id, role_of(wave.scope.kind));
    active_waves_.activate(wave);
  } else if (wave.is<purpose::Signal>()) {
    // The target has no members. The wave is retired at once, so that whoever founds the group next hears
    // that it is over.
    active_waves_.retire(wave.id, active_waves_.findings(wave.id, false).outcome);
    active_waves_.note_over(wave);
    active_waves_.charge_for(wave);
  }
  answer.outcome = active_waves_.findings(wave.id, false).outcome;
  answer.outcome.burdens = active_waves_.is_burden(wave);
  if (wave.is<purpose::Join>()) answer.over = active_waves_.retired_signals(wave.scope.id.number);
  post_.send(from, answer);
}

void WaveSender::on(const Nodes& answer) {
  const auto found = sendings_.find(answer.key);
  if (found == sendings_.end() || found->second.question != answer.question) return;
  Sending& sending = found->second;
  sending.question = 0;
  sending.slow.cancel();
  sending.wave.scope.id = answer.id;
  if (sending.wave.is<purpose::Join>()) {
    sending.findings.as<JoinFindings>().marks.merge(answer.over);
  } else {
    sending.findings.outcome.merge(answer.outcome);
  }
  // A member may have gone to a node that the flush did not visit, and exited before that node heard of us.
  if (sending.round == Round::collect && (set_of(answer.nodes) & ~sending.targets).any() &&
      !sending.flushed_again) {
    sending.flushed_again = true;
    RARE("wave flushes nodes that joined meanwhile");
    sending.round = Round::flush;
  }
  // Nodes that have left the set since an earlier round may hold the only proof that anyone was reached.
  sending.targets = (sending.targets | set_of(answer.nodes)) & all_members(roster_);
  if (sending.targets.none()) return finish(answer.key);

  active_waves_.activate(sending.wave);
  const Duration patience = sending.wave.is<purpose::Signal>() ? signal_patience : looking_patience;
  sending.pass = wave_tree_.start(
      sending.wave, sending.round, sending.targets, patience,
      gather(answer.key, [this, key = answer.key](Sending& ended) { end_round(key, ended); }));
}

WaveTree::Progress WaveSender::gather(Key key, std::function<void(Sending&)> on_complete) {
  return [this, key, on_complete = std::move(on_complete)](Findings&& findings, bool complete) {
    Sending& sending = sendings_.at(key);
    sending.findings.merge(std::move(findings));
    if (sending.measured && sending.findings.most_members != 0)
      sending.measured(sending.findings.most_members);
    if (complete) on_complete(sending);
  };
}

// One round proves that every member was reached, but not that there were none: a member can slip from a
// node that has yet to answer to one that has. Absence, and a full list, take a flush and then a collection.
void WaveSender::end_round(Key key, Sending& sending) {
  INVARIANT(sending.wave.view == roster_.view().number, "a round of view {} is counted in view {}",
            sending.wave.view, roster_.view().number);
  const bool known = has_proof(sending.wave, sending.findings);
  if (!known && sending.round != Round::collect) {
    sending.round = sending.round == Round::deliver ? Round::flush : Round::collect;
  } else if (Stops::is_awaited(sending.wave.sender().signal) && sending.findings.outcome.reached &&
             sending.round != Round::linger) {
    sending.round = Round::linger;
  } else if (sending.wave.is<purpose::List>()) {
    return settle_doubts(key, sending);
  } else {
    return finish(key);
  }
  ask_nodes(key, sending);
}

// A lost process is reported before its children hear of it. So a parent that is in doubt, and is not itself
// listed, is asked after.
void WaveSender::settle_doubts(Key key, Sending& sending) {
  std::vector<ProcessRow>& rows = sending.findings.as<ListFindings>().rows;
  rows = once_each(std::move(rows));
  absl::btree_map<std::vector<Pid>, std::vector<Pid>> families;
  for (const auto& [child, succession] : std::exchange(sending.findings.as<ListFindings>().doubts, {})) {
    if (!succession.empty() && find_living(rows, succession.front()) == nullptr)
      families[succession].push_back(child);
  }
  const auto current = [this, key, question = sending.question = ++last_number_]() -> Sending* {
    const auto found = sendings_.find(key);
    return found != sendings_.end() && found->second.question == question ? &found->second : nullptr;
  };
  const auto one_less = after_all(families.size() + 1, [this, key, current] {
    if (current() != nullptr) finish(key);
  });
  for (const auto& [succession, children] : families) {
    parents_.find_living(succession,
                         [current, one_less, parent = succession.front(), children = children](Pid living) {
                           if (Sending* listing = current(); listing != nullptr && living != parent)
                             give_to(living, listing->findings.as<ListFindings>().rows, children);
                           one_less();
                         });
  }
  one_less();
}

// The tracker is silent or recovering. The call must wait for it, but reachable members need not.
void WaveSender::flood(Key key, Sending& sending) {
  RARE("wave floods the cluster");
  active_waves_.activate(sending.wave);
  sending.targets = all_members(roster_);
  sending.flood = wave_tree_.start(sending.wave, Round::collect, sending.targets, signal_patience,
                                   gather(key, [](Sending&) {}));
}

// A partial listing: whatever the nodes that answer have now.
void WaveSender::glance(Key key, Sending& sending) {
  RARE("listing settles for gaps");
  wave_tree_.cancel(sending.pass);
  sending.question = 0;
  active_waves_.activate(sending.wave);
  sending.pass = wave_tree_.start(sending.wave, Round::glance, all_members(roster_), glance_time / 3,
                                  gather(key, [this, key](Sending&) { finish(key); }));
  sending.deadline->set(glance_time);
}

void WaveSender::finish(Key key) {
  const auto node = sendings_.extract(key);
  Sending& sending = node.mapped();
  wave_tree_.cancel(sending.pass);
  wave_tree_.cancel(sending.flood);
  WaveOutcome& outcome = sending.findings.outcome;
  if (const auto earlier = active_waves_.retired(sending.wave.id)) outcome.merge(*earlier);
  active_waves_.retire(sending.wave.id, outcome);
  active_waves_.charge_for(sending.wave);
  if (outcome.burdens || active_waves_.is_burden(sending.wave))
    active_waves_.slow_down(sending.wave.sender().uid);
  sending.trackers.reset(number_of(roster_.here()));
  for (const NodeId tracker : nodes_in(sending.trackers))
    active_waves_.tell_retired(tracker, sending.wave.id, outcome);
  sending.done(sending);
}

void WaveSender::on_view() {
  for (auto& [key, sending] : sendings_) {
    RARE("wave restarts in a new view");
    if (sending.gaps.empty()) {
      restart(key, sending);
      continue;
    }
    // The new view has ended a glance, and with it the count of the nodes that had not answered.
    sending.wave.id = fresh_id();
    sending.wave.view = roster_.view().number;
    sending.findings = {};
    glance(key, sending);
  }
}

}  // namespace vproc

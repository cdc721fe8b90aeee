#include "vproc/waves/sweeps.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

constexpr Duration signal_patience = 120ms;  // With a tracker or a relay, before going round it.
constexpr Duration looking_patience = 1s;
constexpr Duration glance_time = 800ms;

Result<> result_of(const Outcome& outcome) {
  if (outcome.full) return fail(Error::queue_full);
  if (outcome.reached) return {};
  return fail(outcome.denied ? Error::not_permitted : Error::no_such_process);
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

void give_to_init(std::vector<ProcessRow>& rows, const std::vector<Pid>& children) {
  RARE("listing finds that a parent is gone");
  for (const Pid child : children) {
    if (ProcessRow* row = find_living(rows, child)) row->ppid = init_pid.number;
  }
}

}  // namespace

struct Sweeps::AskNodes {
  static constexpr std::string_view name = "AskNodeSet";
  Key key;
  std::uint64_t question;
  Wave wave;
};
struct Sweeps::Nodes {
  static constexpr std::string_view name = "NodeSet";
  Key key;
  std::uint64_t question;
  Pid id;
  std::vector<NodeId> nodes;
  Outcome outcome;  // So far, as the tracker knows it.
  Marks over;       // For a joiner: a group that has been empty has no member to remember its signals.
};

Sweeps::Sweeps(Core& core) : core_(core) {
  core.post.on<AskNodes>([this](Incarnation from, const AskNodes& question) {
    core_.tracker.when_settled(question.wave.view, [this, from, question] { on(from, question); });
  });
  core.post.on<Nodes>([this](Incarnation, const Nodes& answer) { on(answer); });
  core.roster.on_change([this](const ViewChange&) {
    for (auto& [key, sweep] : sweeps_) {
      RARE("wave restarts in a new view");
      if (sweep.gaps.empty()) restart(key, sweep);
    }
  });
}

// Bit 62 sets these apart from a process's, which is its PID, and a client's, which has the top bit.
RequestId Sweeps::fresh_id() {
  const auto [node, since] = core_.roster.self();
  const std::uint64_t prefix = 1U << 30 | std::uint32_t{number_of(node)} << 20 | (since & 0xfffff);
  return {prefix << 32 | (++last_number_ & 0xffffffff), 1};
}

void Sweeps::signal(RequestId id, const Kill& request, std::function<void(Result<>)> done) {
  const auto purpose = request.info.signal == 0 ? Wave::Purpose::probe : Wave::Purpose::signal;
  if (const auto outcome = core_.waves.retired(id); outcome && purpose == Wave::Purpose::signal) {
    RARE("repeated wave is answered from memory");
    return done(result_of(*outcome));
  }
  start({id, request.target, purpose, request.info, request.interrupt, request.begun_in},
        [done = std::move(done)](Sweep& sweep) { done(result_of(sweep.findings.outcome)); });
}

void Sweeps::probe_group(Pgid group, std::function<void(Pgid, const Findings&)> done) {
  start({{}, Scope::of(group), Wave::Purpose::join}, [this, done = std::move(done)](Sweep& sweep) {
    Findings& findings = sweep.findings;
    // We ignore a wave that we know to be over, so the tracker cannot have told us of it as an active one.
    findings.marks.merge(core_.waves.retired_signals(sweep.wave.scope.id.number));
    if (!findings.outcome.reached) findings.marks.found_in(sweep.wave.view);
    done(group_led_by(sweep.wave.scope.id), findings);
  });
}

void Sweeps::seek_anchor(Pgid group, std::function<void(const Findings&)> done) {
  start({{}, Scope::of(group), Wave::Purpose::anchor},
        [done = std::move(done)](Sweep& sweep) { done(sweep.findings); });
}

void Sweeps::hang_up(Pgid group, std::function<void()> done) {
  start({.id = fresh_id(), .scope = Scope::of(group), .info = {SIGHUP}, .then_continue = true},
        [done = std::move(done)](Sweep&) { done(); });
}

void Sweeps::adopt(const Wave& wave) {
  if (wave.purpose != Wave::Purpose::signal) return;
  if (std::ranges::any_of(sweeps_, [&](const auto& sweep) { return sweep.second.wave.id == wave.id; }))
    return;
  RARE("tracker adopts a wave");
  start(wave, [](Sweep&) {});
}

void Sweeps::list(Scope scope, Duration patience, bool partial, std::function<void(Result<Listing>)> done) {
  const Key key = start({{}, scope, Wave::Purpose::list}, [partial, done = std::move(done)](Sweep& sweep) {
    if (!sweep.gaps.empty() && !partial) return done(fail(Error::unavailable));
    std::vector<ProcessRow>& rows = sweep.findings.rows;
    done(Listing{sweep.gaps.empty() ? std::move(rows) : once_each(std::move(rows)), std::move(sweep.gaps)});
  });
  Sweep& sweep = sweeps_.at(key);
  sweep.deadline = std::make_unique<Timer>(core_.timers, [this, key, &sweep, partial] {
    const bool glanced = !sweep.gaps.empty();
    if (const NodeSet silent = core_.echoes.unanswered(sweep.echo); silent.any())
      sweep.gaps = nodes_in(silent);
    if (sweep.gaps.empty()) sweep.gaps = core_.barrier.awaited();
    if (sweep.gaps.empty()) sweep.gaps = {core_.tracker.tracker_of(sweep.wave.scope.id.origin())};
    partial && !glanced ? glance(key, sweep) : finish(key);
  });
  sweep.deadline->set(patience);
}

Sweeps::Key Sweeps::start(const Wave& wave, std::function<void(Sweep&)> done) {
  const Key key = ++last_number_;
  Sweep& sweep =
      sweeps_.try_emplace(key, core_.timers, [this, key] { flood(key, sweeps_.at(key)); }).first->second;
  sweep.wave = wave;
  if (wave.begun_in == 0) sweep.wave.begun_in = core_.roster.view().number;
  sweep.done = std::move(done);
  if (const Presence* known = core_.presences.find_populated(wave.scope)) sweep.wave.scope = known->scope;
  restart(key, sweep);
  return key;
}

void Sweeps::restart(Key key, Sweep& sweep) {
  const Wave::Purpose purpose = sweep.wave.purpose;
  if (purpose != Wave::Purpose::signal) {
    sweep.wave.id = fresh_id();
    sweep.findings = {};
    sweep.targets.reset();
  }
  sweep.wave.view = core_.roster.view().number;
  sweep.round = purpose == Wave::Purpose::list ? Round::flush : Round::deliver;
  sweep.flushed_again = false;
  sweep.flood = 0;
  ask_nodes(key, sweep);
  if (purpose != Wave::Purpose::signal) return;
  const bool hopeless = core_.roster.is_suspect(core_.tracker.tracker_of(sweep.wave.scope.id.origin()));
  sweep.slow.set(hopeless ? 0ms : signal_patience);
}

void Sweeps::ask_nodes(Key key, Sweep& sweep) {
  const Scope scope = sweep.wave.scope;
  const NodeId tracker =
      scope.kind == Scope::Kind::cluster ? core_.roster.here() : core_.tracker.tracker_of(scope.id.origin());
  sweep.trackers.set(number_of(tracker));
  sweep.question = ++last_number_;
  core_.post.send(tracker, AskNodes{key, sweep.question, sweep.wave});
}

void Sweeps::on(Incarnation from, const AskNodes& question) {
  Wave wave = question.wave;
  Nodes answer{question.key, question.question, wave.scope.id};
  if (wave.scope.kind == Scope::Kind::cluster) {
    answer.nodes = nodes_in(all_members(core_.roster));
  } else if (core_.waves.retired(wave.id)) {
    RARE("tracker turns away a wave that is over");  // Another attempt at the call has had its answer.
  } else if (const auto id = core_.tracker.resolve(wave.scope.id, role_of(wave.scope.kind))) {
    answer.id = wave.scope.id = *id;
    answer.nodes = core_.tracker.holders(*id, role_of(wave.scope.kind));
    core_.waves.activate(wave);
  } else if (wave.purpose == Wave::Purpose::signal) {
    // Now, so that whoever founds the group next hears that this signal is over.
    core_.waves.retire(wave.id, core_.waves.findings(wave.id, false).outcome);
  }
  answer.outcome = core_.waves.findings(wave.id, false).outcome;
  if (wave.purpose == Wave::Purpose::join) answer.over = core_.waves.retired_signals(wave.scope.id.number);
  core_.post.send(from, answer);
}

void Sweeps::on(const Nodes& answer) {
  const auto found = sweeps_.find(answer.key);
  if (found == sweeps_.end() || found->second.question != answer.question) return;
  Sweep& sweep = found->second;
  sweep.question = 0;
  sweep.slow.cancel();
  sweep.wave.scope.id = answer.id;
  sweep.findings.marks.merge(answer.over);
  if (sweep.wave.purpose != Wave::Purpose::join) sweep.findings.outcome.merge(answer.outcome);
  // A member may have gone to a node that the flush did not visit, and exited before that node heard of us.
  if (sweep.round == Round::collect && (set_of(answer.nodes) & ~sweep.targets).any() &&
      !std::exchange(sweep.flushed_again, true)) {
    RARE("wave flushes nodes that joined meanwhile");
    sweep.round = Round::flush;
  }
  // Nodes that have left the set since an earlier round may hold the only proof that anyone was reached.
  sweep.targets = (sweep.targets | set_of(answer.nodes)) & all_members(core_.roster);
  if (sweep.targets.none()) return finish(answer.key);

  core_.waves.activate(sweep.wave);
  const Duration patience = sweep.wave.purpose == Wave::Purpose::signal ? signal_patience : looking_patience;
  sweep.echo = core_.echoes.start(
      sweep.wave, sweep.round, sweep.targets, patience,
      gather(answer.key, [this, key = answer.key](Sweep& ended) { end_round(key, ended); }));
}

Echoes::Progress Sweeps::gather(Key key, std::function<void(Sweep&)> on_complete) {
  return [this, key, on_complete = std::move(on_complete)](Findings&& findings, bool complete) {
    Sweep& sweep = sweeps_.at(key);
    sweep.findings.merge(std::move(findings));
    if (complete) on_complete(sweep);
  };
}

// One round proves that every member was reached, but not that there were none: a member can slip from a
// node that has yet to answer to one that has. Absence, and a full list, take a flush and then a collection.
void Sweeps::end_round(Key key, Sweep& sweep) {
  const Wave::Purpose purpose = sweep.wave.purpose;
  const bool known = purpose == Wave::Purpose::anchor
                         ? sweep.findings.anchored
                         : purpose != Wave::Purpose::list && sweep.findings.outcome.is_known();
  if (!known && sweep.round != Round::collect) {
    sweep.round = sweep.round == Round::deliver ? Round::flush : Round::collect;
  } else if (Stops::is_awaited(sweep.wave.info.signal) && sweep.findings.outcome.reached &&
             sweep.round != Round::linger) {
    sweep.round = Round::linger;
  } else {
    return purpose == Wave::Purpose::list ? settle_doubts(key, sweep) : finish(key);
  }
  ask_nodes(key, sweep);
}

// A lost process is reported before its children hear of it. So a parent that is in doubt, and is not itself
// listed, is asked after.
void Sweeps::settle_doubts(Key key, Sweep& sweep) {
  std::vector<ProcessRow>& rows = sweep.findings.rows = once_each(std::move(sweep.findings.rows));
  absl::btree_map<Pid, std::vector<Pid>> families;
  for (const auto& [child, parent] : std::exchange(sweep.findings.doubts, {})) {
    if (find_living(rows, parent) == nullptr) families[parent].push_back(child);
  }
  const auto current = [this, key, question = sweep.question = ++last_number_]() -> Sweep* {
    const auto found = sweeps_.find(key);
    return found != sweeps_.end() && found->second.question == question ? &found->second : nullptr;
  };
  const auto one_less = after_all(families.size() + 1, [this, key, current] {
    if (current() != nullptr) finish(key);
  });
  for (const auto& [parent, children] : families) {
    core_.parents.check_alive(parent, [current, one_less, children = children](bool alive) {
      if (Sweep* listing = current(); listing != nullptr && !alive)
        give_to_init(listing->findings.rows, children);
      one_less();
    });
  }
  one_less();
}

// The tracker is silent or recovering. The call must wait for it, but reachable members need not.
void Sweeps::flood(Key key, Sweep& sweep) {
  RARE("wave floods the cluster");
  core_.waves.activate(sweep.wave);
  sweep.targets = all_members(core_.roster);
  sweep.flood = core_.echoes.start(sweep.wave, Round::collect, sweep.targets, signal_patience,
                                   gather(key, [](Sweep&) {}));
}

// A partial listing: whatever the nodes that answer have now.
void Sweeps::glance(Key key, Sweep& sweep) {
  RARE("listing settles for gaps");
  core_.echoes.cancel(sweep.echo);
  sweep.question = 0;
  core_.waves.activate(sweep.wave);
  sweep.echo = core_.echoes.start(sweep.wave, Round::collect, all_members(core_.roster), glance_time / 3,
                                  gather(key, [this, key](Sweep&) { finish(key); }));
  sweep.deadline->set(glance_time);
}

void Sweeps::finish(Key key) {
  const auto node = sweeps_.extract(key);
  Sweep& sweep = node.mapped();
  core_.echoes.cancel(sweep.echo);
  core_.echoes.cancel(sweep.flood);
  Outcome& outcome = sweep.findings.outcome;
  if (const auto earlier = core_.waves.retired(sweep.wave.id)) outcome.merge(*earlier);
  core_.waves.retire(sweep.wave.id, outcome);
  sweep.trackers.reset(number_of(core_.roster.here()));
  for (const NodeId tracker : nodes_in(sweep.trackers))
    core_.waves.tell_retired(tracker, sweep.wave.id, outcome);
  sweep.done(sweep);
}

}  // namespace vproc

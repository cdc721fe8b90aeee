#include "vproc/waves/echoes.h"

#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

Bearing bearing_of(Scope scope) {
  return scope.kind == Scope::Kind::job ? Bearing::of(job_led_by(scope.id)) : Bearing{};
}

}  // namespace

struct Echoes::Visited {
  static constexpr std::string_view name = "Visited";
  Token token;
  std::vector<NodeId> nodes;
  Findings findings;
};

Echoes::Echoes(Core& core)
    : core_(core), recheck_(core.timers, [this] {
        std::erase_if(waiting_, [this](const Waiting& waiting) { return try_answer(waiting); });
      }) {
  // The wave itself has come just ahead of this, as the preface.
  core.post.on<Visit>([this](Incarnation from, const Visit& visit) {
    if (visit.view != core_.roster.view().number) return;
    if (!visit.relay_to.empty()) return relay(from, visit);
    const Waiting waiting{from, visit, core_.departures.last_ticket(), core_.exits.last_ticket(),
                          core_.groups.last_ticket()};
    if (try_answer(waiting)) return;
    RARE("wave waits for what is in flight");
    waiting_.push_back(waiting);
  });
  core.post.on<Visited>([this](Incarnation, Visited&& reply) { on(std::move(reply)); });
  core.roster.on_change([this](const ViewChange&) {
    echoes_.clear();
    waiting_.clear();
  });
}

Echoes::Echo& Echoes::open(Visit visit, const NodeSet& targets, Progress progress) {
  visit.token = ++last_token_;
  visit.relay_to.clear();
  return echoes_[last_token_] = {std::move(visit), targets, std::move(progress)};
}

Echoes::Token Echoes::start(const Wave& wave, Round round, const NodeSet& targets, Duration reroute_after,
                            Progress progress) {
  // After Ctrl-C the user is waiting for the exits, which these answers should not hold up.
  const Urgency urgency = wave.interrupt ? Urgency::lazy : Urgency::prompt;
  Echo& echo = open({0, wave.id, wave.scope, round, core_.roster.view().number, urgency}, targets,
                    std::move(progress));
  Visit visit = echo.visit;
  bool relayed = false;
  // A relay could let the search for an anchor overtake what the tracker has told a node before.
  const std::size_t fanout = wave.purpose == Wave::Purpose::anchor ? targets.size() : core_.options.fanout;
  for (Branch& branch : branches_for(core_.roster, targets, fanout, core_.options.most_machines)) {
    if (branch.nodes == std::vector{branch.via}) branch.nodes.clear();
    relayed |= !branch.nodes.empty();
    visit.relay_to = std::move(branch.nodes);
    core_.post.send(branch.via, visit, Urgency::prompt, bearing_of(visit.scope));
  }
  if (relayed) {
    echo.reroute = std::make_unique<Timer>(core_.timers, [this, token = visit.token] {
      RARE("wave goes round a slow relay");
      visit_directly(echoes_.at(token));
    });
    echo.reroute->set(reroute_after);
  }
  return visit.token;
}

void Echoes::visit_directly(const Echo& echo) {
  for (const NodeId node : nodes_in(echo.pending))
    core_.post.send(node, echo.visit, Urgency::prompt, bearing_of(echo.visit.scope));
}

void Echoes::relay(Incarnation asker, const Visit& visit) {
  const auto reply = std::make_shared<Visited>(Visited{visit.token, visit.relay_to});
  visit_directly(
      open(visit, set_of(visit.relay_to),
           [this, asker, reply, bearing = bearing_of(visit.scope)](Findings&& findings, bool complete) {
             reply->findings.merge(std::move(findings));
             if (complete) core_.post.send(asker, *reply, Urgency::prompt, bearing);
           }));
}

bool Echoes::try_answer(const Waiting& waiting) {
  const auto& [asker, visit, last_departure, last_exit, last_join] = waiting;
  const bool flush = visit.round == Round::flush;
  if (visit.round != Round::collect && core_.departures.in_flight(visit.scope, flush, last_departure))
    return false;
  if (visit.round == Round::deliver && core_.groups.in_flight(visit.scope, last_join)) return false;
  if (flush && core_.exits.in_flight(visit.scope, last_exit)) return false;
  if (visit.round != Round::deliver && core_.children.has_doubts()) return false;
  if (visit.round == Round::linger && core_.stops.has_changes(visit.scope)) return false;
  const bool with_rows = visit.round == Round::collect;
  core_.post.send(asker,
                  Visited{visit.token, {core_.roster.here()}, core_.waves.findings(visit.wave, with_rows)},
                  visit.urgency, bearing_of(visit.scope));
  return true;
}

void Echoes::on_landing() {
  if (!waiting_.empty()) recheck_.set_within(0ms);
}

void Echoes::on(Visited&& reply) {
  const auto found = echoes_.find(reply.token);
  if (found == echoes_.end()) return;
  Echo& echo = found->second;
  echo.pending &= ~set_of(reply.nodes);
  const bool complete = echo.pending.none();
  const Progress progress = echo.progress;  // It may start or cancel echoes.
  if (complete) echoes_.erase(found);
  progress(std::move(reply.findings), complete);
}

NodeSet Echoes::unanswered(Token token) const {
  const auto found = echoes_.find(token);
  return found == echoes_.end() ? NodeSet() : found->second.pending;
}

}  // namespace vproc

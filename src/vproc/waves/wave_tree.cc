#include "vproc/waves/wave_tree.h"

#include "base/invariant.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

// Of an answer that is not urgent. It must still come before its relay is thought slow.
constexpr Duration answer_delay = 70ms;
// A relay passes so many rows on without waiting for more, since each message is handled in one step.
constexpr std::size_t rows_worth_a_message = 4096;
constexpr std::size_t always_few_relays = 4;

InFlight::Awaited awaited_in(WaveTree::Round round, Scope scope, std::optional<purpose::List> listing) {
  using enum WaveTree::Round;
  return {.scope = scope,
          .departures = round != collect && round != glance && round != flood,
          .zombies = round == flush,
          .joins = round == deliver,
          .fates = round != deliver,
          .stops = round == linger,
          .resumptions = round == resume,
          .adoptions = listing && round == flush,
          .until_a_verdict = listing && listing->is_census};
}

ActiveWaves::Part rows_for(WaveTree::Round round) {
  switch (round) {
    case WaveTree::Round::flush: return ActiveWaves::Part::first;
    case WaveTree::Round::collect: return ActiveWaves::Part::rest;
    case WaveTree::Round::glance: return ActiveWaves::Part::both;
    default: return ActiveWaves::Part::none;
  }
}

}  // namespace

struct WaveTree::Visited {
  static constexpr std::string_view name = "Visited";
  Token token;
  std::vector<NodeId> nodes;
  Findings findings;
};

WaveTree::WaveTree(const Roster& roster, Timers& timers, Post& post, const KernelOptions& options,
                   InFlight& in_flight, ActiveWaves& active_waves, Broadcasts& broadcasts)
    : roster_(roster),
      timers_(timers),
      post_(post),
      options_(options),
      in_flight_(in_flight),
      active_waves_(active_waves),
      broadcasts_(broadcasts),
      answer_timer_(timers, [this] { answer_the_unhurried(); }) {
  // The wave itself has come just ahead of this, as the preface.
  post.on<Visit>([this](Incarnation from, const Visit& visit) {
    if (!visit.relay_to.empty()) return relay(from, visit);
    if (visit.round == Round::flood) broadcasts_.note_one();
    if (visit.round == Round::flush) post_.hurry();  // Other nodes wait for us to acknowledge their exits.
    InFlight::Awaited awaited = awaited_in(visit.round, visit.scope, visit.listing);
    // A job's SIGKILL leaves no parent to be told: see Stops::on_sigkill.
    awaited.resumptions |=
        visit.scope.kind != Scope::Kind::job && active_waves_.is_sigkill(visit.wave, visit.scope);
    in_flight_.await(awaited, [this, from, visit] {
      if (visit.urgency == Urgency::prompt || from == roster_.self()) return answer(from, visit);
      to_answer_later_.emplace_back(from, visit);
      answer_timer_.set_within(answer_delay);
    });
  });
  post.on<Visited>([this](Incarnation, Visited&& reply) { on(std::move(reply)); });
}

WaveTree::Pass& WaveTree::open(Visit visit, const NodeSet& targets, Progress progress) {
  visit.token = ++last_token_;
  visit.relay_to.clear();
  return passes_[last_token_] = {std::move(visit), targets, std::move(progress)};
}

WaveTree::Token WaveTree::start(const Wave& wave, Round round, const NodeSet& targets, Duration reroute_after,
                                Progress progress) {
  // After Ctrl-C the user is waiting for the exits, which these answers should not hold up.
  const Urgency urgency =
      wave.signal() != nullptr && wave.signal()->interrupt ? Urgency::lazy : Urgency::prompt;
  Visit visit{0, wave.id, wave.scope, round, urgency};
  if (const auto* listing = std::get_if<purpose::List>(&wave.purpose)) visit.listing = *listing;
  Pass& pass = open(visit, targets, std::move(progress));
  visit = pass.visit;
  // A relay could let the search for an anchor overtake what the tracker has told a node before.
  const std::size_t fanout = wave.is<purpose::SeekAnchor>() ? targets.size() : options_.fanout;
  for (Branch& branch : branches_for(roster_, targets, fanout, options_.most_machines)) {
    if (branch.nodes == std::vector{branch.via}) branch.nodes.clear();
    if (!branch.nodes.empty()) pass.relays.emplace_back(roster_.incarnation_of(branch.via), branch.nodes);
    visit.relay_to = std::move(branch.nodes);
    send(branch.via, visit);
  }
  if (!pass.relays.empty()) {
    pass.few_relays = std::max(always_few_relays, pass.relays.size() / 8);
    pass.timer = std::make_unique<Timer>(timers_, [this, token = visit.token, reroute_after] {
      go_round_relays(passes_.at(token), reroute_after);
    });
    pass.timer->set(reroute_after);
  }
  return visit.token;
}

// To ask again would make a slow farm slower, so a relay that seems well is gone round only if few are late.
// One that has acknowledged the visit has passed it on. Each answer to a listing is a copy of a node's rows,
// so a whole listing goes round only a relay that seems to have failed.
void WaveTree::go_round_relays(Pass& pass, Duration again_after) {
  std::erase_if(pass.relays,
                [&](const auto& branch) { return (pass.pending & set_of(branch.second)).none(); });
  const auto is_unheard = [&](const auto& branch) { return !post_.has_all_arrived(branch.first.node); };
  const bool is_obstructed = post_.is_obstructed();
  const bool is_patient = pass.visit.listing.has_value();
  const bool are_few_late = pass.relays.size() <= pass.few_relays;
  const bool are_few_unheard =
      std::cmp_less_equal(std::ranges::count_if(pass.relays, is_unheard), pass.few_relays);
  std::erase_if(pass.relays, [&](const auto& branch) {
    const auto& [relay, nodes] = branch;
    const bool seems_well = roster_.is_alive(relay) && !roster_.is_suspect(relay.node) && !is_obstructed;
    const bool stands_out = are_few_late || (are_few_unheard && is_unheard(branch));
    if (seems_well && pass.visit.round != Round::glance && (is_patient || !stands_out)) return false;
    RARE("wave goes round a slow relay");
    visit_directly(pass, set_of(nodes));
    return true;
  });
  if (!pass.relays.empty()) pass.timer->set(again_after);
}

void WaveTree::visit_directly(const Pass& pass, const NodeSet& nodes) {
  for (const NodeId node : nodes_in(pass.pending & nodes)) send(node, pass.visit);
}

void WaveTree::send(NodeId node, const Visit& visit) {
  active_waves_.introduce(node, visit.wave);
  post_.send(node, visit, Urgency::prompt, active_waves_.bearing_of(visit.wave));
}

void WaveTree::relay(Incarnation asker, const Visit& visit) {
  const auto found = std::make_shared<Findings>();
  Pass& pass = open(visit, set_of(visit.relay_to), nullptr);
  pass.progress = [this, asker, found, asked = std::make_shared<Visit>(visit), token = pass.visit.token](
                      Findings&& findings, bool complete) {
    found->merge(std::move(findings));
    const auto* listed = std::get_if<ListFindings>(&found->details);
    if (!complete && (listed == nullptr || listed->rows.size() < rows_worth_a_message)) return;
    const NodeSet answered = set_of(asked->relay_to) & ~unanswered(token);
    post_.send(asker, Visited{asked->token, nodes_in(answered), std::exchange(*found, {})}, Urgency::prompt,
               active_waves_.bearing_of(asked->wave));
  };
  visit_directly(pass, pass.pending);
  excuse(pass, ~roster_.up());
}

// By post, so that no pass ends in the middle of a change of view.
void WaveTree::excuse(const Pass& pass, const NodeSet& dead) {
  if (const NodeSet excused = pass.pending & dead; excused.any())
    post_.send(roster_.here(), Visited{pass.visit.token, nodes_in(excused)});
}

void WaveTree::answer(Incarnation asker, const Visit& visit) {
  post_.send(
      asker,
      Visited{visit.token, {roster_.here()}, active_waves_.findings(visit.wave, rows_for(visit.round))},
      Urgency::prompt, active_waves_.bearing_of(visit.wave));
}

void WaveTree::answer_the_unhurried() {
  for (const auto& [asker, visit] : std::exchange(to_answer_later_, {})) answer(asker, visit);
}

void WaveTree::on(Visited&& reply) {
  const auto found = passes_.find(reply.token);
  if (found == passes_.end()) return;
  Pass& pass = found->second;
  pass.pending &= ~set_of(reply.nodes);
  const bool complete = pass.pending.none();
  // The callback is copied, since it may start or cancel passes.
  const Progress progress = pass.progress;
  if (complete) passes_.erase(found);
  progress(std::move(reply.findings), complete);
}

NodeSet WaveTree::unanswered(Token token) const {
  const auto found = passes_.find(token);
  return found == passes_.end() ? NodeSet() : found->second.pending;
}

void WaveTree::on_view(const ViewChange& change) {
  for (const auto& [token, pass] : passes_) excuse(pass, change.died);
}

}  // namespace vproc

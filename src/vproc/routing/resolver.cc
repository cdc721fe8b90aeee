#include "vproc/routing/resolver.h"

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr Duration patience = 120ms;  // With the tracker, before asking every node.
constexpr Duration seek_interval = 600ms;

}  // namespace

struct Resolver::WhoHas {
  static constexpr std::string_view name = "WhoHas";
  std::uint64_t token;
  Scope scope;
  ViewNumber view;
};
struct Resolver::Owner {
  static constexpr std::string_view name = "Owner";
  std::uint64_t token;
  Pid id;
  NodeId node = no_node;  // For a process: where to try first.
};

Resolver::Resolver(const Roster& roster, Timers& timers, Post& post, Tracker& tracker,
                   const Presences& presences, const Residents& residents, const ChildTables& child_tables,
                   Seeker& seeker, Courier& courier)
    : roster_(roster),
      timers_(timers),
      post_(post),
      tracker_(tracker),
      presences_(presences),
      residents_(residents),
      child_tables_(child_tables),
      seeker_(seeker),
      courier_(courier),
      seek_timer_(timers, [this] { seek_due(); }) {
  post.on<WhoHas>([this](Incarnation from, const WhoHas& query) { on(from, query); });
  post.on<Owner>([this](Incarnation, const Owner& answer) { on(answer); });
}

void Resolver::resolve(Scope scope, Done done) {
  if (!scope.id.is_bare() || scope == Scope::of(init_pid)) return done(scope.id);
  // A damaged message can leave a record without a birth. Given that as the owner, the caller would ask
  // again.
  if (const std::optional<Pid> owner = known_here(scope); owner && !owner->is_bare()) return done(*owner);
  const std::uint64_t token = ++last_token_;
  ask(token, questions_[token] = {scope, std::move(done), seeker_.last_broadcast()});
}

// No number is reused while a process, zombie, group, session or job has it.
std::optional<Pid> Resolver::known_here(Scope scope) const {
  using enum Scope::Kind;
  if (const Resident* process = residents_.find(scope.id)) return process->pv.pid;
  if (auto* entry = child_tables_.find(scope.id)) return entry->child.pid;
  for (const Scope::Kind kind : {group, session, job}) {
    if (const Presence* presence = presences_.find_populated({kind, scope.id})) return presence->scope.id;
  }
  return std::nullopt;
}

void Resolver::ask(std::uint64_t token, Question& question) {
  const NodeId tracker = tracker_.tracker_of(question.scope.id.origin());
  post_.send(tracker, WhoHas{token, question.scope, roster_.view().number}, Urgency::prompt, Bearing::none());
  const Duration delay = roster_.is_suspect(tracker) ? 0ms : patience;
  question.seek_at = timers_.now() + delay;
  seek_timer_.set_within(delay);
}

void Resolver::on(Incarnation from, const WhoHas& query) {
  tracker_.locate(query.scope, query.view, {.is_user = true}, [=, this](const Tracker::Location& found) {
    const Owner answer{query.token, found.id, found.nodes.empty() ? no_node : found.nodes.front()};
    post_.send(from, answer, Urgency::prompt, Bearing::none());
  });
}

void Resolver::on(const Owner& answer) {
  if (answer.id.is_bare()) return;
  const auto question = questions_.extract(answer.token);
  if (!question) return;
  if (is_valid(answer.node)) courier_.remember(answer.id, answer.node);
  question.mapped().done(answer.id);
}

void Resolver::seek_due() {
  const Instant now = timers_.now();
  for (auto& [token, question] : questions_) {
    if (question.seek_at <= now) {
      seeker_.seek(question.scope, question.seeks++);
      question.seek_at = now + seek_interval;
    }
    seek_timer_.set_within(std::max<Duration>(question.seek_at - now, 2ms));
  }
}

void Resolver::on_found(const std::vector<Scope>& scopes, NodeId node, Seeker::Broadcast broadcast) {
  absl::flat_hash_map<std::uint32_t, Pid> owners;
  for (const Scope scope : scopes) owners[scope.id.number] = scope.id;
  std::vector<Owner> answers;
  for (const auto& [token, question] : questions_) {
    const auto owner = owners.find(question.scope.id.number);
    if (owner == owners.end() || broadcast <= question.asked_after) continue;
    RARE("number is resolved without the tracker");
    answers.push_back({token, owner->second, question.scope.kind == Scope::Kind::process ? node : no_node});
  }
  for (const Owner& answer : answers) on(answer);
}

// The tracker may have changed, and drops the questions that it had put off.
void Resolver::on_view() {
  for (auto& [token, question] : questions_) ask(token, question);
}

}  // namespace vproc

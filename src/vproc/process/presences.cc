#include "vproc/process/presences.h"

#include "base/invariant.h"

namespace vproc {
namespace {

Claim claim_for(Scope scope) { return {scope.id, role_of(scope.kind)}; }

// The memory of those parts of a job's description whose size its user chooses.
std::size_t weight_of(const Job& job) {
  constexpr std::size_t bytes_per_entry = 128;
  constexpr std::size_t copies = 2;  // The link to the job's agent has one too.
  const auto weigh = [](const std::vector<std::string>& words) {
    std::size_t bytes = words.capacity() * sizeof(std::string);
    for (const std::string& word : words) bytes += word.size();
    return bytes;
  };
  std::size_t bytes = job.tmpdir.size();
  for (const auto& [program, options] : job.needs) bytes += bytes_per_entry + program.size() + weigh(options);
  return copies * bytes;
}

}  // namespace

Presences::Presences(Timers& timers, Post& post, Claims& claims, Users& users)
    : timers_(timers), post_(post), claims_(claims), users_(users), timer_(timers, [this] {
        leave_idle();
      }) {}

Presence* Presences::find(Scope scope) const {
  const auto found = presences_.find(scope);
  return found == presences_.end() ? nullptr : found->second.get();
}

Presence* Presences::find_populated(Scope scope) const {
  for (auto at = presences_.lower_bound(scope); at != presences_.end(); ++at) {
    if (at->first.kind != scope.kind || !scope.id.matches(at->first.id)) break;
    if (at->second->members() != 0) return at->second.get();
  }
  return nullptr;
}

Presence& Presences::acquire(Scope scope, const std::shared_ptr<const Job>& job, Sid session) {
  if (Presence* existing = find(scope)) {
    // A leader may found its group again in a session of its own. No other change of session can be.
    if (session == session_led_by(scope.id)) existing->session = session;
    return retain(*existing);
  }
  Presence& presence = *presences_.emplace(scope, std::make_unique<Presence>()).first->second;
  presence.scope = scope;
  presence.job = job;
  presence.session = session;
  presence.marks.charge_to(*users_.of(job->uid).memory);
  if (scope.kind == Scope::Kind::job) {
    presence.user = &users_.of(job->uid);
    presence.memory = new MemoryAccount(presence.user->memory);
    presence.user->memory->add(weight_of(*job));
  }
  created(presence);
  claims_.hold(claim_for(scope));
  presence.claim_sequence = claims_.sequence(scope.id.origin());
  return retain(presence);
}

Presence& Presences::retain(Presence& presence) {
  ++presence.references;
  return presence;
}

void Presences::release(Presence& presence) {
  INVARIANT(presence.references > 0, "presence {} released twice", presence.scope.id.number);
  if (--presence.references != 0) return;
  presence.idle_since = timers_.now();
  if (idle_.empty() || idle_.back() != presence.scope) idle_.push_back(presence.scope);
  timer_.set_within(presence.closing ? 0ms : linger);
}

void Presences::close(JobId job) {
  Presence* presence = find(Scope::of(job));
  if (presence == nullptr) return;
  presence->closing = true;
  post_.hurry();  // Other nodes cannot leave before they have our lazy acknowledgements.
  timer_.set_within(0ms);
}

NodeSet Presences::unconfirmed_origins(std::span<Presence* const> presences) const {
  NodeSet origins;
  add_unconfirmed_origins(presences, origins);
  return origins;
}

void Presences::add_unconfirmed_origins(std::span<Presence* const> presences, NodeSet& origins) const {
  for (const Presence* presence : presences) {
    const NodeId origin = presence->scope.id.origin();
    if (!claims_.is_confirmed(origin, presence->claim_sequence)) origins.set(number_of(origin));
  }
}

void Presences::leave_idle() {
  std::vector<Scope> candidates = std::exchange(idle_, {});
  std::ranges::sort(candidates);
  candidates.erase(std::unique(candidates.begin(), candidates.end()), candidates.end());
  for (const Scope scope : candidates) {
    const Presence* presence = find(scope);
    if (presence == nullptr || presence->references != 0) continue;
    const bool expired = presence->closing || timers_.now() - presence->idle_since >= linger;
    bool is_needed = !expired;
    if (expired) idle(*presence, is_needed);
    if (is_needed) {
      idle_.push_back(scope);
      timer_.set_within(presence->closing ? Post::lazy_delay : linger);
      continue;
    }
    const Urgency urgency = presence->closing ? Urgency::prompt : Urgency::lazy;
    INVARIANT(presence->members() == 0, "this node leaves the node set of {}, which has members here",
              scope.id.number);
    if (scope.kind == Scope::Kind::job) presence->user->memory->remove(weight_of(*presence->job));
    leaving(*presence);
    presences_.erase(scope);
    claims_.release(claim_for(scope), urgency);
  }
}

}  // namespace vproc

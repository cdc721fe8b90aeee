#include "vproc/routing/seeker.h"

#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

constexpr Duration least_gap = 100ms;  // Between one node's broadcasts.

}  // namespace

struct Seeker::Seek {
  static constexpr std::string_view name = "Seek";
  Incarnation asker;
  Broadcast broadcast;
  std::vector<Scope> scopes;
  std::vector<NodeId> relay_to;
};
struct Seeker::Found {
  static constexpr std::string_view name = "Found";
  Broadcast broadcast;
  std::vector<Scope> scopes;
};

Seeker::Seeker(Core& core) : core_(core), timer_(core.timers, [this] { broadcast(); }) {
  core.post.on<Seek>([this](Incarnation, const Seek& seek) { on(seek); });
  core.post.on<Found>([this](Incarnation from, const Found& found) {
    RARE("found without the tracker");
    core_.courier.found(found.scopes, from.node);
    core_.resolver.found(found.scopes, from.node, found.broadcast);
  });
}

void Seeker::seek(Scope scope) {
  wanted_.insert(scope);
  timer_.set_within(quiet_until_ - core_.timers.now());
}

void Seeker::broadcast() {
  quiet_until_ = core_.timers.now() + least_gap;
  Seek seek{core_.roster.self(), ++last_broadcast_, {wanted_.begin(), wanted_.end()}};
  // The tracker that we are going round may not be a suspect yet, and must not be a relay.
  NodeSet doubtful;
  for (const Scope scope : std::exchange(wanted_, {})) {
    doubtful.set(number_of(core_.tracker.tracker_of(scope.id.origin())));
  }
  for (Branch& branch : branches_for(core_.roster, all_members(core_.roster), core_.options.fanout,
                                     core_.options.most_machines)) {
    const auto trusted = std::ranges::find_if(branch.nodes, [&](NodeId node) {
      return !doubtful.test(number_of(node)) && !core_.roster.is_suspect(node);
    });
    const NodeId via = trusted == branch.nodes.end() ? branch.via : *trusted;
    std::erase(branch.nodes, via);
    seek.relay_to = std::move(branch.nodes);
    core_.post.send(via, seek);
  }
}

void Seeker::on(const Seek& seek) {
  const Seek onward{seek.asker, seek.broadcast, seek.scopes};
  for (const NodeId node : seek.relay_to) core_.post.send(node, onward);

  Found found{seek.broadcast};
  for (const Scope scope : seek.scopes) {
    if (scope.kind != Scope::Kind::process) {
      if (const Presence* presence = core_.presences.find_populated(scope))
        found.scopes.push_back(presence->scope);
    } else if (const Resident* resident = core_.residents.find(scope.id)) {
      found.scopes.push_back(Scope::of(resident->pv.pid));
    } else if (auto* entry = core_.children.find(scope.id); entry != nullptr && entry->child.is_zombie()) {
      found.scopes.push_back(Scope::of(entry->child.pid));
    }
  }
  if (!found.scopes.empty()) core_.post.send(seek.asker, found);
}

}  // namespace vproc

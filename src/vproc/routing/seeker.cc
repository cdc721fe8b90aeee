#include "vproc/routing/seeker.h"

#include <bit>

#include "base/invariant.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

constexpr Duration least_gap = 100ms;       // Between one node's broadcasts.
constexpr std::size_t highest_price = 256;  // Of a broadcast, which costs one for each node.
constexpr Ration::Size allowance{8 * highest_price, Duration(1s) / highest_price};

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

Seeker::Seeker(const Roster& roster, Timers& timers, Post& post, const KernelOptions& options,
               const Tracker& tracker, const Presences& presences, const Residents& residents,
               const ChildTables& child_tables, Broadcasts& broadcasts)
    : roster_(roster),
      timers_(timers),
      post_(post),
      options_(options),
      tracker_(tracker),
      presences_(presences),
      residents_(residents),
      child_tables_(child_tables),
      broadcasts_(broadcasts),
      ration_(timers, allowance),
      timer_(timers, [this] { broadcast(); }) {
  post.on<Seek>([this](Incarnation, const Seek& seek) { on(seek); });
  post.on<Found>([this](Incarnation from, const Found& news) {
    RARE("found without the tracker");
    if (news.broadcast > last_fruitful_) ration_.give_back(price());
    last_fruitful_ = std::max(last_fruitful_, news.broadcast);
    found(news.scopes, from.node, news.broadcast);
  });
}

std::size_t Seeker::price() const { return std::min(roster_.view().members.size(), highest_price); }

void Seeker::seek(Scope scope, unsigned before) {
  if (before != 0 && (!std::has_single_bit(before) || ration_.share_left() < 0.5)) return;
  wanted_.insert(scope);
  timer_.set_within(std::max(quiet_until_ - timers_.now(), ration_.wait()));
}

void Seeker::broadcast() {
  // Those who still want an answer will seek again.
  const auto may_seek = [this](Scope scope) {
    return broadcasts_.may_go_round(tracker_.tracker_of(scope.id.origin()));
  };
  if (std::ranges::none_of(wanted_, may_seek)) return wanted_.clear();
  quiet_until_ = timers_.now() + least_gap;
  ration_.spend(price());
  Seek seek{roster_.self(), ++last_broadcast_, {wanted_.begin(), wanted_.end()}};
  // The tracker that we are going round may not be a suspect yet, and must not be a relay.
  NodeSet doubtful;
  for (const Scope scope : std::exchange(wanted_, {})) {
    doubtful.set(number_of(tracker_.tracker_of(scope.id.origin())));
  }
  for (Branch& branch : branches_for(roster_, roster_.up(), options_.fanout, options_.most_machines)) {
    const auto trusted = std::ranges::find_if(branch.nodes, [&](NodeId node) {
      return !doubtful.test(number_of(node)) && !roster_.is_suspect(node);
    });
    const NodeId via = trusted == branch.nodes.end() ? branch.via : *trusted;
    std::erase(branch.nodes, via);
    seek.relay_to = std::move(branch.nodes);
    post_.send(via, seek, Urgency::prompt, Bearing::none());
  }
}

void Seeker::on(const Seek& seek) {
  const Seek onward{seek.asker, seek.broadcast, seek.scopes};
  for (const NodeId node : seek.relay_to) post_.send(node, onward, Urgency::prompt, Bearing::none());
  broadcasts_.note_one();

  Found here{seek.broadcast};
  for (const Scope scope : seek.scopes) {
    if (scope.kind != Scope::Kind::process) {
      if (const Presence* presence = presences_.find_populated(scope)) here.scopes.push_back(presence->scope);
    } else if (const Resident* resident = residents_.find(scope.id)) {
      here.scopes.push_back(Scope::of(resident->pv.pid));
    } else if (auto* entry = child_tables_.find(scope.id); entry != nullptr && entry->child.is_zombie()) {
      here.scopes.push_back(Scope::of(entry->child.pid));
    }
  }
  if (!here.scopes.empty()) post_.send(seek.asker, here, Urgency::prompt, Bearing::none());
}

}  // namespace vproc

#include "vproc/routing/courier.h"

#include <algorithm>

#include <absl/container/btree_set.h>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr Duration patience = 300ms;  // With a node that says nothing, before looking for another way.
constexpr Duration hint_lifetime = 10s;
constexpr int eager_bounces = 4;

// Whether a second copy may be sent while the first is unanswered. A late move or setpgid would undo a later
// one, and a late adoption or deposit would bring back a child that had been waited for. A second
// requeue would end the attempt that the first has brought about.
bool may_repeat(const request::Any& request) {
  return !std::holds_alternative<request::Move>(request) &&
         !std::holds_alternative<request::SetGroup>(request) &&
         !std::holds_alternative<request::Requeue>(request) &&
         !std::holds_alternative<request::Adopt>(request) &&
         !std::holds_alternative<request::Entrust>(request) &&
         !std::holds_alternative<request::Offer>(request);
}

// A node that has died may have served it, and its need have moved away since.
bool may_outlive_its_node(const request::Any& request) {
  const auto* requeue = std::get_if<request::Requeue>(&request);
  return requeue == nullptr || !requeue->order || requeue->order->kind != NeedOrder::Kind::requeue;
}

// Whether it is worth a broadcast. Children hear of their parent's moves, so if the parent's node is silent
// or dead there is nothing to find, and hundreds of nodes would be looking. One `is_astray` if it had not
// heard, and the tracker is a suspect.
bool worth_seeking(const request::Any& request, bool has_lead, bool is_astray) {
  if (std::holds_alternative<request::Reparent>(request) ||
      std::holds_alternative<request::AskParent>(request)) {
    return false;
  }
  if (request::is_from_child(request) && !is_astray) return false;
  return !has_lead || std::holds_alternative<request::Signal>(request);
}

Tracker::Asker asker_of(const request::Any& request, NodeId here) {
  if (const auto* news = std::get_if<request::Reparent>(&request);
      news != nullptr && news->parent.pid == init_pid)
    return {.ending_parent = here};
  const auto* look = std::get_if<request::Inspect>(&request);
  const bool is_users =
      look != nullptr ? !look->is_for_deposit : std::holds_alternative<request::Signal>(request);
  return {.is_user = is_users,
          .is_child = request::is_from_child(request) || std::holds_alternative<request::AskParent>(request)};
}

Duration doubled(Duration first, int times) { return first * (1 << std::min(times, 5)); }

}  // namespace

struct Courier::Ask {
  static constexpr std::string_view name = "Ask";
  std::uint64_t token;
  Pid target;
  request::Any request;
};
struct Courier::Answered {
  static constexpr std::string_view name = "Answer";
  std::uint64_t token;
  request::Answer answer;
};
struct Courier::NotHere {
  static constexpr std::string_view name = "NotHere";
  std::uint64_t token;
  NodeId hint;
};
struct Courier::Locate {
  static constexpr std::string_view name = "Locate";
  std::uint64_t token;
  Pid target;
  ViewNumber view;
  Tracker::Asker asker;
};
struct Courier::Located {
  static constexpr std::string_view name = "Located";
  std::uint64_t token;
  Pid target;
  std::vector<NodeId> nodes;  // None: there is no such process.
};

Courier::Courier(const Roster& roster, Timers& timers, Post& post, Tracker& tracker,
                 const ParentLinks& parent_links, const Residents& residents, const ChildTables& child_tables,
                 Seeker& seeker)
    : roster_(roster),
      timers_(timers),
      post_(post),
      tracker_(tracker),
      parent_links_(parent_links),
      residents_(residents),
      child_tables_(child_tables),
      seeker_(seeker),
      retry_timer_(timers, [this] { retry_due(); }),
      forget_timer_(timers, [this] { hints_ = {}; }) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    request_arrived(ask.target, ask.request, {from, ask.token, bearing_of(ask.target)});
  });
  post.on<Answered>(
      [this](Incarnation from, const Answered& reply) { finish(reply.token, reply.answer, from.node); });
  post.on<NotHere>([this](Incarnation from, const NotHere& reply) { on(from, reply); });
  post.on<Locate>([this](Incarnation from, const Locate& query) { on(from, query); });
  post.on<Located>([this](Incarnation, const Located& reply) { on(reply); });
}

std::uint64_t Courier::send(Pid target, request::Any request, Done done, NodeId hint, Bearing bearing) {
  const std::uint64_t token = ++next_token_;
  Errand& errand =
      errands_
          .emplace_hint(errands_.end(), token, Errand{target, std::move(request), std::move(done), bearing})
          ->second;
  if (!roster_.is_up(hint)) hint = hint_for(target);
  if (roster_.is_up(hint)) {
    dispatch(token, errand, hint);
  } else {
    locate(token, errand);
  }
  return token;
}

std::vector<NodeId> Courier::awaited_for(Pid target) const {
  absl::btree_set<NodeId> nodes;
  for (const auto& [token, errand] : errands_) {
    if (errand.target.number == target.number) nodes.insert(errand.asked.begin(), errand.asked.end());
  }
  return {nodes.begin(), nodes.end()};
}

NodeId Courier::hint_for(Pid target) const {
  if (residents_.find(target) != nullptr) return roster_.here();
  auto* entry = child_tables_.find(target);
  if (entry != nullptr && entry->child.is_zombie()) return roster_.here();
  if (entry != nullptr && !entry->child.where.is_moving()) return entry->child.where.at.node;
  if (const auto hint = hints_.find(target.number); hint != hints_.end()) return hint->second;
  return entry != nullptr ? entry->child.where.likeliest() : parent_links_.node_of(target);
}

Bearing Courier::bearing_of(Pid target) const {
  if (const Resident* process = residents_.find(target)) return Bearing::of(process->pv.job);
  const auto* entry = child_tables_.find(target);
  return entry != nullptr ? Bearing::of(entry->parent->pv.job) : Bearing{};
}

void Courier::remember(Pid process, NodeId node) {
  hints_[process.number] = node;
  forget_timer_.set_within(hint_lifetime);
}

bool Courier::carries_news() const {
  return std::ranges::any_of(errands_, [](const auto& entry) {
    const request::Any& request = entry.second.request;
    return !std::holds_alternative<request::Move>(request) &&
           !std::holds_alternative<request::Requeue>(request) &&
           !std::holds_alternative<request::Inspect>(request);
  });
}

void Courier::dispatch(std::uint64_t token, Errand& errand, NodeId node) {
  if (std::ranges::count(errand.asked, node) != 0) return;
  if (!errand.asked.empty()) {
    if (!may_repeat(errand.request)) return;
    RARE("request goes round a silent node");
  }
  errand.asked.push_back(node);
  post_.send(node, Ask{token, errand.target, errand.request}, Urgency::prompt, errand.bearing);
  // A child's node is told where the parent is, so silence there is far more often load than a stale hint.
  const bool is_report = request::is_from_child(errand.request);
  retry_in(errand, doubled(is_report ? 3 * patience : patience, errand.silences));
}

void Courier::locate(std::uint64_t token, Errand& errand) {
  const NodeId tracker = tracker_.tracker_of(errand.target.origin());
  errand.locating = true;
  post_.send(tracker,
             Locate{token, errand.target, roster_.view().number, asker_of(errand.request, roster_.here())},
             Urgency::prompt, Bearing::none());
  const bool hopeless = roster_.is_suspect(tracker) && errand.silences == 0;
  retry_in(errand, hopeless ? 0ms : doubled(patience, errand.silences));
}

void Courier::retry_in(Errand& errand, Duration delay) {
  errand.retry_at = timers_.now() + delay;
  retry_timer_.set_within(delay);
}

void Courier::retry_due() {
  const Instant now = timers_.now();
  for (auto& [token, errand] : errands_) {
    if (errand.retry_at > now) {
      retry_timer_.set_within(std::max<Duration>(errand.retry_at - now, 2ms));
    } else if (!errand.locating) {
      locate(token, errand);
      if (!errand.asked.empty()) ++errand.silences;
    } else {
      const bool is_astray =
          errand.bounces != 0 && roster_.is_suspect(tracker_.tracker_of(errand.target.origin()));
      if (worth_seeking(errand.request, !errand.asked.empty(), is_astray))
        seeker_.seek(Scope::of(errand.target), errand.seeks++);
      retry_in(errand, doubled(patience, errand.silences++));
    }
  }
}

void Courier::on_found(const std::vector<Scope>& scopes, NodeId node) {
  absl::flat_hash_map<std::uint32_t, Pid> processes;
  for (const Scope scope : scopes) {
    if (scope.kind == Scope::Kind::process) processes[scope.id.number] = scope.id;
  }
  for (auto& [token, errand] : errands_) {
    const auto process = processes.find(errand.target.number);
    if (!errand.locating || process == processes.end() || !errand.target.matches(process->second)) continue;
    errand.silences = 0;
    dispatch(token, errand, node);
  }
}

void Courier::finish(std::uint64_t token, const request::Answer& answer, NodeId from) {
  const auto found = errands_.find(token);
  if (found == errands_.end()) return;
  const Errand errand = std::move(found->second);
  errands_.erase(found);
  if (!answer.error && from != roster_.here() && std::holds_alternative<request::Signal>(errand.request)) {
    remember(errand.target, from);
  }
  errand.done(answer, from);
}

void Courier::answer(ReturnAddress to, const request::Answer& answer, Urgency urgency) {
  post_.send(to.asker, Answered{to.token, answer}, urgency, to.bearing);
}

std::function<void(std::optional<MoveResult>)> Courier::answerer(ReturnAddress to) {
  return [this, to](const std::optional<MoveResult>& result) {
    if (!result) return bounce(to);
    if (*result) return answer(to, {});
    answer(to, {result->error().error, result->error().reason});
  };
}

void Courier::bounce(ReturnAddress to, NodeId hint, Urgency urgency) {
  post_.send(to.asker, NotHere{to.token, hint}, urgency, Bearing::none());
}

void Courier::on(Incarnation from, const NotHere& reply) {
  const auto found = errands_.find(reply.token);
  if (found == errands_.end()) return;
  Errand& errand = found->second;
  errand.asked.erase(std::remove(errand.asked.begin(), errand.asked.end(), from.node), errand.asked.end());
  hints_.erase(errand.target.number);
  // Hints can lead in a circle while a process or a status is in flight, so every few we stop to ask.
  if (++errand.bounces % eager_bounces != 0 && reply.hint != from.node && roster_.is_up(reply.hint)) {
    return dispatch(reply.token, errand, reply.hint);
  }
  if (errand.locating) return retry_in(errand, patience / 10);
  if (errand.bounces <= eager_bounces) return locate(reply.token, errand);
  RARE("request backs off");
  retry_in(errand, doubled(2ms, errand.bounces / eager_bounces));
}

void Courier::on(Incarnation from, const Locate& query) {
  tracker_.locate(Scope::of(query.target), query.view, query.asker, [=, this](Tracker::Location found) {
    post_.send(from, Located{query.token, found.id, std::move(found.nodes)}, Urgency::prompt,
               Bearing::none());
  });
}

void Courier::on(const Located& reply) {
  const auto found = errands_.find(reply.token);
  if (found == errands_.end()) return;
  Errand& errand = found->second;
  errand.locating = false;
  if (reply.nodes.empty()) {
    // A copy that is still out may have been delivered, and be the very reason that the process is gone.
    if (errand.asked.empty()) finish(reply.token, {Error::no_such_process}, no_node);
    return;
  }
  errand.target = reply.target;
  const NodeId node = reply.nodes[(errand.bounces / eager_bounces + errand.silences) % reply.nodes.size()];
  if (roster_.is_up(node)) dispatch(reply.token, errand, node);
}

// The tracker may have changed, and drops the users' questions that it had put off.
void Courier::on_view(const ViewChange& change) {
  const ViewNumber seen = std::exchange(last_view_, roster_.view().number);
  std::vector<std::uint64_t> in_doubt;
  for (auto& [token, errand] : errands_) {
    auto& asked = errand.asked;
    const auto* const dead =
        std::remove_if(asked.begin(), asked.end(), [&](NodeId n) { return change.has_died(n); });
    if (dead != asked.end() && !may_outlive_its_node(errand.request)) {
      in_doubt.push_back(token);
      continue;
    }
    if (dead != asked.end()) RARE("request outlives the node it was sent to");
    asked.erase(dead, asked.end());
    if (!asked.empty() && !errand.locating) continue;
    if (errand.locating && !asker_of(errand.request, roster_.here()).is_user &&
        tracker_.term_of(errand.target.origin()) <= seen)
      continue;
    errand.silences = 0;
    locate(token, errand);
  }
  for (const std::uint64_t token : in_doubt)
    finish(token, {Error::outcome_unknown, "a node has failed, and it may have been requeued"}, no_node);
}

}  // namespace vproc

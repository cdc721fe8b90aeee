// The matcher's messages and rounds. choices.cc has the rules by which it fills a node.
#include "room/matcher.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration tick_interval = 500ms;
constexpr Duration shortest_frame = 1s;
constexpr Duration wish_patience = 1s;  // For a need that may move to any node.
constexpr Duration shunning = 5s;       // Of a node that has turned a process away.
constexpr int frames_before_stuck = 8;
constexpr int full_rounds_per_frame = 32;
constexpr std::size_t grants_per_round = 512;

}  // namespace

Matcher::Matcher(Roster& roster, Timers& timers, Post& post, Barrier& barrier)
    : roster_(roster),
      timers_(timers),
      post_(post),
      barrier_(barrier),
      turns_(roster),
      books_(roster, timers, turns_),
      claims_(roster, turns_, books_),
      round_timer_(timers, [this] { match(); }),
      tick_timer_(timers, [this] { tick(); }) {
  post.on<Holdings>([this](Incarnation from, const Holdings& holdings) { on(from.node, holdings); });
  post.on<Waiting>([this](Incarnation from, const Waiting& waiting) { on(from.node, waiting); });
  post.on<Released>([this](Incarnation from, const Released& released) { on(from.node, released); });
  post.on<Shortage>([this](Incarnation from, const Shortage& shortage) {
    if (!is_current(shortage.view)) return;
    books_.node(from.node)->is_short = shortage.is_short;
    look_at(from.node);
  });
  post.on<TurnedAway>([this](Incarnation, const TurnedAway& refusal) {
    if (is_current(refusal.view)) shunned_[{refusal.node, refusal.user}] = timers_.now() + shunning;
  });
  post.on<MoveWanted>([this](Incarnation from, const MoveWanted& wanted) {
    if (!is_current(wanted.view)) return;
    const Duration patience = wanted.reach.node == no_node ? wish_patience : 0s;
    wishes_[wanted.hold] = {from.node, wanted.reach, timers_.now() + patience};
    look_at(from.node);
  });
  post.on<AskOccupancy>([this](Incarnation from, AskOccupancy ask) {
    if (!is_current(roster_.view().number)) return;
    askers_.emplace_back(from, ask.round);
    round_timer_.set_within(0s);
  });
  roster.on_change([this](const ViewChange&) { start_view(); });
  barrier.on_settled([this] {
    books_.on_settled();
    if (size() != 0 || !askers_.empty()) look_everywhere();
  });
}

bool Matcher::is_current(ViewNumber view) const {
  return view == roster_.view().number && matcher_of(roster_) == roster_.here();
}

bool Matcher::may_grant() const {
  return barrier_.is_settled() || timers_.now() - view_began_ >= settling_patience;
}

void Matcher::start_view() {
  view_began_ = timers_.now();
  for (const NodeBook* node : books_.kept()) on_kept(node->member->node, false);
  turns_.start_view(is_current(roster_.view().number));
  books_.start_view(is_current(roster_.view().number));
  changed_.clear();
  wishes_.clear();
  shunned_.clear();
  askers_.clear();
  claims_.clear();
}

void Matcher::on(NodeId from, const Holdings& holdings) {
  if (!is_current(holdings.view)) return;
  for (const Holdings::Row& row : holdings.rows)
    books_.add(row.hold, row.demand, *books_.node(from), row.amount, row.age);
  books_.node(from)->has_reported = true;
  look_at(from);
  post_.send(from, HoldingsNoted{holdings.view});
}

void Matcher::on(NodeId from, const Waiting& waiting) {
  if (!is_current(waiting.view)) return;
  for (const HoldId id : waiting.answered) {
    if (Booking* booking = books_.find(id)) end_offer(*booking);
  }
  if (turns_.on(from, waiting)) look_everywhere();
  sweep(waiting.user, waiting.job);
}

void Matcher::on(NodeId from, const Released& released) {
  Booking* booking = is_current(released.view) ? books_.find(released.hold) : nullptr;
  if (booking == nullptr || !booking->nodes.contains(from)) return;
  const bool was_unanswered = booking->offered_to != no_node;
  const Demand& demand = booking->demand;
  const auto [user, job] = std::pair(demand.user, demand.job);
  end_offer(*booking);
  const bool frees_counts = books_.remove(released.hold, *books_.node(from));
  if (was_unanswered) sweep(user, job);
  if (frees_counts || was_unanswered) look_everywhere();
  look_at(from);
}

void Matcher::end_offer(Booking& booking) {
  if (booking.offered_to != no_node)
    turns_.end_offer(booking.demand, std::exchange(booking.offered_to, no_node));
}

void Matcher::sweep(Uid user, JobId job) {
  turns_.sweep(user, job, [this](Backlog& backlog) {
    while (!backlog.kept.empty()) stop_keeping(*books_.node(backlog.kept.back()));
    if (claims_.drop(backlog)) look_everywhere();
  });
}

void Matcher::stop_keeping(NodeBook& node) {
  books_.stop_keeping(node);
  on_kept(node.member->node, false);
  look_at(node.member->node);
}

void Matcher::tick() {
  const Duration span = std::min(timers_.now() - std::exchange(last_tick_, timers_.now()), 2 * tick_interval);
  if (!may_grant()) return tick_timer_.set(tick_interval);
  // At any moment, the needs that are running are on average about half over.
  const Duration frame = std::max(2 * books_.mean_age(), shortest_frame);
  claims_.pass_time(span);
  turns_.pass_time(span, frame);
  if (claims_.review()) look_everywhere();
  if (std::erase_if(shunned_, [this](const auto& entry) { return entry.second <= timers_.now(); }) != 0)
    look_everywhere();
  for (NodeBook* node : std::vector(books_.kept())) {
    node->is_stuck = timers_.now() - node->last_change > frames_before_stuck * frame;
    if (node->is_stuck || node->is_short || roster_.is_suspect(node->member->node)) stop_keeping(*node);
  }
  // No message says that a node is no longer a suspect, or that a need has run for long enough to be moved.
  const bool have_suspects_changed = std::exchange(suspects_, roster_.suspects()) != roster_.suspects();
  if (have_suspects_changed || timers_.now() - last_full_round_ > frame / full_rounds_per_frame)
    look_everywhere();
  if (!wishes_.empty()) round_timer_.set_within(0s);
  if (size() != 0) tick_timer_.set(tick_interval);
}

void Matcher::look_at(NodeId node) {
  changed_.insert(node);
  round_timer_.set_within(0s);
}

void Matcher::look_everywhere() {
  has_all_changed_ = true;
  round_timer_.set_within(0s);
}

// The fullest nodes are filled first, which leaves whole ones for wide needs. No node is kept for a need
// until every node has been tried for it.
void Matcher::match() {
  if (!is_current(roster_.view().number)) return;
  if (!may_grant()) return round_timer_.set(view_began_ + settling_patience - timers_.now());
  tick_timer_.set_within(tick_interval);
  if (barrier_.is_settled()) {
    for (const auto& [asker, round] : std::exchange(askers_, {}))
      post_.send(asker, TellOccupancy{round, books_.occupancy()});
    grant_wishes();
  }

  std::vector<NodeBook*> nodes;
  const auto consider = [&](NodeBook& node) {
    if (node.has_reported && node.free.cores != 0 && !node.is_short && node.member->takes_work &&
        !roster_.is_suspect(node.member->node))
      nodes.push_back(&node);
  };
  const std::set<NodeId> changed = std::exchange(changed_, {});
  if (std::exchange(has_all_changed_, false)) {
    last_full_round_ = timers_.now();
    for (auto& [id, node] : books_.nodes()) consider(node);
  } else {
    for (const NodeId id : changed) consider(*books_.node(id));
  }
  std::ranges::stable_sort(nodes, {}, [](const NodeBook* node) { return node->free.cores; });
  grants_left_ = grants_per_round;
  std::vector<NodeBook*> to_keep;
  for (NodeBook* node : nodes) {
    if (!fill(*node, false)) to_keep.push_back(node);
  }
  for (auto node = to_keep.rbegin(); node != to_keep.rend(); ++node) fill(**node, true);
  if (grants_left_ == 0) look_everywhere();
}

bool Matcher::fill(NodeBook& node, bool may_keep) {
  while (grants_left_ != 0 && node.free.cores != 0 && !turns_.contenders().empty()) {
    claims_.review();
    if (Backlog* wide = node.kept_for) {
      const bool is_wanted = wide->available >= wide->kept.size();
      if (is_wanted && !(node.has_room_for(wide->demand->need) && claims_.leave_enough_for(*wide))) break;
      stop_keeping(node);
      if (is_wanted) grant(node, *wide);
      continue;
    }
    const Choice choice = choose(node);
    if (!choice.is_for_newcomer && take_from_kept_node(node, choice.backlog != nullptr)) continue;
    if (choice.backlog == nullptr) break;
    if (choice.is_to_keep && !may_keep) return false;
    if (choice.is_to_keep) {
      RARE("node is kept for a wide need");
      books_.keep(node, *choice.backlog);
      claims_.drop(*choice.backlog);
      on_kept(node.member->node, true);
    } else {
      note_passing(*choice.backlog);
      grant(node, *choice.backlog);
    }
  }
  return true;
}

void Matcher::grant(NodeBook& node, Backlog& backlog) {
  const HoldId id{roster_.view().number, ++last_serial_};
  const Demand& demand = *backlog.demand;
  const NodeId source = backlog.next_source;
  books_.add(id, demand, node, demand.need.on(node.member->capacity), 0s).offered_to = source;
  turns_.offer(backlog);
  claims_.drop(backlog);
  if (backlog.kept.size() > backlog.available) stop_keeping(*books_.node(backlog.kept.back()));
  post_.send(node.member->node, Reserve{id.view, roster_.incarnation_of(source), {id, demand}});
  --grants_left_;
}

}  // namespace vproc::room

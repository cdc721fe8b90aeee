// The matcher's messages and rounds. choices.cc has the rules by which it fills a node.
#include "room/matcher.h"

#include <algorithm>

#include "base/invariant.h"
#include "room/clearing.h"

namespace vproc::room {
namespace {

constexpr Duration tick_interval = 500ms;
constexpr Duration shortest_frame = 1s;
constexpr Duration wish_patience = 1s;  // For a need that may move to any node.
constexpr Duration shunning = 5s;       // Of a node that has turned a process away.
// Between two plans of evictions, each of which reads all the books.
constexpr Duration clearing_period = 200ms, period_after_refusal = 20ms;
constexpr int frames_before_stuck = 8;
constexpr int full_rounds_per_frame = 32;
constexpr std::size_t grants_per_round = 512;

}  // namespace

Matcher::Matcher(Roster& roster, Timers& timers, Post& post)
    : roster_(roster),
      timers_(timers),
      post_(post),
      turns_(roster, settings_of),
      books_(roster, timers, turns_),
      claims_(roster, turns_, books_),
      round_timer_(timers, [this] { match(); }),
      tick_timer_(timers, [this] { tick(); }),
      clearing_timer_(timers, [this] { evict(); }) {
  listen<Holdings>();
  listen<Lien>();
  listen<Overlapping>();
  listen<Waiting>();
  listen<Released>();
  listen<Vacated>();
  listen<Outcome>();
  listen<JobEnded>();
  listen<Shortage>();
  listen<TurnedAway>();
  listen<MoveWanted>();
  listen<EvictionNews>();
  post.on<AskOccupancy>([this](Incarnation from, AskOccupancy ask) {
    if (!tenure_) return;
    askers_.emplace_back(from, ask.round);
    round_timer_.set_within(0s);
  });
  roster.on_change([this](const ViewChange& change) { on(change); });
}

void Matcher::on(const ViewChange& change) {
  const ViewNumber view = roster_.view().number;
  const bool has_skipped = view != std::exchange(last_view_, view) + 1;
  const bool has_seat = matcher_of(roster_) == roster_.here();
  if (tenure_ && (has_skipped || !has_seat)) end_tenure(has_seat);
  if (!has_seat) return;
  if (!tenure_) tenure_ = view;
  if (change.died.any()) bury(change.died);
  turns_.follow_view();
  for (const NodeId node : books_.follow_view(*tenure_))
    post_.send(node, Call{*tenure_}, Urgency::prompt, Bearing::none());
  for (NodeBook* node : std::vector(books_.kept())) {
    const Backlog& wide = *node->kept_for;
    if (!wide.may_run_on(node->member, roster_.view()) || !books_.has_in_all(wide.demand->need.counts))
      stop_keeping(*node);
  }
  if (size() != 0 || !askers_.empty()) look_everywhere();
}

void Matcher::end_tenure(bool keeps_seat) {
  tenure_.reset();
  for (const NodeBook* node : books_.kept()) on_kept(node->member.node, false);
  turns_.end_tenure(keeps_seat);
  books_.clear();
  changed_.clear();
  wishes_.clear();
  shunned_.clear();
  askers_.clear();
  promised_.clear();
  claims_.clear();
  health_.clear();
}

// What a dead node held is free at its verdict, and so are its counted things, but for those under a lien. It
// cannot have passed a need on unknown to these books, since a need leaves only for room that is in them
// already.
void Matcher::bury(const NodeSet& dead) {
  const auto is_dead = [&](NodeId node) { return dead.test(number_of(node)); };
  books_.end_offers_to(dead);
  for (const JobId job : turns_.drop_sources(dead)) sweep(job);
  std::erase_if(wishes_, [&](const auto& entry) { return is_dead(entry.first.second); });

  std::vector<NodeId> closed;
  for (auto& [number, node] : books_.nodes()) {
    if (!is_dead(number)) continue;
    if (node.kept_for != nullptr) stop_keeping(node);
    for (const HoldId id : std::set(node.holds)) {
      RARE("a dead node's room is struck from the books");
      // A need that was to move there may never get its Grant.
      for (const auto& [other, amount] : books_.find(id)->nodes) {
        if (!is_dead(other)) post_.send(other, NoRoom{id, false});
      }
      release(id, node);
    }
    health_.forget(node.member.machine);
    closed.push_back(number);
  }
  for (const NodeId node : closed) {
    books_.close(node);
    changed_.erase(node);
    promised_.erase(node);
  }
}

void Matcher::on(NodeId from, const Holdings& holdings) {
  NodeBook& node = *books_.node(from);
  for (const Holdings::Row& row : holdings.rows) {
    // A kept frame has passed to its job's next attempt.
    if (node.holds.contains(row.hold) && books_.find(row.hold)->demand.job != row.demand.job)
      release(row.hold, node);
    books_.add(row.hold, row.demand, node, row.amount, row.age);
  }
  for (const auto& [hold, counts] : holdings.liens) books_.add_lien(hold, from, counts);
  const bool was_complete = books_.is_complete();
  books_.note_report(node);
  look_at(from);
  if (!was_complete && books_.is_known(node) && roster_.machines().count() != 1) {
    for (const NodeId beside : roster_.machines().nodes_beside(from)) look_at(beside);
  }
  if (books_.is_complete() && !was_complete) look_everywhere();
}

void Matcher::on(NodeId from, const Lien& lien) {
  if (lien.counts.empty()) {
    books_.lift_lien(lien.hold, from);
    claims_.end_waivers();
    return look_everywhere();
  }
  const auto is_free = [this](const auto& count) { return books_.free_of(count.first) >= count.second; };
  if (books_.has_counts_of(lien.hold) || !books_.is_complete() || std::ranges::all_of(lien.counts, is_free))
    return books_.add_lien(lien.hold, from, lien.counts);
  post_.send(from, LienRefused{lien.hold});
}

void Matcher::on(NodeId from, const Waiting& waiting) {
  for (const HoldId id : waiting.answered) {
    if (Booking* booking = books_.find(id)) end_offer(*booking);
  }
  if (turns_.on(from, waiting)) look_everywhere();
  sweep(waiting.job);
}

void Matcher::on(NodeId from, const Released& released) {
  NodeBook& node = *books_.node(from);
  if (node.holds.contains(released.hold)) release(released.hold, node);
}

void Matcher::on(NodeId from, const Vacated& vacated) {
  NodeBook& node = *books_.node(from);
  if (!node.holds.contains(vacated.hold)) return;
  Booking& booking = *books_.find(vacated.hold);
  end_offer(booking);  // An offer is known by its demand, which is about to change.
  sweep(booking.demand.job);
  books_.vacate(vacated.hold, node);
  if (turns_.is_at_limit(booking.demand.job)) look_everywhere();
  look_at(from);
}

// It comes before the need's Released, so the room of a third failure is not given to the same job again.
void Matcher::on(NodeId from, const Outcome& outcome) {
  if (health_.on(books_.node(from)->member, outcome)) look_everywhere();
}

void Matcher::on(NodeId /*from*/, const JobEnded& ended) { health_.forget(ended.job); }

void Matcher::on(NodeId from, const Shortage& shortage) {
  books_.node(from)->is_short = shortage.is_short;
  look_at(from);
}

// What waits on that node may be the very work that has its user at a limit there, so it is shunned only if
// it was turned away itself.
void Matcher::on(NodeId from, const TurnedAway& refusal) {
  const Instant until = timers_.now() + shunning;
  shunned_[{refusal.node, refusal.user, false}] = until;
  if (from == refusal.node) shunned_[{refusal.node, refusal.user, true}] = until;
}

void Matcher::on(NodeId from, const MoveWanted& wanted) {
  const Duration patience = wanted.reach.node == no_node ? wish_patience : 0s;
  wishes_[{wanted.hold, from}] = {wanted.reach, timers_.now() + patience};
  look_at(from);
}

// A need that has stayed is not asked again, or its neighbours would be evicted in vain each time.
void Matcher::on(NodeId from, const EvictionNews& news) {
  NodeBook& node = *books_.node(from);
  if (node.evictable.erase(news.hold) + node.evicted.erase(news.hold) == 0) return;
  if (news.is_under_way) node.evicted.insert(news.hold);
  plan_evictions_within(period_after_refusal);
}

void Matcher::reread_settings(JobId job) {
  if (turns_.reread_settings(job, std::bind_front(&Matcher::give_up_places, this))) look_everywhere();
}

void Matcher::reread_all_settings() {
  for (const JobId job : turns_.jobs()) reread_settings(job);
}

void Matcher::release(HoldId id, NodeBook& node) {
  claims_.end_waivers();
  Booking& booking = *books_.find(id);
  const bool was_unanswered = booking.offered_to != no_node;
  const JobId job = booking.demand.job;
  end_offer(booking);
  const bool frees_counts = books_.remove(id, node);
  if (was_unanswered) sweep(job);
  if (frees_counts || was_unanswered || turns_.is_at_limit(job)) look_everywhere();
  look_at(node.member.node);
}

void Matcher::end_offer(Booking& booking) {
  if (booking.offered_to != no_node)
    turns_.end_offer(booking.demand, std::exchange(booking.offered_to, no_node));
}

// The work is then offered room elsewhere. The room on the suspect stays booked, since its Grant may yet
// come.
void Matcher::end_offers_on_suspects() {
  for (const auto& [number, node] : books_.nodes()) {
    if (!roster_.is_suspect(number)) continue;
    for (const HoldId id : node.holds) {
      Booking& booking = *books_.find(id);
      end_offer(booking);
      sweep(booking.demand.job);
    }
  }
}

void Matcher::sweep(JobId job) {
  turns_.sweep(job, [this](Backlog& backlog) { give_up_places(backlog); });
}

void Matcher::give_up_places(Backlog& backlog) {
  while (!backlog.kept.empty()) stop_keeping(*books_.node(backlog.kept.back()));
  if (claims_.drop(backlog)) look_everywhere();
}

void Matcher::stop_keeping(NodeBook& node) {
  books_.stop_keeping(node);
  on_kept(node.member.node, false);
  look_at(node.member.node);
}

void Matcher::tick() {
  const Duration span = std::min(timers_.now() - std::exchange(last_tick_, timers_.now()), 2 * tick_interval);
  // At any moment, the needs that are running are on average about half over.
  const Duration frame = std::max(2 * books_.mean_age(), shortest_frame);
  claims_.pass_time(span);
  turns_.pass_time(span, frame);
  if (claims_.review()) look_everywhere();
  const auto lacks_node = [this](const Backlog& claimant) {
    return std::ranges::none_of(books_.nodes(), [&](const auto& entry) {
      return claimant.may_run_on(entry.second.member, roster_.view()) &&
             is_blocked_by_lower(claimant, entry.second);
    });
  };
  if (claims_.waive(lacks_node)) look_everywhere();
  if (health_.set_lossy(lossy())) look_everywhere();
  if (std::erase_if(shunned_, [this](const auto& entry) { return entry.second <= timers_.now(); }) != 0)
    look_everywhere();
  for (NodeBook* node : std::vector(books_.kept())) {
    node->is_stuck = timers_.now() - node->last_change > frames_before_stuck * frame;
    if (node->is_stuck || node->is_short || roster_.is_suspect(node->member.node)) stop_keeping(*node);
  }
  // No message says that a node is no longer a suspect, or that a need has run for long enough to be moved.
  const bool have_suspects_changed = std::exchange(suspects_, roster_.suspects()) != roster_.suspects();
  if (have_suspects_changed) end_offers_on_suspects();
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
  if (!tenure_) return;
  if (size() != 0 || !shunned_.empty()) tick_timer_.set_within(tick_interval);
  if (books_.is_complete() && !askers_.empty()) {
    Occupancy occupancy = books_.occupancy();
    occupancy.closures = health_.closures();
    for (const auto& [asker, round] : std::exchange(askers_, {}))
      post_.send(asker, TellOccupancy{round, occupancy});
  }
  health_.begin_round();
  has_all_changed_ |= health_.set_lossy(lossy());
  has_all_changed_ |= turns_.set_holds_known(books_.is_complete());
  grant_wishes();

  std::vector<NodeBook*> nodes;
  const auto consider = [&](NodeBook& node) {
    if (node.free.cores != 0 && is_open(node)) nodes.push_back(&node);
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
  if (!promised_.empty() || turns_.has_work_above(0)) plan_evictions_within(clearing_period);
}

void Matcher::plan_evictions_within(Duration period) {
  clearing_timer_.set_within(std::max(last_clearing_ + period - timers_.now(), Duration()));
}

// A node that has yet to report may have room to spare, or be freeing some.
void Matcher::evict() {
  last_clearing_ = timers_.now();
  if (!tenure_ || !books_.awaits_only_suspects()) return;
  if (claims_.review()) look_everywhere();
  const auto may_run = [this](const Backlog& backlog, const NodeBook& node) {
    return is_open(node) && is_welcome(backlog, node);
  };
  const Clearing clearing = plan_clearing(books_, turns_, claims_, timers_.now(), may_run);
  for (const auto& [number, id] : clearing.victims) {
    RARE("a need is to make way for a higher priority");
    NodeBook& node = *books_.node(number);
    node.evicted.insert(node.evictable.extract(id));
    post_.send(number, Evict{id, *tenure_});
  }
  if (clearing.promised == promised_) return;
  for (const auto& [node, priority] : promised_) books_.node(node)->promised_to = lowest_priority;
  promised_ = clearing.promised;
  for (const auto& [node, priority] : promised_) books_.node(node)->promised_to = priority;
  look_everywhere();
}

bool Matcher::fill(NodeBook& node, bool may_keep) {
  while (grants_left_ != 0 && node.free.cores != 0 && !turns_.contenders().empty()) {
    claims_.review();
    if (Backlog* wide = node.kept_for) {
      const bool is_wanted = wide->available >= wide->kept.size() &&
                             !health_.is_passed_over(*wide->demand, node.member) &&
                             !is_outranked(*wide, node);
      if (is_wanted && !(node.has_room_for(wide->demand->need) && claims_.leave_enough_for(*wide))) break;
      stop_keeping(node);
      if (is_wanted) grant(node, *wide);
      continue;
    }
    const Choice choice = choose(node);
    if (!choice.is_for_newcomer && take_from_kept_node(node, choice.backlog)) continue;
    if (choice.backlog == nullptr) break;
    if (choice.is_to_keep && !may_keep) return false;
    if (choice.is_to_keep) {
      RARE("node is kept for a wide need");
      books_.keep(node, *choice.backlog);
      claims_.drop(*choice.backlog);
      on_kept(node.member.node, true);
    } else {
      note_passing(*choice.backlog);
      grant(node, *choice.backlog);
    }
  }
  return true;
}

void Matcher::grant(NodeBook& node, Backlog& backlog) {
  const HoldId id{*tenure_, ++last_serial_};
  const Demand& asked = *backlog.asked;
  const Need& need = backlog.demand->need;
  const NodeId source = backlog.next_source;
  books_.add(id, asked, node, need.on(node.member.capacity), 0s).offered_to = source;
  turns_.offer(backlog);
  claims_.drop(backlog);
  if (backlog.kept.size() > backlog.available) stop_keeping(*books_.node(backlog.kept.back()));
  post_.send(node.member.node, Reserve{.tenure = *tenure_,
                                       .source = roster_.incarnation_of(source),
                                       .grant = {id, asked},
                                       .memory = need.memory});
  --grants_left_;
}

}  // namespace vproc::room

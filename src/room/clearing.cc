#include "room/clearing.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <set>

namespace vproc::room {
namespace {

// Of one node.
struct Space {
  Amount amount;
  Counts devices;

  bool covers(const Space& other) const {
    return amount.covers(other.amount) && room::covers(devices, other.devices);
  }
  void add(const Space& more) {
    amount = amount + more.amount;
    add_to(devices, more.devices);
  }
  void take(const Space& some) {
    amount = amount - some.amount;
    take_from(devices, some.devices);
  }
};

// The lowest priority goes first, and then what loses the least work.
struct Cost {
  int priority = lowest_priority - 1;
  double core_seconds = 0;

  void add(const Cost& more) {
    priority = std::max(priority, more.priority);
    core_seconds += more.core_seconds;
  }
  auto operator<=>(const Cost&) const = default;
};

struct Site;

struct Victim {
  HoldId id;
  Site* site;
  Space space;
  const Counts* counts;
  Cost cost;
  bool is_taken = false;
};
using Victims = std::vector<Victim*>;

struct Site {
  const NodeBook* node;
  Space spare;      // Free or being freed, and not promised.
  Victims victims;  // The cheapest first.
};

// A way to run one process.
struct Offer {
  Site* site;
  Victims victims;
  Cost cost;
};

Space space_for(const Backlog& backlog, const Site& site) {
  const Need& need = backlog.demand->need;
  return {need.on(site.node->member.capacity), need.devices};
}

bool may_evict(const Backlog& backlog, const Victim& victim) {
  return !victim.is_taken && victim.cost.priority < backlog.priority;
}

// `given` are to go in any case, for their counted things.
std::optional<Offer> offer_of(Site& site, const Backlog& backlog, const Victims& given) {
  const Space wanted = space_for(backlog, site);
  Space space = site.spare;
  for (const Victim* victim : given) {
    if (victim->site == &site) space.add(victim->space);
  }
  Victims more;
  for (Victim* victim : site.victims) {
    if (space.covers(wanted)) break;
    if (!may_evict(backlog, *victim) || std::ranges::count(given, victim) != 0) continue;
    space.add(victim->space);
    more.push_back(victim);
  }
  if (!space.covers(wanted)) return std::nullopt;

  // A large victim may have made earlier ones needless.
  Offer offer{&site, given};
  for (auto victim = more.rbegin(); victim != more.rend(); ++victim) {
    space.take((*victim)->space);
    if (space.covers(wanted)) continue;
    space.add((*victim)->space);
    offer.victims.push_back(*victim);
  }
  for (const Victim* victim : offer.victims) offer.cost.add(victim->cost);
  return offer;
}

class Planner {
 public:
  Planner(Books& books, const Turns& turns, const Claims& claims, Instant now, const MayRun& may_run);

  void find_room_for(const Backlog& backlog);

  Clearing clearing;

 private:
  // Sites by the cost of their next offer, as it was when last looked at. It can only have risen since,
  // unless a victim has gone for its counted things.
  using Ranking = std::multimap<Cost, Site*>;

  std::optional<Victims> victims_for_counts(const Backlog& backlog);
  std::optional<Offer> best_offer(const Backlog& backlog, const Victims& given, Ranking& ranking) const;
  void accept(const Offer& offer, const Backlog& backlog);

  const Claims& claims_;
  const MayRun& may_run_;
  std::deque<Site> sites_;
  std::vector<Victim> victims_;                         // The cheapest first.
  std::map<std::string, std::deque<Victim*>> holders_;  // Of each counted thing. Likewise.
  // Free or being freed, and not promised. It is below 0 if a count has been lowered.
  std::map<std::string, std::int64_t> spare_counts_;
  std::set<const Backlog*> served_;
  std::map<JobId, std::uint64_t> cores_promised_;
};

Planner::Planner(Books& books, const Turns& turns, const Claims& claims, Instant now, const MayRun& may_run)
    : claims_(claims), may_run_(may_run) {
  for (const auto& [name, total] : books.totals())
    spare_counts_[name] = std::int64_t{total} - count_in(books.booked(), name);
  for (const auto& [number, node] : books.nodes()) {
    if (node.free.cores == 0 && node.evictable.empty() && node.evicted.empty()) continue;
    Site& site = sites_.emplace_back(Site{&node, {node.free, node.free_devices}});
    for (const HoldId id : node.evicted) {
      const Booking& booking = *books.find(id);
      site.spare.add({booking.nodes.at(number), booking.demand.need.devices});
      for (const auto& [name, count] : booking.demand.need.counts) spare_counts_[name] += count;
    }
    for (const HoldId id : node.evictable) {
      const Booking& booking = *books.find(id);
      const std::optional<Priority> priority = turns.priority_of(booking.demand.job);
      if (!priority || booking.nodes.size() != 1) continue;
      const Need& need = booking.demand.need;
      const Cost cost{*priority, need.cores * std::chrono::duration<double>(now - booking.since).count()};
      victims_.push_back({id, &site, {booking.nodes.at(number), need.devices}, &need.counts, cost});
    }
  }
  std::ranges::stable_sort(victims_, std::less(), &Victim::cost);
  for (Victim& victim : victims_) {
    victim.site->victims.push_back(&victim);
    for (const auto& [name, count] : *victim.counts) holders_[name].push_back(&victim);
  }
}

// A claimant that has been promised nothing would still be first to what comes free.
std::optional<Victims> Planner::victims_for_counts(const Backlog& backlog) {
  Victims chosen;
  for (const auto& [name, count] : backlog.demand->need.counts) {
    std::int64_t lacking = count - spare_counts_.at(name);
    for (const Backlog* claimant : claims_.ahead_of(backlog)) {
      if (!served_.contains(claimant)) lacking += count_in(claimant->demand->need.counts, name);
    }
    for (const Victim* victim : chosen) lacking -= count_in(*victim->counts, name);
    std::deque<Victim*>& holders = holders_[name];
    while (!holders.empty() && holders.front()->is_taken) holders.pop_front();
    for (Victim* victim : holders) {
      if (lacking <= 0 || victim->cost.priority >= backlog.priority) break;
      if (victim->is_taken || std::ranges::count(chosen, victim) != 0) continue;
      lacking -= victim->counts->at(name);
      chosen.push_back(victim);
    }
    if (lacking > 0) return std::nullopt;
  }
  return chosen;
}

std::optional<Offer> Planner::best_offer(const Backlog& backlog, const Victims& given,
                                         Ranking& ranking) const {
  std::optional<Offer> best;
  while (!ranking.empty()) {
    const auto [cost, site] = *ranking.begin();
    const std::optional<Offer> offer = offer_of(*site, backlog, {});
    if (offer && offer->cost <= cost) {
      best = offer_of(*site, backlog, given);
      break;
    }
    ranking.erase(ranking.begin());
    if (offer) ranking.emplace(offer->cost, site);
  }
  for (const Victim* victim : given) {
    if (!may_run_(backlog, *victim->site->node)) continue;
    std::optional<Offer> offer = offer_of(*victim->site, backlog, given);
    if (offer && (!best || offer->cost <= best->cost)) best = std::move(offer);
  }
  return best;
}

void Planner::accept(const Offer& offer, const Backlog& backlog) {
  for (Victim* victim : offer.victims) {
    victim->is_taken = true;
    victim->site->spare.add(victim->space);
    for (const auto& [name, count] : *victim->counts) spare_counts_[name] += count;
    clearing.victims.emplace_back(victim->site->node->member.node, victim->id);
  }
  offer.site->spare.take(space_for(backlog, *offer.site));
  for (const auto& [name, count] : backlog.demand->need.counts) spare_counts_[name] -= count;
  clearing.promised[offer.site->node->member.node] = backlog.priority;
  served_.insert(&backlog);
}

void Planner::find_room_for(const Backlog& backlog) {
  Ranking ranking;
  for (Site& site : sites_) {
    const std::optional<Offer> offer = offer_of(site, backlog, {});
    if (offer && may_run_(backlog, *site.node)) ranking.emplace(offer->cost, &site);
  }
  const std::uint32_t cores = backlog.demand->need.cores;
  std::uint64_t& promised = cores_promised_[backlog.demand->job];
  for (std::uint32_t left = backlog.available; left != 0 && promised + cores <= backlog.cores_left; --left) {
    const std::optional<Victims> given = victims_for_counts(backlog);
    const std::optional<Offer> offer = given ? best_offer(backlog, *given, ranking) : std::nullopt;
    if (!offer) return;
    accept(*offer, backlog);
    promised += cores;
  }
}

}  // namespace

Clearing plan_clearing(Books& books, Turns& turns, const Claims& claims, Instant now, const MayRun& may_run) {
  const auto has_any = [](const auto& entry) {
    return !entry.second.evictable.empty() || !entry.second.evicted.empty();
  };
  if (!turns.has_work_above(0) || std::ranges::none_of(books.nodes(), has_any)) return {};
  Planner planner(books, turns, claims, now, may_run);
  for (const Turns::Contender& contender : turns.contenders()) {
    if (contender.priority <= 0) break;
    for (const Backlog* backlog : contender.user->lineup) {
      const Counts& counts = backlog->demand->need.counts;
      if (counts.empty() || (books.is_complete() && books.has_in_all(counts)))
        planner.find_room_for(*backlog);
    }
  }
  return std::move(planner.clearing);
}

}  // namespace vproc::room

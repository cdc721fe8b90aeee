#include "room/books.h"

namespace vproc::room {
namespace {

// A need is moved only once it has run for longer than its memory would take to copy.
constexpr std::uint64_t bytes_copied_per_ms = 256 << 10;

std::uint64_t count_of(const Counts& counts, const std::string& name) {
  const auto found = counts.find(name);
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

Demand Booking::as_granted() const {
  Demand granted = demand;
  granted.need.memory = nodes.begin()->second.memory;
  return granted;
}

void Books::clear() {
  nodes_.clear();
  bookings_.clear();
  kept_.clear();
  booked_.clear();
  awaited_.clear();
}

std::vector<NodeId> Books::follow_view(Tenure tenure) {
  totals_ = counts_in(roster_.view());
  std::vector<NodeId> opened;
  for (const Member& member : roster_.view().members) {
    if (NodeBook* known = node(member.node)) {
      known->member = member;
      continue;
    }
    nodes_[member.node] = {member, Amount::of(member.capacity)};
    opened.push_back(member.node);
    if (member.since < tenure) awaited_.insert(member.node);
  }
  return opened;
}

void Books::note_report(NodeBook& node) {
  node.has_reported = true;
  awaited_.erase(node.member.node);
}

// Each tells of its own part of the machine's failures. On a farm of one machine, those decide nothing.
bool Books::is_known(const NodeBook& node) const {
  if (!node.has_reported || is_complete() || roster_.machines().count() == 1) return node.has_reported;
  return std::ranges::none_of(roster_.machines().nodes_beside(node.member.node), [this](NodeId other) {
    return awaited_.contains(other) && !roster_.is_suspect(other);
  });
}

void Books::close(NodeId node) {
  nodes_.erase(node);
  awaited_.erase(node);
}

void Books::end_offers_to(const NodeSet& dead) {
  for (auto& [id, booking] : bookings_) {
    if (dead.test(number_of(booking.offered_to))) booking.offered_to = no_node;
  }
}

NodeBook* Books::node(NodeId id) {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : &found->second;
}

Booking* Books::find(HoldId id) {
  const auto found = bookings_.find(id);
  return found == bookings_.end() ? nullptr : &found->second;
}

Booking& Books::add(HoldId id, const Demand& demand, NodeBook& node, Amount amount, Duration age) {
  const auto [entry, is_new] = bookings_.try_emplace(id, Booking{demand, timers_.now() - age});
  Booking& booking = entry->second;
  if (is_new) book_counts(demand.need.counts);
  if (!booking.nodes.try_emplace(node.member.node, amount).second) return booking;
  node.free = node.free - amount;
  node.holds.insert(id);
  turns_.add_held(booking.demand, amount);
  return booking;
}

bool Books::remove(HoldId id, NodeBook& node) {
  Booking& booking = bookings_.at(id);
  for (const auto& [at, amount] : booking.nodes) {
    if (nodes_.at(at).leaving == id) nodes_.at(at).leaving.reset();
  }
  std::erase_if(node.movable, [id](const Obstacle& obstacle) { return obstacle.id == id; });
  const Amount amount = booking.nodes.extract(node.member.node).mapped();
  node.free = node.free + amount;
  node.holds.erase(id);
  node.last_change = timers_.now();
  node.is_stuck = false;
  turns_.remove_held(booking.demand, amount);
  if (!booking.nodes.empty()) return false;
  const Counts counts = std::move(bookings_.extract(id).mapped().demand.need.counts);
  return_counts(counts);
  return !counts.empty();
}

void Books::vacate(HoldId id, NodeBook& node) {
  Booking& booking = bookings_.at(id);
  const Amount amount = std::exchange(booking.nodes.at(node.member.node), {});
  std::erase_if(node.movable, [id](const Obstacle& obstacle) { return obstacle.id == id; });
  node.free = node.free + amount;
  node.last_change = timers_.now();
  node.is_stuck = false;
  turns_.remove_held(booking.demand, amount);
  booking.demand.need = booking.demand.need.counts_alone();
}

void Books::keep(NodeBook& node, Backlog& backlog) {
  node.kept_for = &backlog;
  node.kept_since = node.last_change = timers_.now();
  backlog.kept.push_back(node.member.node);
  backlog.cores_passed = 0;
  kept_.push_back(&node);
  for (const HoldId id : node.holds) {
    const Booking& booking = bookings_.at(id);
    const Need need = booking.as_granted().need;
    const Duration copying = 1ms * (need.memory / bytes_copied_per_ms);
    if (!booking.was_asked_to_move && need.cores != 0 && need.cores < backlog.demand->need.cores)
      node.movable.push_back({id, need.cores, need.memory, booking.since + copying});
  }
  turns_.add_kept(*backlog.demand, backlog.demand->need.on(node.member.capacity));
}

void Books::stop_keeping(NodeBook& node) {
  Backlog& backlog = *std::exchange(node.kept_for, nullptr);
  std::erase(backlog.kept, node.member.node);
  std::erase(kept_, &node);
  node.movable.clear();
  turns_.remove_kept(*backlog.demand, backlog.demand->need.on(node.member.capacity));
}

void Books::book_counts(const Counts& counts) {
  for (const auto& [name, count] : counts) booked_[name] += count;
}

void Books::return_counts(const Counts& counts) {
  for (const auto& [name, count] : counts) booked_.at(name) -= count;
}

std::uint64_t Books::total_of(const std::string& name) const { return count_of(totals_, name); }

bool Books::has_in_all(const Counts& counts) const {
  return std::ranges::all_of(counts,
                             [this](const auto& wanted) { return wanted.second <= total_of(wanted.first); });
}

std::uint64_t Books::free_of(const std::string& name) const {
  if (!is_complete()) return 0;
  return total_of(name) - std::min(total_of(name), count_of(booked_, name));
}

Duration Books::mean_age() const {
  Duration sum{};
  const auto count = static_cast<Duration::rep>(bookings_.size());
  for (const auto& [id, booking] : bookings_) sum += (timers_.now() - booking.since) / count;
  return sum;
}

Occupancy Books::occupancy() const {
  Occupancy occupancy;
  for (const auto& [id, booking] : bookings_) {
    for (const auto& [node, amount] : booking.nodes) occupancy.nodes[node] = occupancy.nodes[node] + amount;
    for (const auto& [name, count] : booking.demand.need.counts) occupancy.counts[name] += count;
  }
  for (const auto& [id, node] : nodes_) {
    if (node.is_short) occupancy.short_of_memory.insert(id);
  }
  return occupancy;
}

}  // namespace vproc::room

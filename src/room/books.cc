#include "room/books.h"

namespace vproc::room {
namespace {

// A need is moved only once it has run for longer than its memory would take to copy.
constexpr std::uint64_t bytes_copied_per_ms = 256 << 10;

std::chrono::milliseconds start_of(const Booking& booking) {
  return std::chrono::floor<std::chrono::milliseconds>(booking.since.time_since_epoch());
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
  sum_of_starts_ = {};
  liens_.clear();
  kept_.clear();
  booked_.clear();
  awaited_.clear();
}

std::vector<NodeId> Books::follow_view(Tenure tenure) {
  totals_ = counts_in(roster_.view());
  std::vector<NodeId> opened;
  for (const Member& member : roster_.view().members) {
    // Devices are always counted, so that a count which is set later covers those that are held or awaited.
    for (const auto& [kind, count] : member.capacity.devices.or_blank())
      totals_.try_emplace(kind, UINT32_MAX);
    if (NodeBook* known = node(member.node)) {
      known->member = member;
      continue;
    }
    nodes_[member.node] = {member, Amount::of(member.capacity), member.capacity.devices.or_blank()};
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

bool Books::awaits_only_suspects() const {
  return std::ranges::all_of(awaited_, [this](NodeId node) { return roster_.is_suspect(node); });
}

void Books::close(NodeId node) {
  nodes_.erase(node);
  awaited_.erase(node);
  for (auto lien = liens_.begin(); lien != liens_.end();) lift_lien(lien++->first, node);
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
  if (is_new) {
    if (!liens_.contains(id)) add_to(booked_, demand.need.counts);
    sum_of_starts_ += start_of(booking);
    booking.granted_at = turns_.add_need(demand);
  }
  if (!booking.nodes.try_emplace(node.member.node, amount).second) return booking;
  node.free = node.free - amount;
  take_from(node.free_devices, booking.demand.need.devices);
  node.holds.insert(id);
  if (demand.allows_eviction && amount != Amount()) node.evictable.insert(id);
  turns_.add_held(booking.demand, booking.granted_at, amount);
  return booking;
}

void Books::free_room(HoldId id, const Booking& booking, NodeBook& node, Amount amount) {
  std::erase_if(node.movable, [id](const Obstacle& obstacle) { return obstacle.id == id; });
  node.evictable.erase(id);
  node.evicted.erase(id);
  node.free = node.free + amount;
  node.last_change = timers_.now();
  node.is_stuck = false;
  turns_.remove_held(booking.demand, booking.granted_at, amount);
}

bool Books::remove(HoldId id, NodeBook& node) {
  Booking& booking = bookings_.at(id);
  for (const auto& [at, amount] : booking.nodes) {
    if (nodes_.at(at).leaving == id) nodes_.at(at).leaving.reset();
  }
  free_room(id, booking, node, booking.nodes.extract(node.member.node).mapped());
  add_to(node.free_devices, booking.demand.need.devices);
  node.holds.erase(id);
  if (!booking.nodes.empty()) return false;
  turns_.remove_need(booking.demand);
  sum_of_starts_ -= start_of(booking);
  const Counts counts = std::move(bookings_.extract(id).mapped().demand.need.counts);
  if (liens_.contains(id)) return false;
  take_from(booked_, counts);
  return !counts.empty();
}

void Books::add_lien(HoldId id, NodeId owner, const Counts& counts) {
  if (!has_counts_of(id)) add_to(booked_, counts);
  liens_.try_emplace(id, Lienholders{counts}).first->second.nodes.insert(owner);
}

void Books::lift_lien(HoldId id, NodeId owner) {
  const auto lien = liens_.find(id);
  if (lien == liens_.end() || lien->second.nodes.erase(owner) == 0 || !lien->second.nodes.empty()) return;
  if (!bookings_.contains(id)) take_from(booked_, lien->second.counts);
  liens_.erase(lien);
}

void Books::vacate(HoldId id, NodeBook& node) {
  Booking& booking = bookings_.at(id);
  free_room(id, booking, node, std::exchange(booking.nodes.at(node.member.node), {}));
  turns_.remove_need(booking.demand);
  booking.demand.need = booking.demand.need.without_room();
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
    if (!booking.was_asked_to_move && need.cores != 0 && need.cores < backlog.demand->need.cores &&
        need.devices.empty())
      node.movable.push_back({id, need.cores, need.memory, booking.since + copying});
  }
  turns_.add_kept(backlog, backlog.demand->need.on(node.member.capacity));
}

void Books::stop_keeping(NodeBook& node) {
  Backlog& backlog = *std::exchange(node.kept_for, nullptr);
  std::erase(backlog.kept, node.member.node);
  std::erase(kept_, &node);
  node.movable.clear();
  turns_.remove_kept(backlog, backlog.demand->need.on(node.member.capacity));
}

std::uint64_t Books::total_of(const std::string& name) const { return count_in(totals_, name); }

bool Books::has_in_all(const Counts& counts) const { return covers(totals_, counts); }

std::uint64_t Books::free_of(const std::string& name) const {
  if (!is_complete()) return 0;
  return total_of(name) - std::min<std::uint64_t>(total_of(name), count_in(booked_, name));
}

Duration Books::mean_age() const {
  if (bookings_.empty()) return {};
  return timers_.now().time_since_epoch() - sum_of_starts_ / static_cast<std::int64_t>(bookings_.size());
}

Occupancy Books::occupancy() const {
  Occupancy occupancy;
  for (const auto& [id, booking] : bookings_) {
    const Need& need = booking.demand.need;
    Amount& of_account = occupancy.accounts[std::string(account_name(booking.demand.account))].held;
    for (const auto& [node, amount] : booking.nodes) {
      occupancy.nodes[node] = occupancy.nodes[node] + amount;
      of_account = of_account + amount;
      if (!need.devices.empty()) add_to(occupancy.devices[node], need.devices);
    }
    add_to(occupancy.counts, need.counts);
  }
  for (const auto& [id, lien] : liens_) {
    if (!bookings_.contains(id)) add_to(occupancy.counts, lien.counts);
  }
  turns_.count_waiting(occupancy);
  for (const auto& [id, node] : nodes_) {
    if (node.is_short) occupancy.short_of_memory.insert(id);
  }
  return occupancy;
}

}  // namespace vproc::room

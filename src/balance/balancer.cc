#include "balance/balancer.h"

#include <algorithm>
#include <utility>

namespace vproc::balance {
namespace {

constexpr std::uint32_t one_core = Load::one_core;
constexpr int patience_beats = 4;  // Outlasts a launch, while the mean is still catching up.
constexpr int rest_beats = 10;
constexpr Duration beat = MembershipTiming{}.heartbeat;
constexpr Duration refusal_memory = 60s;
constexpr Duration need_refusal_memory = 5s;  // Room for it may soon come free.

constexpr std::uint64_t bytes_of_a_move = 32 << 20;  // A process is large if it has more.
constexpr std::uint64_t bytes_copied_in_a_beat = 128
                                                 << 20;  // At half the speed of a farm's usual link, or less.
// Moves that share a link are each slow, and their programs are then slowed too.
constexpr std::uint64_t most_bytes_leaving = std::uint64_t{1} << 30;

bool is_large(const Resident& process) { return process.bytes > bytes_of_a_move; }
Duration time_to_copy(std::uint64_t bytes) {
  return beat * static_cast<std::int64_t>(bytes / bytes_copied_in_a_beat);
}

constexpr std::uint32_t excess(std::uint32_t amount, std::uint32_t limit) {
  return amount > limit ? amount - limit : 0;
}

}  // namespace

struct Balancer::AskRoom {
  static constexpr std::string_view name = "AskRoom";
  std::uint64_t round;
  Weight weight;
  std::uint32_t count;
  Load load;            // The asker's.
  std::uint64_t bytes;  // Of all the processes that it may send.
};
struct Balancer::Room {
  static constexpr std::string_view name = "Room";
  std::uint64_t round;
  std::uint32_t count;
};

Balancer::Balancer(Roster& roster, Timers& timers, Post& post, Residents& residents)
    : roster_(roster), timers_(timers), post_(post), residents_(residents) {
  post.on<AskRoom>([this](Incarnation from, const AskRoom& ask) {
    if (const std::uint32_t count = room_for(ask))
      post_.send(from, Room{ask.round, count}, Urgency::prompt, Bearing::none());
  });
  post.on<Room>([this](Incarnation from, const Room& room) { fill(from.node, room); });
}

Load Balancer::measure(const LoadHints& hints) {
  hints_ = hints;
  const std::vector<Resident> earlier = std::exchange(running_, residents_.running());
  hungry_.clear();
  std::ranges::set_intersection(running_, earlier, std::back_inserter(hungry_), {}, &Resident::pid,
                                &Resident::pid);
  std::erase_if(hungry_, [this](const Resident& one) { return leaving_.contains(one.pid); });
  const auto since_before = std::exchange(hungry_since_, {});
  for (const Resident& one : hungry_) {
    if (!is_large(one)) continue;
    const auto known = since_before.find(one.pid);
    hungry_since_[one.pid] = known != since_before.end() ? known->second : timers_.now();
  }

  const Load now = load();
  heavy_beats_ = now.is_well_above(hints_.mean) ? std::min(heavy_beats_ + 1, patience_beats) : 0;
  if (resting_beats_ > 0) --resting_beats_;
  if (heavy_beats_ == patience_beats && Load{.processes = now.processes}.is_well_above(hints_.mean)) {
    thinning_ = true;
  }
  // Moves inflate the mean for a while, since their source reports before them and their destination after.
  calm_beats_ = surplus(Weight::processes) == 0 ? std::min(calm_beats_ + 1, patience_beats) : 0;
  if (calm_beats_ == patience_beats) thinning_ = false;
  return load();
}

// Only the hungry count as busy: a burst of short-lived processes is over before it could be moved.
Load Balancer::load() const {
  const Member* self = roster_.find(roster_.here());
  return {.processes = static_cast<std::uint32_t>(residents_.count()),
          .busy = static_cast<std::uint32_t>(hungry_.size() + residents_.cores_held()) * one_core,
          .shedding = resting_beats_ == 0 && (thinning_ || heavy_beats_ > 0),
          .size = (self != nullptr ? self->capacity.cores : 1) * one_core,
          .spare_mib = static_cast<std::int32_t>(
              std::clamp<std::int64_t>(residents_.spare_memory() >> 20, INT32_MIN, INT32_MAX))};
}

bool Balancer::wants_review() const {
  return settings_.enabled && !hints_.light.empty() && (is_heavy() || could_shed_memory());
}

bool Balancer::is_heavy() const {
  return resting_beats_ == 0 && (surplus(Weight::processes) > 0 || heavy_beats_ == patience_beats);
}

bool Balancer::could_shed_memory() const {
  return residents_.spare_memory() < 0 && leaving_.empty() &&
         (residents_.is_machine_short() || roomiest_peer().load.spare_mib > 0);
}

const PeerLoad& Balancer::roomiest_peer() const {
  return *std::ranges::max_element(hints_.light, {},
                                   [](const PeerLoad& peer) { return peer.load.spare_mib; });
}

std::uint32_t Balancer::surplus(Weight weight) const {
  const Load& mean = hints_.mean;
  if (weight == Weight::processes) {
    return thinning_ ? excess(load().processes, mean.processes + mean.processes / 16 + 2) : 0;
  }
  const Load hunger{.busy = load().busy, .size = load().size};
  return hunger.is_well_above(mean)
             ? (hunger.busy - std::max(hunger.busy_like(mean), one_core) + one_core / 2) / one_core
             : 0;
}

// The nodes that are shedding divide the cluster's rate among them.
void Balancer::earn_moves() {
  const double share = settings_.moves_per_minute * (std::chrono::duration<double>(beat) / 1min) /
                       std::max<std::uint32_t>(hints_.shedding, 1);
  allowance_ = std::min(allowance_ + share, share + 1);
}

void Balancer::review() {
  if (!wants_review()) return;
  earn_moves();
  if (allowance_ < 1) return;
  std::erase_if(left_alone_until_, [&](const auto& entry) { return entry.second <= timers_.now(); });
  if (could_shed_memory() && shed_memory()) return;
  if (is_heavy() && !ask_for_room(Weight::busy) && !ask_for_room(Weight::processes)) {
    resting_beats_ = rest_beats;
    thinning_ = false;
  }
}

// How long a process has been busy is the best guess at how long it will go on.
bool Balancer::is_worth_moving(const Resident& process, Weight weight) const {
  if (process.pinned || process.is_tenant || left_alone_until_.contains(process.pid)) return false;
  if (!is_large(process)) return true;
  const auto since = hungry_since_.find(process.pid);
  return weight == Weight::busy && since != hungry_since_.end() &&
         timers_.now() - since->second >= time_to_copy(process.bytes);
}

bool Balancer::ask_for_room(Weight weight) {
  const std::uint32_t count = std::min(surplus(weight), static_cast<std::uint32_t>(allowance_));
  if (count == 0) return false;
  std::vector<Resident> movable = weight == Weight::busy ? hungry_ : residents_.all();
  std::erase_if(movable, [&](const Resident& one) { return !is_worth_moving(one, weight); });
  std::ranges::stable_sort(movable, std::greater(),
                           [](const Resident& one) { return std::pair(one.bytes, one.costly); });
  std::uint64_t bytes = 0;
  for (const auto& [pid, size] : leaving_) bytes += size;
  std::size_t taken = 0;
  for (; taken < std::min<std::size_t>(count, movable.size()); ++taken) {
    const Resident& next = movable[movable.size() - 1 - taken];
    if (!is_large(next)) continue;
    if (bytes > 0 && bytes + next.bytes > most_bytes_leaving) break;
    bytes += next.bytes;
  }
  candidates_.assign(movable.end() - static_cast<std::ptrdiff_t>(taken), movable.end());
  if (candidates_.empty() && !movable.empty()) return true;  // Their turn comes when the others have left.
  if (candidates_.empty()) return false;

  // Each is asked for its part, so that little room is promised and then not used.
  const std::size_t part = (taken + hints_.light.size() - 1) / hints_.light.size();
  const AskRoom ask{++round_, weight, static_cast<std::uint32_t>(part), load(), bytes};
  for (const PeerLoad& peer : hints_.light) post_.send(peer.node, ask, Urgency::prompt, Bearing::none());
  return true;
}

// One at a time, the largest that the other node could take.
bool Balancer::shed_memory() {
  const PeerLoad& peer = roomiest_peer();
  std::vector<Resident> movable = residents_.all();
  std::erase_if(movable, [&](const Resident& one) {
    if (one.pinned || !is_large(one) || left_alone_until_.contains(one.pid)) return true;
    return one.is_tenant ? !residents_.is_machine_short()
                         : std::cmp_greater_equal(one.bytes >> 20, peer.load.spare_mib);
  });
  if (movable.empty()) return false;
  const Resident chosen =
      std::ranges::max(movable, {}, [](const Resident& one) { return std::pair(!one.is_tenant, one.bytes); });
  if (chosen.is_tenant) {
    send(chosen, no_node);
  } else {
    candidates_ = {chosen};
    post_.send(peer.node, AskRoom{++round_, Weight::memory, 1, load(), chosen.bytes}, Urgency::prompt,
               Bearing::none());
  }
  return true;
}

// Never so much that this node ends up heavier than the asker, or the move would be made again in reverse.
std::uint32_t Balancer::room_for(const AskRoom& ask) {
  if (!settings_.enabled || roster_.is_draining(roster_.here())) return 0;
  std::erase_if(promises_, [&](const Promise& promise) { return promise.until <= timers_.now(); });
  Load expected = load();
  std::uint64_t bytes = ask.bytes;
  for (const Promise& promise : promises_) {
    bytes += promise.bytes;
    expected.processes += promise.count;
    if (promise.weight == Weight::busy) expected.busy += promise.count * one_core;
  }
  const std::int64_t spare = residents_.spare_memory();
  if (residents_.is_machine_short() || (ask.bytes > 0 && std::cmp_greater(bytes, spare))) return 0;
  const auto room = [](std::uint32_t own, std::uint32_t fair, std::uint32_t theirs) {
    return std::min(excess(fair, own), excess(theirs, own) / 2);
  };
  const std::uint32_t cores =
      room(expected.busy, expected.busy_like(hints_.mean) + one_core - 1, expected.busy_like(ask.load)) /
      one_core;
  // Half of it at a time, in case the mean is inflated.
  const std::uint32_t places =
      (room(expected.processes, hints_.mean.processes + 1, ask.load.processes) + 1) / 2;
  std::uint32_t count = ask.count;
  if (ask.weight != Weight::memory) count = std::min(count, ask.weight == Weight::busy ? cores : places);
  // An arrival counts as hungry only after two heartbeats.
  const Duration life = ask.weight == Weight::processes ? beat / 2 : 3 * beat + time_to_copy(ask.bytes);
  if (count > 0) promises_.push_back({timers_.now() + life, ask.weight, count, ask.bytes});
  return count;
}

void Balancer::fill(NodeId node, const Room& room) {
  if (room.round != round_ || !settings_.enabled) return;
  for (std::uint32_t left = room.count; left > 0 && !candidates_.empty(); --left) {
    const Resident next = candidates_.back();
    candidates_.pop_back();
    send(next, node);
  }
}

void Balancer::send(const Resident& process, NodeId node) {
  const Pid pid = process.pid;
  allowance_ -= std::max(1.0, static_cast<double>(process.bytes) / bytes_of_a_move);
  if (is_large(process)) leaving_[pid] = process.bytes;
  left_alone_until_[pid] = timers_.now() + (process.is_tenant ? need_refusal_memory : refusal_memory);
  residents_.move(pid, node, [this, pid](const MoveResult& result) {
    leaving_.erase(pid);
    if (result) ++moves_made_;
    if (result || result.error().error != Error::refused) left_alone_until_.erase(pid);
  });
}

}  // namespace vproc::balance

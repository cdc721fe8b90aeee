#include "link/links.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/bulk_room.h"
#include "base/invariant.h"
#include "link/detours.h"
#include "link/gateways.h"

namespace vproc {
namespace {

constexpr std::size_t most_held = 32 << 20;  // Beyond it packets are dropped, and so sent again later.
constexpr std::size_t small_piece = 2 << 10;
constexpr std::uint32_t patient_probes = 9;  // They take about 10 s.
constexpr std::uint32_t single_detours = 3;  // Up to this probe, one is tried at a time.
constexpr std::uint32_t free_probes = 2;     // Enough to go round two silent corners.
constexpr Duration search_pause = 250ms;
constexpr Duration way_out_pause = 2s;
constexpr std::size_t most_by_way_out = 32;  // Peers that are probed through it at a time.
constexpr Duration longest_usual_wait = 5s;
constexpr Duration sparing_pause = 8s;  // Between probes of a peer that is late or a suspect.
constexpr Duration look_at_spared = 250ms;
constexpr Duration long_stall = 15s;
constexpr Duration strain_span = 5s;

struct Piece {
  PacketKind kind;
  std::string bytes;
};

std::string padding(std::size_t size) { return std::string(std::min(size, jumbo_frame), '\0'); }

// Even an empty piece takes room in the window, which therefore bounds memory at both ends.
std::size_t cost_of(std::string_view piece) { return piece.size() + sizeof(Piece); }

}  // namespace

struct Links::Peer {
  Peer(Links& links, Incarnation incarnation)
      : who(incarnation),
        probe_timer(links.timers_, [this, &links] { links.on_silence(*this); }),
        ack_timer(links.timers_, [this, &links] { links.acknowledge(*this); }) {}

  Incarnation who;

  // Sending. `queue` starts at piece `acknowledged`; its first `in_flight` pieces have been sent.
  std::vector<Piece> queue;
  std::uint64_t acknowledged = 0;
  std::size_t in_flight = 0, bytes_in_flight = 0;
  Way detour;               // One that answered when the usual way did not.
  Timer probe_timer;        // Set while anything is in flight, unless it has a `place`.
  Instant waiting_since{};  // For an acknowledgement, while anything is in flight.
  Instant probed_at{};
  std::uint32_t silent_probes = 0;
  std::uint32_t searches = 0;
  std::size_t spent = 0;  // Of the ration, on those probes.
  std::optional<PlaceInLine> place;
  std::uint64_t round = 0;        // Of the latest probe.
  std::uint64_t first_open = 1;   // Answers to earlier rounds are stale.
  std::uint64_t sent_before = 0;  // How many pieces had been sent before round `first_open`.
  Instant retry_direct{};
  Instant wary_until{};
  Way taken;  // By the first piece that was sent since none was in flight, or by the latest resend.
  bool has_lost_connection = false;  // Since then.
  Way shared;                        // Taken by the first piece in flight, or by the latest probe.
  Way doubted;                       // The shared way that last kept us waiting,
  Instant doubted_at{};
  bool is_blocked = false;  // and whether a node on one has said that it cannot pass our probes on.
  std::size_t toll = 0;     // What shared ways have cost, in small pieces, in the span that ends then.
  Instant toll_ends{};

  // Receiving.
  std::uint64_t received = 0;
  std::string partial;  // The pieces so far of an unfinished batch.
  absl::btree_map<std::uint64_t, Piece> early;
  std::size_t early_bytes = 0, bytes_to_ack = 0;
  Way way_back;   // Of the latest piece,
  Way probed_by;  // and of a probe since then.
  Timer ack_timer;
};

Links::Links(Roster& roster, Timers& timers, Post& post, const LinkOptions& options, LinkHooks hooks)
    : roster_(roster), timers_(timers), post_(post), options_(options), hooks_(std::move(hooks)) {
  roster.on_change([this](const ViewChange& change) { forget_the_dead(change); });
  post.check_acknowledgements_by(unacknowledged_);
  post.check_obstruction_by([this] {
    return std::ranges::any_of(stalls(timers_.now(), long_stall),
                               [this](const Stall& stall) { return is_walled_off(peer_at(stall.peer)); });
  });
}

void Links::forget_the_dead(const ViewChange& change) {
  const auto has_died = [&](const Way& way) {
    return way.has_any([&](NodeId relay) { return change.has_died(relay); });
  };
  if (change.died.none()) return;
  unacknowledged_ &= ~change.died;
  for (auto& peer : peers_) {
    if (peer != nullptr && change.has_died(peer->who.node)) {
      in_flight_ -= peer->in_flight;
      end_silence(*peer);
      peer.reset();
    }
    if (peer == nullptr) continue;
    if (!has_died(peer->detour) && !has_died(peer->shared)) continue;
    peer->detour = peer->doubted = {};
    end_silence(*peer);
    if (peer->in_flight != 0) peer->probe_timer.set(0s);
  }
}

Links::~Links() = default;

Links::Peer& Links::peer_at(NodeId node) {
  if (number_of(node) >= peers_.size()) peers_.resize(number_of(node) + 1);
  auto& peer = peers_[number_of(node)];
  if (peer == nullptr) peer = std::make_unique<Peer>(*this, roster_.incarnation_of(node));
  return *peer;
}

void Links::emit(Peer& peer, PacketKind kind, const Way& way, std::uint64_t sequence,
                 std::string_view payload) {
  outgoing_.push({kind, roster_.self(), peer.who, way, roster_.view().number, peer.received, sequence},
                 payload);
  peer.ack_timer.cancel();
  peer.bytes_to_ack = 0;
}

// Rounds up, so that the timers of many peers share one wake-up.
void Links::set_loosely(Timer& timer, Duration from_now) const {
  const Duration grain = std::min(options_.ack_delay, from_now) / 8;
  const Duration phase = grain * (number_of(roster_.here()) % 16) / 16;  // Nodes may share a clock.
  timer.set(from_now + grain - (timers_.now().time_since_epoch() + from_now + phase) % grain);
}

Duration Links::patience_with(const Peer& peer) const {
  if (!peer.shared.is_direct() && peer.silent_probes == 0) return options_.shared_patience;
  return timers_.now() < peer.wary_until ? options_.wary_patience : options_.patience;
}

// Many probes have lately been in vain. If that is because all peers are slow, the next ones wait for them.
Duration Links::extra_patience() const {
  return timers_.now() < strained_until_ ? 2 * usual_wait_ : Duration();
}

bool Links::is_farm_slow() const { return extra_patience() > 2 * options_.patience; }

std::size_t Links::unacknowledged() const {
  std::size_t count = 0;
  for (const auto& peer : peers_) count += peer ? peer->queue.size() : 0;
  return count;
}

std::vector<Stall> Links::stalls(Instant now, Duration least) const {
  std::vector<Stall> stalls;
  if (in_flight_ == 0) return stalls;
  for (const NodeId node : nodes_in(unacknowledged_)) {
    const auto& peer = peers_[number_of(node)];
    if (peer->in_flight == 0 || now - peer->waiting_since < least) continue;
    const NodeId hop = peer->shared.is_direct() ? peer->doubted.first : peer->shared.first;
    stalls.push_back({peer->who.node, now - peer->waiting_since, hop, peer->is_blocked});
  }
  return stalls;
}

void Links::flush() {
  post_.flush([this](NodeId to, std::string batch) { enqueue(peer_at(to), std::move(batch)); });
  std::vector<NodeId> expected = post_.take_expected();
  std::erase(expected, roster_.here());
  if (options_.grid.is_used(roster_))
    expected_.add(expected);  // Gateways add no crossing, and a corner does.
}

// The probe makes the transport connect.
void Links::connect_to(NodeId node) {
  if (roster_.is_up(node) && !roster_.is_late(node) && !roster_.is_suspect(node))
    emit(peer_at(node), PacketKind::probe, {}, 0);
}

void Links::enqueue(Peer& peer, std::string batch) {
  unacknowledged_.set(number_of(peer.who.node));
  std::size_t offset = 0;
  for (; batch.size() - offset > options_.piece_size; offset += options_.piece_size)
    peer.queue.push_back({PacketKind::piece, batch.substr(offset, options_.piece_size)});
  peer.queue.push_back({PacketKind::last_piece, offset == 0 ? std::move(batch) : batch.substr(offset)});
  fill_window(peer);
  if (!peer.detour.is_direct() && may_explore()) retry_direct_way(peer);
}

void Links::retry_direct_way(Peer& peer) {
  if (timers_.now() < peer.retry_direct) return;
  peer.retry_direct = timers_.now() + options_.longest_back_off;
  pay_for_probe(jumbo_frame);
  pay_for_dial(peer.who.node);
  // Round 0 tests the way, and says nothing of losses.
  emit(peer, PacketKind::probe, {}, 0, padding(jumbo_frame));
}

void Links::fill_window(Peer& peer) {
  if (peer.in_flight == 0) peer.waiting_since = timers_.now();
  for (; peer.in_flight < peer.queue.size() && peer.bytes_in_flight < options_.window; ++peer.in_flight) {
    const Way shared = peer.bytes_in_flight < options_.most_by_shared_way ? way_for_piece(peer) : Way{};
    send_piece(peer, peer.in_flight, shared);
    peer.bytes_in_flight += cost_of(peer.queue[peer.in_flight].bytes);
    ++counters_.pieces_sent;
    ++in_flight_;
  }
  if (peer.in_flight != 0 && !peer.probe_timer.is_set() && !peer.place)
    set_loosely(peer.probe_timer, patience_with(peer) + extra_patience());
}

bool Links::is_open(const Way& way) const {
  return !way.has_any([this](NodeId relay) { return !roster_.is_up(relay); });
}

// Direct if there is none, or the peer has a better way.
Way Links::shared_way_to(const Peer& peer) const {
  const NodeId to = peer.who.node;
  if (!peer.detour.is_direct() || hooks_.is_connected(to)) return {};
  if (options_.grid.is_used(roster_)) return {options_.grid.corner(roster_, to, peer.doubted.first)};
  const bool is_doubted = timers_.now() < peer.doubted_at + options_.gateway_doubt;
  return way_by_gateways(roster_, to, is_doubted ? peer.doubted : Way{});
}

// If both corners are suspects, so are many nodes, and each that has a word for all would connect to most.
Way Links::way_for_piece(const Peer& peer) const {
  const Way shared = shared_way_to(peer);
  const bool lacks_corner = shared.is_direct() && peer.detour.is_direct() && options_.grid.is_used(roster_) &&
                            needs_dial(peer.who.node);
  return lacks_corner ? options_.grid.zigzag(roster_, peer.who.node, 0) : shared;
}

void Links::send_piece(Peer& peer, std::size_t index, const Way& shared) {
  const Piece& piece = peer.queue[index];
  const Way& way = shared.is_direct() ? peer.detour : shared;
  emit(peer, piece.kind, way, peer.acknowledged + index, piece.bytes);
  if (index == 0) {
    peer.shared = shared;
    peer.taken = way;
    peer.has_lost_connection = false;
  }
  if (shared.is_direct()) return;
  RARE("link: piece goes by a shared way");
  if (index == peer.in_flight) pay_toll(peer, piece.bytes.size());  // A resend opens no connection.
  // With no suspects, it is the grid itself that has no corner for this pair, and that will last.
  if (shared.second != no_node && options_.grid.is_used(roster_) && roster_.suspects().none() &&
      may_explore())
    post_.expect(peer.who.node);
}

// Pieces keep to the shared way until the transport has connected.
void Links::pay_toll(Peer& peer, std::size_t bytes) {
  if (timers_.now() >= peer.toll_ends) {
    peer.toll = 0;
    peer.toll_ends = timers_.now() + options_.toll_span;
  }
  const std::size_t before = std::exchange(peer.toll, peer.toll + 1 + bytes / small_piece);
  if (before >= options_.worth_a_connection || peer.toll < options_.worth_a_connection) return;
  RARE("link: a busy pair connects");
  connect_to(peer.who.node);
}

void Links::take_ack(Peer& peer, std::uint64_t acknowledged) {
  if (acknowledged <= peer.acknowledged || acknowledged - peer.acknowledged > peer.in_flight) return;
  const std::size_t count = acknowledged - std::exchange(peer.acknowledged, acknowledged);
  const auto end = peer.queue.begin() + static_cast<std::ptrdiff_t>(count);
  for (auto piece = peer.queue.begin(); piece != end; ++piece) peer.bytes_in_flight -= cost_of(piece->bytes);
  peer.queue.erase(peer.queue.begin(), end);
  unacknowledged_[number_of(peer.who.node)] = !peer.queue.empty();
  if (peer.queue.empty() && peer.queue.capacity() > 4) peer.queue.shrink_to_fit();
  peer.in_flight -= count;
  in_flight_ -= count;
  const Duration waited = timers_.now() - std::exchange(peer.waiting_since, timers_.now());
  usual_wait_ += (std::min(waited, longest_usual_wait) - usual_wait_) / 8;
  if (is_farm_slow()) strained_until_ = timers_.now() + strain_span;
  if (timers_.now() >= peer.wary_until) peer.spent = 0;  // It was only slow, and its probes were in vain.
  end_silence(peer);
  fill_window(peer);
}

void Links::end_silence(Peer& peer) {
  peer.probe_timer.cancel();
  peer.is_blocked = false;
  if (std::exchange(peer.silent_probes, 0) == 0) return;
  peer.searches = 0;
  leave_line(peer);
  probes_.give_back(std::exchange(peer.spent, 0));
  if (!line_.empty()) line_timer_.set_within(0s);
}

void Links::connection_lost(NodeId node) {
  for (const auto& peer : peers_) {
    if (peer == nullptr || (peer->who.node != node && peer->shared.first != node)) continue;
    peer->has_lost_connection = true;
    // Only the first probe is hastened, or a refused connection would make us spin.
    if (peer->in_flight != 0 && peer->silent_probes == 0) peer->probe_timer.set(0s);
  }
}

// The first probes never wait, nor take the last of the ration. Their number is bounded by that of pieces and
// answers.
void Links::on_silence(Peer& peer) {
  if (is_spared(peer)) return set_loosely(peer.probe_timer, look_at_spared);
  if (peer.silent_probes >= free_probes && is_walled_off(peer)) way_out_timer_.set_within(way_out_pause);
  if (peer.silent_probes < free_probes || (line_.empty() && probes_.is_available())) return probe(peer);
  RARE("link: a probe waits for the ration");
  INVARIANT(!peer.place, "node {} is in line for two probes", number_of(peer.who.node));
  peer.place = {std::min(peer.silent_probes, patient_probes), ++last_ticket_};
  line_.emplace(*peer.place, peer.who.node);
  line_timer_.set_within(probes_.wait());
}

bool Links::is_spared(const Peer& peer) const {
  const NodeId to = peer.who.node;
  const bool has_a_loss = peer.silent_probes == 0 && (peer.has_lost_connection || !is_open(peer.taken));
  const bool is_late = roster_.is_late(to) || roster_.is_late(roster_.here());
  return (roster_.is_suspect(to) || (is_late && !has_a_loss)) &&
         timers_.now() < std::max(peer.waiting_since, peer.probed_at) + sparing_pause;
}

void Links::leave_line(Peer& peer) {
  if (const auto place = std::exchange(peer.place, std::nullopt)) line_.erase(*place);
}

void Links::probe_those_in_line() {
  while (!line_.empty() && probes_.is_available()) {
    const NodeId node = line_.begin()->second;
    INVARIANT(roster_.is_up(node) && peer_at(node).place, "node {} is in line by mistake", number_of(node));
    leave_line(peer_at(node));
    probe(peer_at(node));
  }
  if (!line_.empty()) line_timer_.set(std::max(probes_.wait(), options_.shared_patience));
}

void Links::probe(Peer& peer) {
  const NodeId to = peer.who.node;
  if (peer.silent_probes == 0) {
    peer.first_open = peer.round + 1;
    peer.sent_before = peer.acknowledged + peer.in_flight;
  }
  ++peer.round;
  peer.probed_at = timers_.now();
  ++counters_.probes_sent;
  post_.recorder().note(Recorder::Kind::moment, "no acknowledgement", to, peer.silent_probes);
  if (!peer.shared.is_direct()) change_shared_way(peer);
  const std::vector<Way> ways = peer.shared.is_direct() ? ways_to_probe(peer) : std::vector{peer.shared};
  const bool doubts_the_way = ways.size() > 1 || timers_.now() < peer.wary_until;
  const std::string filler = padding(doubts_the_way ? peer.bytes_in_flight : 0);
  for (const Way& way : ways) {
    emit(peer, PacketKind::probe, way, peer.round, filler);
    if (peer.silent_probes >= free_probes || probes_.share_left() > 0.25)
      peer.spent += pay_for_probe(filler.size());
    if (peer.shared.is_direct()) pay_for_dial(way.is_direct() ? to : way.first);
  }

  const int doublings = static_cast<int>(std::min(peer.silent_probes++ / 2, 8U));
  set_loosely(
      peer.probe_timer,
      std::min(patience_with(peer) / 2 * (1 << doublings), options_.longest_back_off) + extra_patience());
}

bool Links::is_only_slow(const Peer& peer, NodeId hop) const {
  return peer.silent_probes < patient_probes && !peer.is_blocked && hooks_.reaches(hop);
}

// Probes keep to the shared ways while those seem well, or all the callers of a node that is merely busy
// would connect to it at once.
void Links::change_shared_way(Peer& peer) {
  RARE("link: probing round a silent shared way");
  const bool seem_well = is_only_slow(peer, peer.shared.first) && is_only_slow(peer, peer.doubted.first);
  if (is_open(peer.shared)) doubt(peer, peer.shared);
  peer.shared = peer.silent_probes == 0 || seem_well ? shared_way_to(peer) : Way{};
}

void Links::doubt(Peer& peer, const Way& way) {
  peer.doubted = way;
  peer.doubted_at = timers_.now();
}

// For a peer that has no shared way, or none that seems well.
std::vector<Way> Links::ways_to_probe(Peer& peer) {
  const NodeId to = peer.who.node;
  // No relay would reach a node that has crashed, and its many callers would all be connecting to them.
  const bool seems_dead = roster_.is_suspect(to);
  std::vector<Way> ways(1);
  if (needs_dial(to) && (seems_dead || !may_explore())) {
    RARE("link: a probe keeps to the connections that there are");
    if (is_open(peer.doubted)) ways.front() = peer.doubted;
    if (ways.front().is_direct() || peer.silent_probes % 2 == 0) ways.front() = way_for_piece(peer);
  }
  std::vector<Way> detours{peer.detour};
  if (seems_dead || roster_.is_late(to)) {
    const bool tries_one = timers_.now() - peer.waiting_since >= sparing_pause && !hooks_.reaches(to);
    if (tries_one) detours = {cheap_detour(roster_, options_.grid, to, peer.round)};
    if (tries_one && detours.front().is_direct()) detours = {any_detour(roster_, to, peer.round)};
  } else if (peer.silent_probes != 0 && !is_only_slow(peer, to)) {
    detours = detours_to(peer, peer.silent_probes);
  }
  for (const Way& detour : detours) {
    if (!detour.is_direct() && detour != ways.front()) ways.push_back(detour);
  }
  return ways;
}

// The way by which the peer's own data has come is the likeliest.
std::vector<Way> Links::detours_to(Peer& peer, std::size_t attempt) {
  const NodeId to = peer.who.node;
  Way single = cheap_detour(roster_, options_.grid, to, attempt);
  if (single.is_direct() && may_explore()) single = any_detour(roster_, to, attempt);
  std::vector<Way> ways;
  if ((attempt > single_detours || single.is_direct()) && may_explore()) {
    ways = search(peer);
  } else if (!single.is_direct()) {
    ways = {single};
  }
  const bool is_new = !peer.way_back.is_direct() && std::ranges::count(ways, peer.way_back) == 0;
  if (is_new && is_open(peer.way_back)) ways.push_back(peer.way_back);
  return ways;
}

// Counts only the searches that were made, so that the ration leaves no relay untried.
std::vector<Way> Links::search(Peer& peer) {
  return search_for_detours(roster_, peer.who.node, single_detours + ++peer.searches);
}

// Its heartbeats pass, but not our data. Neither load nor a crash does that.
bool Links::is_walled_off(const Peer& peer) const {
  const auto is_blocked = [this](NodeId hop) {
    return roster_.is_up(hop) && !roster_.is_suspect(hop) && hooks_.is_blocked(hop);
  };
  return !roster_.is_suspect(peer.who.node) && (is_blocked(peer.who.node) || is_blocked(peer.doubted.first));
}

// With more such peers than the rations provide for, none would ever have a search. But one search will do
// for all, since the relay that reaches one probably reaches the rest.
void Links::seek_way_out() {
  std::vector<Peer*> silent;
  for (const auto& peer : peers_) {
    if (peer != nullptr && peer->silent_probes >= free_probes && !roster_.is_suspect(peer->who.node))
      silent.push_back(peer.get());
  }
  if (silent.empty()) return;
  std::ranges::rotate(silent,
                      silent.begin() + static_cast<std::ptrdiff_t>(searches_for_way_out_ % silent.size()));
  const auto target = std::ranges::find_if(silent, [this](const Peer* peer) { return is_walled_off(*peer); });
  if (target == silent.end()) return;
  way_out_timer_.set(way_out_pause);
  if (may_explore()) return;

  const auto try_way = [this](Peer& peer, const Way& way) {
    if (!way.is_direct() && is_open(way) && !way.includes(peer.who.node))
      emit(peer, PacketKind::probe, way, peer.round, padding(peer.bytes_in_flight));
  };
  for (const Way& way : search_for_detours(roster_, roster_.here(), ++searches_for_way_out_))
    try_way(**target, way);
  silent.resize(std::min(silent.size(), most_by_way_out));
  for (Peer* peer : silent) try_way(*peer, way_out_);
}

// Half of the probes are kept for the cheap ways.
bool Links::may_explore() { return dials_.is_available() && probes_.share_left() > 0.5 && !is_farm_slow(); }

// Whether a packet for that live node would open a connection which no shared way uses.
bool Links::needs_dial(NodeId hop) const {
  if (hooks_.is_connected(hop)) return false;
  if (options_.grid.is_used(roster_)) return !options_.grid.is_in_line(roster_, hop);
  return !way_by_gateways(roster_, hop, {}).is_direct();
}

// A hop that cannot be reached is one connection, however often it is probed.
void Links::pay_for_dial(NodeId hop) {
  if (!needs_dial(hop)) return;
  if (dials_.share_left() >= 1) dialed_.reset();
  if (!dialed_.test(number_of(hop))) dials_.spend(1);
  dialed_.set(number_of(hop));
}

std::size_t Links::pay_for_probe(std::size_t bytes) {
  const std::size_t price = 1 + bytes / small_piece;
  probes_.spend(price);
  if (probes_.share_left() < 0.75) strained_until_ = timers_.now() + strain_span;
  return price;
}

// If only the way back is blocked, the prober's transport sees nothing wrong. So we look for a detour for it.
void Links::answer(Peer& peer, const PacketHeader& probe) {
  if (!is_open(probe.way)) return;
  peer.probed_by = probe.way.reversed();
  emit(peer, PacketKind::answer, peer.probed_by, probe.sequence);
  // A peer that connects ahead of need would gain nothing while we kept to an old detour.
  if (probe.way.is_direct() && probe.sequence == 0 && !peer.detour.is_direct() && probes_.is_available())
    retry_direct_way(peer);
  if (!probe.way.is_direct() || probe.sequence == 0 || !hooks_.is_blocked(peer.who.node)) return;
  for (const Way& detour : detours_to(peer, single_detours + probe.sequence)) {
    emit(peer, PacketKind::answer, detour, probe.sequence);
    pay_for_probe(0);
    pay_for_dial(detour.first);
  }
}

// On one way nothing overtakes.
bool Links::is_surely_lost(const Peer& peer, const Way& answered_by) const {
  const NodeId hop = peer.taken.is_direct() ? peer.who.node : peer.taken.first;
  const auto is_gone = [this](NodeId relay) { return !roster_.is_up(relay) || roster_.is_suspect(relay); };
  return answered_by == peer.taken || peer.has_lost_connection || peer.is_blocked ||
         peer.taken.has_any(is_gone) || hooks_.is_blocked(hop);
}

// Less than a KiB is free, since it costs no more than the probe did.
bool Links::may_resend(const Peer& peer, const Way& answered_by) {
  const std::size_t price = peer.bytes_in_flight >> 10;
  if (price == 0 || is_surely_lost(peer, answered_by)) return true;
  if (!resends_.is_available()) return false;
  resends_.spend(price);
  return true;
}

void Links::take_answer(Peer& peer, const PacketHeader& answer) {
  const bool fresh = answer.sequence >= peer.first_open && answer.sequence <= peer.round;
  const Way way = answer.way.reversed();
  if (fresh && peer.acknowledged < peer.sent_before && !may_resend(peer, way)) return;
  const Way usual = shared_way_to(peer);
  const bool is_shared =
      !usual.is_direct() && !way.is_direct() && (way == usual || way == peer.doubted) && is_open(way);
  if (way.is_direct() || (fresh && !is_shared && is_open(way))) peer.detour = way;
  if (!fresh) return;
  if (is_shared && way != usual) doubt(peer, usual);
  peer.first_open = peer.round + 1;
  end_silence(peer);
  if (!peer.detour.is_direct()) {
    RARE("link: relaying round a silent link");
    way_out_ = peer.detour;
    peer.retry_direct = timers_.now() + options_.longest_back_off;
  }
  if (peer.acknowledged < peer.sent_before) {
    RARE("link: resending lost pieces");
    for (std::size_t i = 0; i < peer.in_flight; ++i) send_piece(peer, i, is_shared ? way : Way{});
    counters_.pieces_resent += peer.in_flight;
    // By another shared way, the probe may only have overtaken them.
    if (!is_shared) peer.wary_until = timers_.now() + options_.wary_span;
  }
  fill_window(peer);
}

void Links::receive(std::string_view packet) {
  Reader in(packet);
  const auto header = in.take<PacketHeader>();
  if (!in.ok() || !is_valid(header.from.node) || header.from.node == roster_.here()) {
    ++counters_.damaged;
    return;
  }
  if (header.view > roster_.view().number) {
    RARE("link: packet from a later view");
    if (held_.bytes() < most_held) held_.push(no_node, packet);
    return hooks_.catch_up(header.view, header.from.node);
  }
  const bool to_relay = header.way.includes(roster_.here()) && header.to.node != roster_.here();
  if (!roster_.is_alive(header.from) || !roster_.is_alive(header.to) ||
      (header.to != roster_.self() && !to_relay)) {
    RARE("link: packet from or to a dead incarnation");
    ++counters_.refused;
    return;
  }
  if (to_relay) return pass_on(header, packet);

  ++counters_.received;
  Peer& peer = peer_at(header.from.node);
  take_ack(peer, header.acknowledged);
  switch (header.kind) {
    case PacketKind::last_piece:
    case PacketKind::piece: return take_piece(peer, header, in.rest());
    case PacketKind::ack:
      // It comes back by the way that pieces arrived, so it was the peer that kept us waiting.
      if (header.way.reversed() == peer.doubted) peer.doubted = {};
      return;
    case PacketKind::blocked: peer.is_blocked = peer.in_flight != 0; return;
    case PacketKind::probe: return answer(peer, header);
    case PacketKind::answer: return take_answer(peer, header);
    case PacketKind::path_probe: break;
  }
  ++counters_.damaged;
}

void Links::pass_on(const PacketHeader& header, std::string_view packet) {
  const NodeId next_relay = header.way.after(roster_.here());
  const bool is_last = next_relay == no_node;
  const NodeId next = is_last ? header.to.node : next_relay;
  if (!roster_.is_up(next) || next == roster_.here()) return;
  ++counters_.relayed;
  outgoing_.push(next, packet);
  if (header.kind != PacketKind::probe || !hooks_.is_blocked(next)) return;
  if (is_last && header.sequence > single_detours) lengthen_way(header, packet);
  const Way back = header.way.before(roster_.here()).reversed();
  if (is_open(back))
    outgoing_.push({PacketKind::blocked, header.to, header.from, back, roster_.view().number}, {});
}

// We cannot pass this probe on, but may reach a node that can. Its answer then shows the prober that way. Our
// own search is rationed, since all the callers of a node with no data path at all would ask for one.
void Links::lengthen_way(PacketHeader probe, std::string_view packet) {
  Peer& target = peer_at(probe.to.node);
  std::vector<Way> onward{target.detour};
  if (timers_.now() >= next_search_ && may_explore()) {
    next_search_ = timers_.now() + search_pause;
    std::ranges::copy(search(target), std::back_inserter(onward));
  }
  Reader in(packet);
  in.take<PacketHeader>();
  const Way so_far = probe.way;
  const auto has_had_it = [&](NodeId node) { return node == probe.from.node || so_far.includes(node); };
  for (const Way& way : onward) {
    if (way.is_direct() || way.has_any(has_had_it) || !is_open(way)) continue;
    RARE("link: a probe is given a second relay");
    probe.way = so_far.followed_by(way);
    if (way != target.detour) {
      pay_for_probe(in.rest().size());
      pay_for_dial(way.first);
    }
    std::string bytes = encode(probe);
    outgoing_.push(way.first, bytes.append(in.rest()));
  }
}

void Links::release_held() {
  std::exchange(held_, {}).drain([this](NodeId, std::string_view packet) {
    receive(packet);
    return true;
  });
}

void Links::take_piece(Peer& peer, const PacketHeader& header, std::string_view piece) {
  peer.way_back = header.way.reversed();
  // Pieces that follow a probe by another way show that the usual one is silent, so our replies avoid it too.
  if (!peer.probed_by.is_direct() && peer.probed_by == peer.way_back) {
    const Way usual = shared_way_to(peer);
    if (usual != peer.way_back) doubt(peer, usual);
  }
  peer.probed_by = {};
  if (!peer.ack_timer.is_set())
    set_loosely(peer.ack_timer, header.way.is_direct() ? options_.ack_delay : options_.relayed_ack_delay);
  if (header.sequence < peer.received) return;
  if (header.sequence > peer.received) {
    RARE("link: piece out of order");
    if (peer.early_bytes < options_.window &&
        peer.early.try_emplace(header.sequence, Piece{header.kind, std::string(piece)}).second)
      peer.early_bytes += cost_of(piece);
    return;
  }
  accept(peer, header.kind, piece);
  while (!peer.early.empty() && peer.early.begin()->first == peer.received) {
    const Piece next = std::move(peer.early.begin()->second);
    peer.early.erase(peer.early.begin());
    peer.early_bytes -= cost_of(next.bytes);
    accept(peer, next.kind, next.bytes);
  }
  if (peer.bytes_to_ack >= options_.window / 4) acknowledge(peer);  // Keeps the sender's window open.
}

void Links::accept(Peer& peer, PacketKind kind, std::string_view piece) {
  ++peer.received;
  peer.bytes_to_ack += cost_of(piece);
  if (kind == PacketKind::piece) make_bulk_room(peer.partial, piece.size());
  if (kind == PacketKind::piece || !peer.partial.empty()) piece = peer.partial.append(piece);
  if (kind == PacketKind::piece) return;
  if (!post_.deliver(peer.who, piece)) ++counters_.damaged;
  std::string().swap(peer.partial);
}

void Links::acknowledge(Peer& peer) {
  ++counters_.acks_sent;
  const bool retraces = !peer.way_back.is_direct() && is_open(peer.way_back);
  emit(peer, PacketKind::ack, retraces ? peer.way_back : peer.detour, 0);
}

}  // namespace vproc

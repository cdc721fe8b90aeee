// Keeps Post's promises over a network that may lose, repeat, delay and reorder packets.
//
// Silence usually means a busy peer, so it never causes a resend: it causes a probe, which is tiny, and only
// an answer that shows a loss causes one. Later probes also go through other nodes, and data then takes the
// way that answered, so a broken link between two healthy nodes costs under a second. Those probes are as
// large as the data that waits, up to a jumbo frame, since a way may lose only large packets. One that takes
// another way than the data may only have overtaken it, so the resends that follow are rationed.
//
// A connection costs as much as dozens of packets. So a peer to which we have none is reached by a *shared
// way*, until it has been sent enough to be worth one. That is through the gateways of the two machines, or,
// among very many machines, through a corner of the grid.
//
// A peer that the coordinators hear late, or not at all, is seldom probed and never dialed ahead of need. The
// probes of a thousand callers would keep its queue full.
//
// On an overloaded farm every peer is silent, and looking for ways to all of them would keep it so. Probes
// that are in vain are therefore rationed for the node as a whole, and so are the connections that probes
// open. A node whose transport says that its data is blocked is not merely overloaded, so it also searches
// at a slow pace of its own.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "link/expected_peers.h"
#include "link/grid.h"
#include "link/packet.h"
#include "link/post.h"
#include "link/ration.h"
#include "link/stall.h"

namespace vproc {

struct LinkOptions {
  std::size_t piece_size = 60 << 10;
  std::size_t window = 2 << 20;  // Bytes in flight to one peer.
  // Long enough that acknowledgements usually ride on replies, and otherwise follow the burst they are for.
  Duration ack_delay = 250ms;
  Duration patience = 500ms;      // Until the first probe.
  Duration wary_patience = 30ms;  // The same, on a link that has lost a piece
  Duration wary_span = 5s;        // within this long.
  Duration longest_back_off = 2s;

  Grid grid;
  // A silent shared way must not hold up a healthy pair for long, so these two are shorter than those above.
  Duration relayed_ack_delay = 50ms;
  Duration shared_patience = 125ms;
  Duration gateway_doubt = 30s;                // How long a pair avoids gateways that kept it waiting.
  std::size_t most_by_shared_way = 256 << 10;  // Bytes in flight. The rest wait for a connection.
  std::size_t worth_a_connection = 32;         // So many small pieces
  Duration toll_span = 2s;                     // within this long.

  Ration::Size probes{256, 25ms};   // In small probes. Those that find a loss are given back.
  Ration::Size dials{32, 1s};       // Connections for probes, other than those of shared ways.
  Ration::Size resends{256, 25ms};  // In KiB, of pieces that may still be on their way.
};

struct LinkCounters {
  std::uint64_t pieces_sent = 0, pieces_resent = 0, acks_sent = 0, probes_sent = 0;
  std::uint64_t received = 0, relayed = 0, refused = 0, damaged = 0;
};

struct LinkHooks {
  // Called for a packet from a view that we lack, which is held until we have it.
  std::function<void(ViewNumber view, NodeId peer)> catch_up = [](ViewNumber, NodeId) {};
  // Whether the transport sees its bytes arrive at the peer's machine. Silence then means that the peer is
  // slow, and relays, whose connections would only add to the load, are tried late.
  std::function<bool(NodeId peer)> reaches = [](NodeId) { return false; };
  // Whether it sees that they do not. With no connection, it sees neither.
  std::function<bool(NodeId peer)> is_blocked = [](NodeId) { return false; };
  // Whether a packet for the peer would leave at once, with no connection to make first.
  std::function<bool(NodeId peer)> is_connected = [](NodeId) { return true; };
};

class Links {
 public:
  Links(Roster& roster, Timers& timers, Post& post, const LinkOptions& options, LinkHooks hooks);
  ~Links();

  // Delivers to Post whatever the packet completes. Any bytes at all are safe.
  void receive(std::string_view packet);
  // Takes up the packets that waited for the current view. Call it after Roster::install.
  void release_held();
  // The transport may have lost packets to or from this node. Only speeds up their recovery.
  void connection_lost(NodeId node);

  // Turns Post's due batches into packets.
  void flush();
  PacketQueue& outgoing() { return outgoing_; }
  const PacketQueue& outgoing() const { return outgoing_; }

  const LinkCounters& counters() const { return counters_; }
  // How many pieces await an acknowledgement.
  std::size_t unacknowledged() const;
  // The peers that have acknowledged nothing for at least `least`, although pieces are in flight.
  std::vector<Stall> stalls(Instant now, Duration least) const;

 private:
  struct Peer;
  void forget_the_dead(const ViewChange& change);
  Peer& peer_at(NodeId node);
  void emit(Peer& peer, PacketKind kind, const Way& way, std::uint64_t sequence,
            std::string_view payload = {});
  void set_loosely(Timer& timer, Duration from_now) const;
  Duration extra_patience() const;
  bool is_farm_slow() const;
  Duration patience_with(const Peer& peer) const;

  void enqueue(Peer& peer, std::string batch);
  void retry_direct_way(Peer& peer);
  void fill_window(Peer& peer);
  bool is_open(const Way& way) const;
  Way shared_way_to(const Peer& peer) const;
  Way way_for_piece(const Peer& peer) const;
  void send_piece(Peer& peer, std::size_t index, const Way& shared);
  void pay_toll(Peer& peer, std::size_t bytes);
  void take_ack(Peer& peer, std::uint64_t acknowledged);
  void end_silence(Peer& peer);
  void on_silence(Peer& peer);
  bool is_spared(const Peer& peer) const;
  void leave_line(Peer& peer);
  void probe_those_in_line();
  void probe(Peer& peer);
  bool is_only_slow(const Peer& peer, NodeId hop) const;
  void change_shared_way(Peer& peer);
  void doubt(Peer& peer, const Way& way);
  void answer(Peer& peer, const PacketHeader& probe);
  void take_answer(Peer& peer, const PacketHeader& answer);
  bool is_surely_lost(const Peer& peer, const Way& answered_by) const;
  bool may_resend(const Peer& peer, const Way& answered_by);
  std::vector<Way> ways_to_probe(Peer& peer);
  std::vector<Way> detours_to(Peer& peer, std::size_t attempt);
  std::vector<Way> search(Peer& peer);
  bool is_walled_off(const Peer& peer) const;
  void seek_way_out();
  bool may_explore();
  bool needs_dial(NodeId hop) const;
  void pay_for_dial(NodeId hop);
  std::size_t pay_for_probe(std::size_t bytes);
  void connect_to(NodeId node);

  void pass_on(const PacketHeader& header, std::string_view packet);
  void lengthen_way(PacketHeader probe, std::string_view packet);
  void take_piece(Peer& peer, const PacketHeader& header, std::string_view piece);
  void accept(Peer& peer, PacketKind kind, std::string_view piece);
  void acknowledge(Peer& peer);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  LinkOptions options_;
  LinkHooks hooks_;
  std::vector<std::unique_ptr<Peer>> peers_;  // By node; only live incarnations that we have talked to.
  NodeSet unacknowledged_;                    // Those with a piece in their queue.
  PacketQueue held_, outgoing_;
  LinkCounters counters_;
  std::size_t in_flight_ = 0;  // To all peers.
  Instant next_search_{};      // For a second relay.

  Duration usual_wait_{};  // For an acknowledgement, from any peer.
  Instant strained_until_{};
  Ration probes_{timers_, options_.probes}, dials_{timers_, options_.dials};
  Ration resends_{timers_, options_.resends};
  NodeSet dialed_;  // Paid for since that ration was last whole.
  // The peers whose probes wait for the ration: those that have had fewest, and then in order of arrival.
  using PlaceInLine = std::pair<std::uint32_t, std::uint64_t>;
  absl::btree_map<PlaceInLine, NodeId> line_;
  std::uint64_t last_ticket_ = 0;
  Timer line_timer_{timers_, [this] { probe_those_in_line(); }};

  Way way_out_;  // The detour that last answered, for any peer.
  std::size_t searches_for_way_out_ = 0;
  Timer way_out_timer_{timers_, [this] { seek_way_out(); }};

  ExpectedPeers expected_{timers_,
                          {hooks_.is_connected, hooks_.reaches, [this] { return is_farm_slow(); },
                           [this](NodeId node) { connect_to(node); }}};
};

}  // namespace vproc

// Membership's datagrams. Any of them may be lost, so each is repeated for as long as it matters.
#pragma once

#include <optional>
#include <variant>

#include "base/wire.h"
#include "membership/types.h"

namespace vproc::membership {

// A node is admitted only once enough coordinators have answered it in time with an Invitation. One that
// could get no lease would hold up every barrier.
struct Join {
  std::string machine;
  std::uint64_t nonce = 0;
  Duration lease{};
  ViewNumber replaces = 0;  // The incarnation that an earlier daemon at this address left in the view.
  bool draining = false;
  std::uint8_t inviters = 0;  // With none, it asks for an Invitation.
  bool takes_work = true;
  Capacity capacity;
  bool is_beside_store = false;
  Duration sent{};  // As in a Heartbeat.
  FolderProof folders = FolderProof::of_no_settings;
};
struct Invitation {
  std::uint64_t nonce = 0;
  Duration sent{};
};

struct SettingWish {
  std::string key;
  std::string value;
  ViewNumber made_in = 0;
  bool operator==(const SettingWish&) const = default;
};

struct Heartbeat {
  ViewNumber since = 0;
  Duration sent{};          // On the sender's clock. Others only echo it, and compare it with earlier ones.
  std::uint8_t serial = 0;  // It wraps round. A gap shows a loss, where a late heartbeat shows only a stall.
  Load load;
  bool wants_answer = true;
  bool deaf = false;  // This coordinator's answers are not arriving, or not in time.
  // They take longer than a heartbeat's interval, or two in a row are missing. With `deaf`: some do arrive.
  bool is_late = false;
  bool stands_still = false;    // Its loop has hung, so no more will come, and load is not the reason.
  bool hears_the_rest = false;  // The other coordinators are answering.
  bool draining = false;
  bool leaving = false;
  bool cut_off = false;        // It has found that it has no data path.
  bool is_mended = false;      // The charter says so too, but it has since proved its path.
  bool holds_nothing = false;  // Only with `cut_off`: its removal would harm no job.
  bool lacks_store = false;
  bool is_lossy = false;  // Some coordinator has lately said so.
  std::optional<SettingWish> setting;
  std::optional<std::string> drain_reason;
  FolderProof folders = FolderProof::of_no_settings;
  Box<RecordEdit> edit;     // Never with `setting`, or they might not fit.
  bool comes_back = false;  // With `leaving`: its daemon is only starting again.
};
struct Acknowledgement {
  ViewNumber since = 0;
  Duration sent{};
  ViewNumber term = 0;
  Duration lease{};          // This coordinator's grant, from `sent`. It may be zero.
  bool steady = false;       // It gives its word that this term has not ended.
  bool is_lossy = false;     // Many of this node's heartbeats are going missing.
  bool hears_badly = false;  // So are many other nodes', and its suspects may be healthy.
  PackedNodes suspects;
  LoadHints hints;
};

// From the watcher on the node's machine: this incarnation's daemon and programs have ended.
struct Obituary {
  ViewNumber since = 0;
};

// The sender will grant these nodes nothing in the datagram's view, and its earlier grants have run out.
struct Votes {
  PackedNodes dead;
};

// At each tick of the coordinator in the steady seat, to the other two. See SteadySeat.
struct Pulse {
  std::uint8_t serial = 0;
  bool goes_on = false;  // More will come.
};
// From one of those two to the other: it misses the pulses.
struct Misgiving {
  NodeId holder{};
};

struct Notice {};  // Of the sender's view, which every datagram carries.
struct Fetch {};   // The changes since the sender's view.
// Part of the changes from view `base` to the datagram's. Every sender would send the same bytes.
struct Piece {
  ViewNumber base = 0;
  std::uint16_t index = 0;
  std::uint16_t count = 0;
  std::string bytes;
};

// Data between the sender and the receiver has been waiting, so the receiver should check its data path.
struct Complaint {
  enum class Kind : std::uint8_t {
    first_hand,
    returned,    // To the node that made it, which may be the one at fault.
    of_machine,  // Passed on by a node of the receiver's machine.
  };
  Kind kind{};
  bool is_stuck = false;    // It has waited so long that there seems to be no way round.
  bool is_blocked = false;  // TCP is not getting through somewhere on its way.
};

// Not a datagram: it goes by the data path, and its answer comes back as one.
struct Probe {
  Duration sent{};
};
struct ProbeAnswer {
  Duration sent{};
};
// What has become of one node's probes to another. Neither works nor blocked means slow, or not yet known.
struct PathState {
  bool works = false;
  Duration blocked{};
};
// Asks a witness to probe the sender and `others`, and to say how that is going.
struct ProbeRequest {
  std::uint64_t check = 0;
  std::vector<NodeId> others;
};
struct ProbeReport {
  std::uint64_t check = 0;
  PathState to_asker;
  PackedNodes reached;  // Of the others.
};

struct Peer {
  NodeId node{};
  std::string address;
};

// A Fetch that the sender has passed on, to a node to which it has already sent its view.
struct Referral {
  Peer asker;
  ViewNumber base = 0;
};

using Body =
    std::variant<Join, Invitation, Heartbeat, Acknowledgement, Votes, Notice, Fetch, Piece, Complaint, Probe,
                 ProbeAnswer, ProbeRequest, ProbeReport, Obituary, Referral, Pulse, Misgiving>;
struct Datagram {
  std::uint64_t cluster = 0;
  ViewNumber view = 0;
  Peer from;
  Body body;
};

}  // namespace vproc::membership

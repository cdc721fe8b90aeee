// How a client reaches a node: those of this machine by Unix socket, and the others by TLS with a ticket.
// It keeps the latest ticket that a node gave it, so keep one Dialer for all of a client's connections.
// VP_TICKET may name a file from `vp cluster ticket`, for a machine that has no node.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/channel.h"
#include "net/directory.h"
#include "net/greeting.h"

namespace vproc::net {

// To connect, shake hands, say hello and make a first request, with one to spare.
inline constexpr int round_trips_to_call = 5;

struct DialOptions {
  std::optional<NodeId> node;  // Only this one will do.
  std::vector<NodeId> avoid;   // Tried last.
  Duration timeout = 10s;      // Beyond the round trips that a call takes.
  bool wants_passport = false;
  int yield_to = -1;  // The search is given up as soon as this descriptor can be read.
};

struct Dialed {
  NodeId node;
  std::unique_ptr<Channel> channel;
  Muster muster;
};

class Dialer {
 public:
  explicit Dialer(Directory directory = Directory::for_client());

  // Called at least every 100 ms while a search has found nobody.
  std::function<void()> while_searching = [] {};

  // Blocks until a node has welcomed us. A slow node is not given up, but others are tried beside it.
  tl::expected<Dialed, Refusal> connect(const DialOptions& options);
  const std::optional<Passport>& passport() const { return passport_; }
  void take_passport(Passport from_node);
  // It is used once a search has found only nodes that refuse the passport's ticket, until that is replaced.
  void take_job_ticket(JobTicket ticket) { job_ticket_ = std::move(ticket); }
  // For a node that has joined or moved since the passport was made. False if that address is no news.
  bool learn_address(NodeId node, const std::string& address);
  const Directory& directory() const { return directory_; }
  Duration round_trip() const { return round_trip_; }  // To the machine that last answered.
  bool has_passport_from_node() const { return is_passport_from_node_; }

 private:
  class Search;

  void take_saved_passport(Passport saved);
  std::string address_of(NodeId node) const;  // Empty if it is not known.
  bool needs_job_ticket() const { return job_ticket_ && passport_ && passport_->ticket.key == refused_key_; }

  Directory directory_;
  std::optional<Passport> passport_;
  std::optional<JobTicket> job_ticket_;
  std::optional<Key> refused_key_;
  std::map<NodeId, std::string> learned_;
  bool is_passport_from_node_ = false;
  bool keeps_to_folder_ = false;  // The saved ticket is another cluster's.
  Duration round_trip_{};
  bool has_searched_in_vain_ = false;  // The last search for any node.
};

}  // namespace vproc::net

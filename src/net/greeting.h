// The first frames on a connection to a node. The caller sends a Hello. The first frame back is a Welcome
// or a Refusal. A client waits for it; another node sends packets at once, and is welcomed only with the
// first reply.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>

#include "net/credentials.h"
#include "net/version.h"

namespace vproc::net {

// A client's greeting and its answer have not changed since this version, unless they hold a ticket.
inline constexpr std::uint32_t oldest_client_greeting = 3;

struct ClientHello {
  std::optional<TicketClaims> claims;  // Over TLS: those of the ticket whose key opened the connection.
  bool wants_passport = false;         // Even from a cluster that is all on this machine.
};

struct NodeHello {
  NodeId from{}, to{};
  std::uint64_t cluster = 0;  // Tells apart the clusters of one user, on Unix sockets.
};

struct Hello {
  std::uint32_t version = wire_version;  // First in every version, so that a mismatch can be explained.
  // The last is from a client whose ticket has been refused, and which has one for its job.
  std::variant<ClientHello, NodeHello, JobClaims> caller;
};

// All that a client needs to use the nodes of other machines.
struct Passport {
  Ticket ticket;
  std::map<NodeId, std::string> addresses;
};

// The first alternative of Reception in every version.
struct Refusal {
  bool retryable = false;
  std::string reason;
};

// How far the cluster has come up, in one node's view.
struct Muster {
  std::size_t members = 0;  // Those that are open to work, and so could coordinate.
  std::size_t coordinators = 0;
  std::size_t workers = 0;  // With those that are draining or transient.
};

struct Welcome {
  NodeId node{};
  Muster muster;
  std::optional<Passport> passport;
};

using Reception = std::variant<Refusal, Welcome>;

}  // namespace vproc::net

// What a client that has proved who it is may do. SECURITY.md gives the reasons.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "membership/types.h"
#include "net/credentials.h"

namespace vproc {

// The operator's rules for the clients of one node.
struct AccessRules {
  // If neither is given, anybody may run jobs. Root and the daemon's own user always may.
  std::optional<std::set<std::uint32_t>> users, groups;
  bool squashes_root = false;  // Root on this machine is taken for the user nobody.

  net::Identity identity_of_local(net::Identity caller) const;
  // Why that user may not start a job, if there is a reason.
  std::optional<std::string> ban_on(const net::Identity& caller) const;
};

// Why a ticket that once was good no longer is, if it is not.
std::optional<std::string> lapse_of(const net::TicketClaims& ticket, const net::Credentials& credentials,
                                    const View& view);

// Whether the process at the other end of a Unix socket belongs to a job, of any node of this machine, or we
// cannot tell. Such a caller gets no ticket, or a ticket could run a job that fetches its successor.
// `looks` counts the ancestors that it has looked at for this user lately. After too many it cannot tell.
bool may_be_in_job(int socket, std::size_t& looks);

}  // namespace vproc

// What a client that has proved who it is may do. SECURITY.md gives the reasons.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "membership/types.h"
#include "net/credentials.h"

namespace vproc {

// The operator's rules for the clients of one node.
struct AccessRules {
  static constexpr std::uint32_t nobody = 65534, roots_group = 0;

  // If neither is given, anybody may run jobs. Root and the daemon's own user always may.
  // `allow_users` and `allow_groups` keep all others from starting jobs. Set them if not everybody who can
  // log in to a node should use the farm. They are off until the operator names somebody; no other reason is
  // recorded, and no gain was measured (journal/access.md, "Revoking").
  std::optional<std::set<std::uint32_t>> users, groups;
  // `root_squash`: root on this machine is taken for the user nobody, which guards against a careless `sudo`
  // but not against a root who reads the secret. The gain was not measured. It is off where a node takes
  // work, since root there is the operator, who must drain and kill. Turn it on for a working node whose root
  // is not the operator (journal/access.md, "Root").
  bool squashes_root = false;
  // `operator_groups`: their members may steer the farm, as root and the daemon's own user may. It is empty
  // because only the studio knows who its wranglers are. Set it so that they need no root
  // (journal/steering.md).
  std::set<std::uint32_t> operator_groups;
  // `owner`: that user may drain and undrain this node. It is empty because most machines are nobody's. Set
  // it on an artist's desk that also renders. No gain was measured (journal/changing-farm.md).
  std::optional<Uid> owner;

  enum class List : std::uint8_t { users, groups, operator_groups, owner };
  struct Name {
    List list{};
    std::string text;

    std::optional<std::uint32_t> look_up() const;  // It may wait for a server.
    auto operator<=>(const Name&) const = default;
  };
  std::set<Name> named;    // All that the file has.
  std::set<Name> unknown;  // Those of them that this machine has not found: see late_names.h.

  void grant(List list, std::uint32_t id);
  net::Identity identity_of_local(net::Identity caller) const;
  bool is_operator(const net::Identity& caller) const;
  // Why that user may not start a job, if there is a reason.
  std::optional<std::string> ban_on(const net::Identity& caller) const;
};

// Why a ticket that once was good no longer is, if it is not.
std::optional<std::string> lapse_of(const net::TicketClaims& ticket, const net::Credentials& credentials,
                                    const View& view);

// Whether the process at the other end of a Unix socket belongs to a job, of any node of this machine. A
// caller that may gets no ticket, or a ticket could run a job that fetches its successor. `looks` counts the
// ancestors that it has looked at for this user lately. After too many it cannot tell. `is_attended` says
// whether the keeper with that PID has a frame whose job is on this node.
enum class InJob : std::uint8_t { no, maybe, of_this_node };
InJob find_if_in_job(int socket, std::size_t& looks, const std::function<bool(pid_t)>& is_attended);

}  // namespace vproc

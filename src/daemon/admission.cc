#include "daemon/admission.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "agent/orders.h"
#include "base/numbers.h"
#include "daemon/revocations.h"
#include "os/accounts.h"
#include "spawner/keepers_roll.h"

namespace vproc {
namespace {

constexpr int most_ancestors = 64;        // So that a long chain of processes cannot keep the daemon busy.
constexpr std::size_t most_looks = 4000;  // Nor many calls.

// Unlike most of a process's files in /proc, this one waits for no lock that the process may hold.
std::string status_of(pid_t pid) { return net::read_file(fmt::format("/proc/{}/status", pid)).value_or(""); }

std::optional<pid_t> parent_in(std::string_view status) {
  constexpr std::string_view label = "\nPPid:\t";
  const std::size_t start = status.find(label);
  if (start == std::string_view::npos) return std::nullopt;
  status.remove_prefix(start + label.size());
  return parse_number<pid_t>(status.substr(0, status.find('\n')));
}

bool is_in_any(const net::Identity& caller, const std::set<std::uint32_t>& groups) {
  const auto is_listed = [&](std::uint32_t group) { return groups.contains(group); };
  return is_listed(caller.gid) || std::ranges::any_of(caller.groups, is_listed);
}

}  // namespace

std::optional<std::uint32_t> AccessRules::Name::look_up() const {
  return list == List::users || list == List::owner ? os::user_named(text) : os::group_named(text);
}

void AccessRules::grant(List list, std::uint32_t id) {
  if (list == List::users && users) users->insert(id);
  if (list == List::groups && groups) groups->insert(id);
  if (list == List::operator_groups) operator_groups.insert(id);
  if (list == List::owner) owner = Uid{id};
}

net::Identity AccessRules::identity_of_local(net::Identity caller) const {
  if (!squashes_root) return caller;
  if (caller.uid == root_uid) return {Uid{nobody}, nobody, {}};
  if (caller.uid == Uid{::geteuid()}) return caller;  // A daemon that is not root cannot change its groups.
  // A container gives root's group to any user that it does not know.
  if (caller.gid == roots_group) caller.gid = nobody;
  std::erase(caller.groups, roots_group);
  return caller;
}

bool AccessRules::is_operator(const net::Identity& caller) const {
  return caller.uid == root_uid || caller.uid == Uid{::geteuid()} || is_in_any(caller, operator_groups);
}

std::optional<std::string> AccessRules::ban_on(const net::Identity& caller) const {
  if ((!users && !groups) || caller.uid == root_uid || caller.uid == Uid{::geteuid()}) return std::nullopt;
  const auto user = static_cast<std::uint32_t>(caller.uid);
  if ((users && users->contains(user)) || (groups && is_in_any(caller, *groups))) return std::nullopt;
  return fmt::format("user {} may not run jobs here; the operator can add it to allow_users or allow_groups",
                     user);
}

std::optional<std::string> lapse_of(const net::TicketClaims& ticket, const net::Credentials& credentials,
                                    const View& view) {
  const auto says = [](std::string_view what) {
    return fmt::format("the ticket {}; run `vp cluster ticket` on a machine of the cluster", what);
  };
  if (net::has_expired(ticket)) return says("has expired");
  if (!credentials.accepts(ticket.secret)) return says("is older than the cluster's secret");
  const Revocation latest = latest_revocation(view, ticket.identity.uid);
  if (latest.asked_in != 0 && ticket.stamp != latest.stamp)
    return says(latest.asked_in == restored_in(view) ? "was revoked by a restore of etcd"
                                                     : "has been revoked");
  return std::nullopt;
}

// A job's processes can neither regain the right to new privileges, nor cease to descend from their spawner,
// which adopts their orphans, or from a kept frame's keeper, which outlives daemons.
InJob find_if_in_job(int socket, std::size_t& looks, const std::function<bool(pid_t)>& is_attended) {
  const std::optional<pid_t> caller = net::peer_pid(socket);
  const std::optional<Uid> user = net::peer_uid(socket);
  if (!caller || !user) return InJob::maybe;
  if (*caller == 0) return InJob::no;
  std::string status = status_of(*caller);
  const std::size_t ids = status.find("\nUid:");
  const std::string id = fmt::format("\t{}\t", static_cast<std::uint32_t>(*user));
  // The caller may have ended, and its PID be another's.
  if (ids == std::string::npos || status.find(id, ids) > status.find('\n', ids + 1)) return InJob::maybe;
  if (status.find("\nNoNewPrivs:\t0\n") != std::string::npos) return InJob::no;
  const std::string spawners_name = fmt::format("Name:\t{}\n", agent::spawner_name);
  const std::string keepers_name = fmt::format("Name:\t{}\n", spawner::keeper_name);
  pid_t process = *caller;
  for (int ancestors = 0; ancestors < most_ancestors; ++ancestors) {
    looks += 1 + status.size() / 4096;
    if (looks > most_looks) return InJob::maybe;
    const std::optional<pid_t> parent = parent_in(status);
    if (!parent) return InJob::maybe;
    if (status.starts_with(spawners_name)) return *parent == ::getpid() ? InJob::of_this_node : InJob::maybe;
    if (status.starts_with(keepers_name)) return is_attended(process) ? InJob::of_this_node : InJob::maybe;
    // A process that is reaped while its status is read seems to have no parent too, but cannot be read
    // again.
    if (*parent == 0) return parent_in(status_of(process)) != 0 ? InJob::maybe : InJob::no;
    process = *parent;
    status = status_of(process);
  }
  return InJob::maybe;
}

}  // namespace vproc

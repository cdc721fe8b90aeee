// The daemons and etcd members of one cluster on this machine, and the folder that describes them:
//
//   nodes/N                  where clients find node N; the only part that other users can read
//   private/node-N.toml      what to start, with private/etcdN.json
//   private/logs/, etcd's data and sockets, the credentials, the table of faults
//
// Each running process holds a lock on its own byte of private/locks. So the kernel says who is running and
// with which PID, and we can never signal a stranger that has inherited a number.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cli/guard/member.h"
#include "net/system.h"

namespace vproc::cli {

using net::Outcome;

// A daemon or an etcd member.
struct Server {
  enum class Kind : std::uint8_t { etcd, node } kind;
  std::uint16_t number;

  static constexpr std::uint16_t etcd_members = 3;
  bool is_node() const { return kind == Kind::node; }
  NodeId node() const { return NodeId{number}; }
  std::string name() const;
  std::string config_name() const;
  // Of a local etcd member, within private/. etcd names it after the host and port of its URL.
  std::string socket_name() const { return name() + ":2379"; }
  auto operator<=>(const Server&) const = default;
};

// The numbers of a machine's nodes, or none if no machine has that name.
using NodesOfMachine = std::function<std::vector<std::uint16_t>(std::string_view name)>;
// From words such as "3,7-9", "render4" and "etcd2".
Outcome<std::vector<Server>> parse_servers(const std::vector<std::string>& words,
                                           const NodesOfMachine& nodes_of);

class Folder {
 public:
  // Also true of one that is closed to us.
  static bool holds_cluster(const std::filesystem::path& path);
  // Both refuse a folder that another user could have prepared.
  static Outcome<Folder> create(const std::filesystem::path& path);
  static Outcome<Folder> open(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path secret(std::string_view name) const { return path_ / "private" / name; }
  std::filesystem::path log_of(Server server) const;
  Outcome<guard::Member> member(Server server) const;
  // Those that have a configuration here, etcd members first.
  std::vector<Server> planned() const;
  // A daemon's own number, unless its file says "auto": then the one that it has taken, or no_node.
  NodeId node_of(Server daemon) const;

  // Keeps another `up` or `down` waiting, for as long as this Folder lasts.
  void claim() const;
  bool is_running(Server server) const;
  // Empty too if it runs out of our sight: in another PID namespace, or on another machine.
  std::optional<pid_t> pid_of(Server server) const;
  Outcome<> check_in_sight(const std::vector<Server>& servers) const;
  // In the background. A node joins the caller's session, which should have no terminal. It holds its lock by
  // the time this returns. With `is_batch` it runs under SCHED_BATCH.
  Outcome<> start(Server server, bool is_batch, const std::vector<std::string>& extra_arguments) const;
  // Says that it is being told to stop, until it is next started.
  Outcome<> note_stopping(Server server) const;
  bool was_told_to_stop(Server server) const;
  // Returns once all that are being told to stop have ended.
  Outcome<> await_stopping(Duration patience) const;
  // With SIGKILL. Returns once they have all ended.
  Outcome<> kill(const std::vector<Server>& servers) const;
  // Removes what is ours, and then the folder itself unless something else is in it.
  void remove() const;

 private:
  Folder(std::filesystem::path path, net::Fd locks) : path_(std::move(path)), locks_(std::move(locks)) {}

  std::filesystem::path path_;
  net::Fd locks_;
};

}  // namespace vproc::cli

#include "cli/cluster/lifecycle.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/cluster/mark.h"
#include "cli/cluster/plan.h"
#include "cli/guard/saved_log_end.h"
#include "cli/history/inquiry.h"
#include "cli/report.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/farm_requests.h"
#include "files/own_tapes.h"
#include "net/dialer.h"
#include "net/directory.h"
#include "net/mailboxes.h"
#include "obituary/watcher.h"
#include "os/coverage.h"
#include "spawner/keepers_roll.h"

namespace vproc::cli {
namespace {

using net::failure;

constexpr std::uint16_t default_nodes = 4;
constexpr Duration time_to_take_work = 10s;

// Holds back Ctrl-C and its like, so that an interrupted start can clean up.
class Interruption {
 public:
  Interruption() {
    ::sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) ::sigaddset(&signals_, signal);
    ::sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }
  bool happened() const {
    const timespec no_time{};
    return ::sigtimedwait(&signals_, nullptr, &no_time) > 0;
  }

 private:
  sigset_t signals_{};
};

// Linux shares the processors among sessions first. With a session each, 1,000 nodes would drown etcd and the
// clients; with one for them all, any few busy terminals would starve the nodes. So there are about 32.
Outcome<> start_in_sessions(const std::vector<Server>& servers,
                            const std::function<Outcome<>(Server)>& start) {
  const std::size_t per_session = servers.size() / 32 + 1;
  ::signal(SIGCHLD, SIG_DFL);
  for (std::size_t first = 0; first < servers.size(); first += per_session) {
    const pid_t leader = ::fork();
    if (leader < 0) return net::system_failure("fork");
    if (leader == 0) {
      ::setsid();
      for (std::size_t i = first; i < std::min(first + per_session, servers.size()); ++i) {
        if (const auto started = start(servers[i]); !started) ::_exit(complain(final_no, started.error()));
      }
      ::_exit(success);
    }
    if (int status = 0; ::waitpid(leader, &status, 0) < 0 || status != 0)
      return failure("not everything has started");
  }
  return {};
}

// A node that writes to many others here should finish before any of them takes its processor. But a batch
// process takes nobody's, so on a busy machine each message to it waits for the end of a time slice.
bool wants_batch_nodes(const Folder& folder) {
  constexpr int fewest_nodes = 64;
  return std::ranges::count_if(folder.planned(), &Server::is_node) >= fewest_nodes;
}

// Those that are not running.
Outcome<> start_missing(const Folder& folder, std::vector<Server> servers,
                        std::optional<Server> usurper = {}) {
  std::erase_if(servers, [&](Server server) { return folder.is_running(server); });
  const bool is_batch = wants_batch_nodes(folder);
  return start_in_sessions(servers, [&](Server server) {
    return folder.start(server, is_batch,
                        std::vector<std::string>(server == usurper ? 1 : 0, "--replace-coordinators"));
  });
}

std::vector<Server> nodes_among(std::vector<Server> servers) {
  std::erase_if(servers, [](Server server) { return !server.is_node(); });
  return servers;
}

std::string last_words(const Folder& folder, Server server) {
  const std::string log = net::read_file(folder.log_of(server)).value_or("");
  const std::size_t start = log.size() < 1000 ? 0 : log.find('\n', log.size() - 1000) + 1;
  return log.empty() ? ""
                     : fmt::format(". The end of its log:\n{}", log.substr(start, log.size() - start - 1));
}

// Until it has all its coordinators, a cluster cannot survive the loss of one. The seats go by the whole
// cluster, of which this machine may have a single node. With no `members` to wait for, any cluster will do.
bool is_complete(const net::Muster& muster, std::size_t members) {
  const std::size_t seats = members == 0 ? 0 : std::min<std::size_t>(muster.members, 3);
  return muster.workers >= members && muster.coordinators >= seats;
}

// Waits until each node welcomes a client, and knows of at least `members` nodes.
Outcome<> await_ready(const Folder& folder, const std::vector<Server>& servers, std::size_t members,
                      Duration patience, const Interruption& interruption) {
  const Instant deadline = net::now() + patience;
  net::Dialer dialer{net::Directory(folder.path())};
  Instant next_roll_call{};
  for (const Server node : nodes_among(servers)) {
    while (true) {
      const NodeId number = folder.node_of(node);
      if (net::Directory(folder.path()).find(number)) {
        const auto dialed = dialer.connect({.node = number, .timeout = 0s});
        if (dialed && is_complete(dialed->muster, members)) break;
      }
      if (interruption.happened()) return failure("interrupted");
      if (net::now() > deadline)
        return failure(fmt::format("{} is not ready after {} s{}", node.name(), patience / 1s,
                                   last_words(folder, node)));
      if (net::now() > next_roll_call) {
        next_roll_call = net::now() + 500ms;
        const auto dead =
            std::ranges::find_if(servers, [&](Server server) { return !folder.pid_of(server); });
        if (dead != servers.end())
          return failure(fmt::format("{} has stopped{}", dead->name(), last_words(folder, *dead)));
      }
      std::this_thread::sleep_for(10ms);
    }
  }
  return {};
}

// Its guard has become etcd, and that is no learner.
bool has_vote(const guard::Member& member, pid_t pid) {
  std::error_code has_ended;
  const bool is_guard =
      std::filesystem::equivalent(fmt::format("/proc/{}/exe", pid), "/proc/self/exe", has_ended);
  return !is_guard && !has_ended && !member.is_joining();
}

enum class Until : std::uint8_t { voting, caught_up };

Outcome<> await_etcd(const Folder& folder, const std::vector<Server>& servers, Until until, Duration patience,
                     const Interruption& interruption) {
  const Instant deadline = net::now() + patience;
  for (const Server server : servers) {
    if (server.is_node()) continue;
    const auto member = folder.member(server);
    if (!member) return failure(member.error());
    for (;; std::this_thread::sleep_for(10ms)) {
      const auto pid = folder.pid_of(server);
      if (!pid) {
        return failure(
            fmt::format("{0} has stopped. If its disk is damaged, run `vp cluster restart --wipe {0}`{1}",
                        server.name(), last_words(folder, server)));
      }
      if (has_vote(*member, *pid) && (until == Until::voting || member->has_caught_up())) break;
      if (interruption.happened()) return failure("interrupted");
      if (net::now() > deadline) {
        return failure(
            fmt::format("{} still waits for other members{}", server.name(), last_words(folder, server)));
      }
    }
  }
  return {};
}

// The first three nodes to join become the coordinators. Starting these first makes that the same in every
// run, and keeps them far apart, so that cutting off a short range of nodes leaves a majority.
std::vector<Server> founders(std::vector<Server> servers, std::size_t node_count) {
  const std::array chosen{node_count / 6 + 1, node_count / 2 + 1, node_count * 5 / 6 + 1};
  std::erase_if(servers, [&](Server server) {
    return server.is_node() && std::ranges::count(chosen, server.number) == 0;
  });
  return servers;
}

bool is_part_of_farm(const Folder& folder) {
  std::error_code ignored;
  return !nodes_among(folder.planned()).empty() && !exists(folder.secret("host"), ignored);
}

// Until each of a farm's nodes takes work, or will not before something is done about it. One that has yet to
// mount the farm's /tmp starts again meanwhile. A file server may be stalled, so the wait has an end.
Outcome<> await_work(const Folder& folder, const std::vector<Server>& servers,
                     const Interruption& interruption) {
  if (!is_part_of_farm(folder)) return {};
  const Instant deadline = net::now() + time_to_take_work;
  for (const Server server : nodes_among(servers)) {
    for (; net::now() < deadline; std::this_thread::sleep_for(20ms)) {
      if (interruption.happened()) return failure("interrupted");
      if (!folder.is_running(server))
        return failure(fmt::format("{} has stopped{}", server.name(), last_words(folder, server)));
      const NodeId number = folder.node_of(server);
      if (!net::Directory(folder.path()).find(number)) continue;
      ::setenv("VP_NODE", std::to_string(number_of(number)).c_str(), 1);
      const auto node = client::ask(client::DeclareFolder{});
      if (node && !node->is_getting_ready) break;
    }
  }
  return {};
}

Outcome<> start_all(const Folder& folder, const UpOptions& options, const Interruption& interruption) {
  std::error_code ignored;
  const auto earlier = nodes_among(folder.planned());
  if (earlier.empty() || options.nodes != 0 || !options.transport.empty() || !options.no_work.empty() ||
      !options.places.empty() || options.lease_ms != 0 || !options.room.empty()) {
    if (is_part_of_farm(folder))
      return failure("this folder is part of a farm's plan, which fixes its nodes and their settings");
    const auto usual = static_cast<std::uint16_t>(earlier.empty() ? default_nodes : earlier.size());
    const LocalPlan plan{options.nodes != 0 ? options.nodes : usual,
                         options.transport.empty() ? "auto" : options.transport,
                         options.no_work,
                         options.places,
                         options.lease_ms,
                         options.room};
    if (auto written = write_plan(folder, plan); !written) return written;
  }
  std::filesystem::remove(folder.secret("faults"), ignored);
  if (exists(folder.secret("etcd.crt"), ignored)) {  // Only a farm has one.
    if (auto marked = net::write_file(net::Directory(folder.path()).farms_mark(), "", 0644); !marked)
      return marked;
  }
  std::filesystem::remove_all(folder.path() / "nodes", ignored);

  const auto servers = folder.planned();
  const std::size_t node_count = nodes_among(servers).size();
  // The coordinators on record may all be among the nodes that the cluster no longer has.
  const auto usurper =
      node_count < earlier.size() ? std::optional(Server{Server::Kind::node, 1}) : std::nullopt;
  const auto start = [&](const std::vector<Server>& wave) -> Outcome<> {
    if (auto started = start_missing(folder, wave, usurper); !started) return started;
    if (interruption.happened()) return failure("interrupted");
    const std::size_t workers =
        std::ranges::count_if(nodes_among(wave), std::bind_front(takes_work, std::cref(folder)));
    return await_ready(folder, wave, workers, options.patience(), interruption);
  };
  // Only a member's guard can say why there is no store.
  const auto with_reasons_of_etcd = [&](std::string why) {
    for (const Server server : servers) {
      const auto voting = await_etcd(folder, {server}, Until::voting, 0s, interruption);
      if (!voting && !interruption.happened()) why += '\n' + voting.error();
    }
    return why;
  };
  return start(earlier.empty() ? founders(servers, node_count) : servers)
      .and_then([&] { return start(servers); })
      .map_error(with_reasons_of_etcd)
      .and_then(
          [&] { return await_etcd(folder, servers, Until::caught_up, options.patience(), interruption); });
}

bool is_as_planned(const Folder& folder, const UpOptions& options) {
  return options.transport.empty() && options.no_work.empty() && options.lease_ms == 0 &&
         options.places.empty() && options.room.empty() &&
         (options.nodes == 0 || options.nodes == nodes_among(folder.planned()).size());
}

// A node that is stopping may need those that have crashed, such as etcd. Gives those that it has started.
Outcome<std::vector<Server>> see_stops_through(const Folder& folder, const UpOptions& options) {
  const auto is_stopping = [&](Server server) {
    return folder.was_told_to_stop(server) && folder.is_running(server);
  };
  std::vector<Server> crashed = folder.planned();
  if (std::ranges::none_of(crashed, is_stopping) || !is_as_planned(folder, options)) crashed.clear();
  std::erase_if(crashed,
                [&](Server server) { return folder.was_told_to_stop(server) || folder.is_running(server); });
  return start_missing(folder, crashed)
      .and_then([&] { return folder.await_stopping(options.patience()); })
      .map([&] { return crashed; });
}

// For a cluster that runs in part. Whatever comes of it, nothing is stopped.
int start_the_rest(const Folder& folder, const UpOptions& options, const std::vector<Server>& just_started,
                   const Interruption& interruption) {
  auto servers = folder.planned();
  std::erase_if(servers, [&](Server server) {
    return folder.is_running(server) && std::ranges::count(just_started, server) == 0;
  });
  if (servers.empty() || !is_as_planned(folder, options)) {
    return complain(final_no,
                    fmt::format("a cluster is already running in {}; stop it with `vp cluster down`, "
                                "or set VP_CLUSTER to another folder",
                                folder.path().native()));
  }
  auto ready = start_missing(folder, servers);
  for (const Server server : servers) {
    if (!ready) break;
    ready = server.is_node()
                ? await_ready(folder, {server}, 0, options.patience(), interruption)
                : await_etcd(folder, {server}, Until::caught_up, options.patience(), interruption);
    if (ready) fmt::print("{} is up again\n", server.name());
  }
  if (ready) ready = await_work(folder, servers, interruption);
  // A member may have been waiting for these.
  if (ready) ready = await_etcd(folder, folder.planned(), Until::voting, options.patience(), interruption);
  return ready ? success : complain(final_no, ready.error());
}

// No daemon will come back for their frames, which die with them.
void kill_keepers(const Folder& folder) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder.path(), ignored)) {
    if (!entry.path().filename().native().starts_with(spawner::doors_prefix)) continue;
    for (const pid_t keeper : spawner::keepers_in(entry.path())) kill(keeper, SIGKILL);
    std::filesystem::remove_all(entry.path(), ignored);
  }
}

Outcome<> stop_all(const Folder& folder, bool keep) {
  if (auto killed = folder.kill(folder.planned()); !killed) return killed;
  if (!keep) kill_keepers(folder);
  std::error_code ignored;
  std::filesystem::remove_all(folder.path() / "nodes", ignored);
  if (const auto credentials = net::Credentials::load(folder.secret("credentials"))) {
    net::Mailboxes::remove(*credentials);
    obituary::await_watchers_end(*credentials);
    files::sweep_own_tapes(credentials->name_of_cluster(), [](JobId) { return true; });
  }
  for (const Server server : folder.planned()) {
    if (server.is_node()) continue;
    folder.member(server).map(guard::SavedLogEnd::discard);
  }
  if (std::ranges::any_of(folder.planned(), std::bind_front(&Folder::is_running, &folder)))
    return failure("a part of the cluster could not be stopped, so its folder is kept");
  if (!keep) folder.remove();
  return {};
}

}  // namespace

int cluster_up(const UpOptions& options) {
  const Instant began = net::now();
  const auto folder = Folder::create(net::own_cluster_folder());
  if (!folder) return complain(final_no, folder.error());
  // Before the claim, so that `vp cluster down` can cut a slow stop short.
  const auto just_started = see_stops_through(*folder, options);
  if (!just_started) return complain(try_again, just_started.error());
  const Interruption interruption;
  folder->claim();
  const auto earlier = folder->planned();
  const auto is_running = [&](Server server) { return folder->is_running(server); };
  if (std::ranges::any_of(earlier, is_running))
    return start_the_rest(*folder, options, *just_started, interruption);
  const bool joins_farm = is_part_of_farm(*folder);
  if (const auto started = start_all(*folder, options, interruption); !started) {
    // A farm gives a node work as soon as it has joined.
    if (joins_farm && std::ranges::any_of(nodes_among(earlier), is_running)) {
      warn("this machine's nodes are left running, since the farm may have given them work: see `vp nodes`");
    } else if (const auto stopped = stop_all(*folder, !earlier.empty()); !stopped) {
      warn(stopped.error());
    }
    return complain(final_no, started.error());
  }
  auto working = await_work(*folder, earlier, interruption);
  if (working && joins_farm && mark_for_new_farm()) working = await_work(*folder, earlier, interruption);
  if (!working) return complain(final_no, working.error());
  const std::size_t count = nodes_among(folder->planned()).size();
  fmt::print("{} {} up in {} ({:.1f} s)\n", count, count == 1 ? "node is" : "nodes are",
             folder->path().native(), (net::now() - began) / 100ms / 10.0);
  return success;
}

int cluster_down(bool keep) {
  const auto path = net::own_cluster_folder();
  if (!Folder::holds_cluster(path)) return success;
  os::await_saving_of_coverage();
  await_writing_of_history(keep ? "" : path / "history");
  const auto stopped = Folder::open(path).and_then([&](const Folder& folder) {
    folder.claim();
    return stop_all(folder, keep);
  });
  return stopped ? success : complain(final_no, stopped.error());
}

int cluster_restart(const Folder& folder, const std::vector<Server>& servers, const RestartOptions& options) {
  const Interruption interruption;
  // A daemon keeps nothing on its disk, so every start of one is as if wiped.
  std::vector<Server> wiped = servers;
  std::erase_if(wiped, [&](Server server) { return !options.wipe || server.is_node(); });
  if (wiped.size() > 1)
    return complain(final_no, "wipe one etcd member at a time: it needs both others to get its data back");
  const auto ask_wiped = [&](auto step) {
    return wiped.empty() ? net::Outcome<>() : folder.member(wiped[0]).and_then(step);
  };
  const auto killed =
      ask_wiped(&guard::Member::check_has_others).and_then([&] { return folder.kill(servers); });
  if (!killed) return complain(final_no, killed.error());
  const auto joining = ask_wiped(&guard::Member::begin_joining);
  const auto started = start_missing(folder, servers);  // If the wipe has failed, with the data that it had.
  if (!joining) return complain(final_no, joining.error());
  if (!started) return complain(final_no, started.error());
  auto ready = await_etcd(folder, options.no_wait ? wiped : servers, Until::voting, 30s, interruption);
  if (ready && !options.no_wait) ready = await_ready(folder, servers, 0, 30s, interruption);
  if (ready && !options.no_wait) ready = await_work(folder, servers, interruption);
  return ready ? success : complain(try_again, ready.error());
}

int cluster_signal(const Folder& folder, const std::vector<Server>& servers, int signal) {
  if (signal == SIGKILL) {
    const auto killed = folder.kill(servers);
    return killed ? success : complain(final_no, killed.error());
  }
  int status = success;
  for (const Server server : servers) {
    const auto pid = folder.pid_of(server);
    if (const auto seen = folder.check_in_sight({server}); !seen) {
      status = complain(final_no, seen.error());
    } else if (!pid || ::kill(*pid, signal) != 0) {
      status = complain(final_no, fmt::format("{} is not running", server.name()));
    } else if (signal == SIGTERM) {
      folder.note_stopping(server).map_error([](const std::string& why) { warn(why); });
    }
  }
  return status;
}

int cluster_status(const Folder& folder, bool json) {
  Table table({"name", "node", "pid", "log"}, json);
  for (const Server server : folder.planned()) {
    const auto pid = folder.pid_of(server);
    const NodeId node = server.is_node() ? folder.node_of(server) : no_node;
    table.add({server.name(), node != no_node ? Cell(std::int64_t{number_of(node)}) : Cell(),
               pid ? Cell(*pid) : Cell(), folder.log_of(server).native()});
  }
  table.print();
  const auto seen = folder.check_in_sight(folder.planned());
  return seen ? success : complain(final_no, seen.error());
}

}  // namespace vproc::cli

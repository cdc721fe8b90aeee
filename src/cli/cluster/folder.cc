#include "cli/cluster/folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <csignal>
#include <fstream>
#include <iterator>

#include "annals/volume.h"
#include "cli/guard/saved_log_end.h"
#include "net/directory.h"
#include "obituary/watcher.h"

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;
using net::failure;
using net::Fd;
using net::system_failure;

struct flock lock_of(Server server) {
  // The same in every build, so that each can stop a cluster of another's. Higher nodes come after etcd.
  constexpr off_t etcd_offset = 1023;
  const off_t skipped = server.number > etcd_offset ? Server::etcd_members : 0;
  const off_t byte = server.number + (server.is_node() ? skipped : etcd_offset);
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

Outcome<> check_ours(const fs::path& path, mode_t forbidden) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return system_failure(path.native());
  if (S_ISLNK(status.st_mode) && status.st_uid == ::geteuid()) ::stat(path.c_str(), &status);
  if (status.st_uid != ::geteuid())
    return failure(
        fmt::format("{} belongs to another user; set VP_CLUSTER to a folder of your own", path.native()));
  if ((status.st_mode & forbidden) != 0)
    return failure(fmt::format("{0} is open to other users; run `chmod go-w {0}`", path.native()));
  return {};
}

std::vector<std::string> command_of(Server server) {
  std::error_code ignored;
  fs::path program = fs::read_symlink("/proc/self/exe", ignored);
  if (!server.is_node()) return {program, "cluster", "etcd", server.config_name()};
  return {program.replace_filename("vpd"), "--config", server.config_name()};
}

std::vector<pid_t> children_of(pid_t daemon) {
  std::ifstream list(fmt::format("/proc/{0}/task/{0}/children", daemon));
  return {std::istream_iterator<pid_t>(list), {}};
}

bool await_end(pid_t pid, Duration patience) {
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  pollfd ended{process.get(), POLLIN};
  return !process || ::poll(&ended, 1, static_cast<int>(std::max(patience, 0ns) / 1ms)) != 0;
}

fs::path stop_note_of(const Folder& folder, Server server) {
  return folder.secret(server.name() + ".stopping");
}

// Without quotes. Empty if the file has no such line.
std::string setting_in(const std::string& config, std::string_view key) {
  std::vector<std::string> lines;
  for (std::string& line : boost::split(lines, config, [](char c) { return c == '\n'; })) {
    std::erase_if(line,
                  [](char c) { return std::string_view(" \t\r\"'").find(c) != std::string_view::npos; });
    const std::size_t equals = line.find('=');
    if (equals == key.size() && line.starts_with(key))
      return line.substr(0, line.find('#')).substr(equals + 1);
  }
  return "";
}

// In the child. Returns only on failure.
void become(Server server, const Folder& folder, const Fd& locks, std::vector<std::string> command,
            bool is_batch) {
  if (server.is_node()) {
    ::setpgid(0, 0);
  } else {
    ::setsid();
  }
  const sched_param no_priority{};
  if (server.is_node()) ::sched_setscheduler(0, is_batch ? SCHED_BATCH : SCHED_OTHER, &no_priority);
  sigset_t held;
  ::sigemptyset(&held);
  if (server.is_node()) ::sigaddset(&held, SIGHUP);  // Until it can reload.
  ::sigprocmask(SIG_SETMASK, &held, nullptr);
  ::close_range(3, ~0U, CLOSE_RANGE_CLOEXEC);
  const Fd input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Fd log(::open(folder.log_of(server).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  ::fcntl(locks.get(), F_SETFD, 0);  // Closing it at exec would give up the lock.
  struct flock lock = lock_of(server);
  if (::fcntl(locks.get(), F_SETLK, &lock) != 0 || ::dup2(input.get(), 0) < 0 || ::dup2(log.get(), 1) < 0 ||
      ::dup2(log.get(), 2) < 0 || ::chdir(folder.secret("").c_str()) != 0)
    return;
  if (!server.is_node()) ::setenv("GOMAXPROCS", "4", 0);  // Fewer threads, and less spinning when idle.
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  ::execvp(arguments[0], arguments.data());
}

}  // namespace

std::string Server::name() const { return fmt::format("{}{}", is_node() ? "node-" : "etcd", number); }

std::string Server::config_name() const { return name() + (is_node() ? ".toml" : ".json"); }

Outcome<std::vector<Server>> parse_servers(const std::vector<std::string>& words,
                                           const NodesOfMachine& nodes_of) {
  std::vector<Server> servers;
  for (const std::string& word : words) {
    std::vector<std::string> items;
    for (const std::string& text : boost::split(items, word, [](char c) { return c == ','; })) {
      std::string_view item = text;
      const auto kind = item.starts_with("etcd") ? Server::Kind::etcd : Server::Kind::node;
      if (kind == Server::Kind::etcd) item.remove_prefix(4);
      const std::size_t dash = item.find('-');
      const auto first = net::parse_node(item.substr(0, dash));
      const auto last = dash == std::string_view::npos ? first : net::parse_node(item.substr(dash + 1));
      if (!first || !last || *first > *last) {
        const std::vector<std::uint16_t> numbers = nodes_of(text);
        if (numbers.empty())
          return failure(
              fmt::format("'{}' is not a list of nodes, such as 3,7-9 or etcd2, nor a machine's name", text));
        for (const std::uint16_t number : numbers) servers.push_back({Server::Kind::node, number});
        continue;
      }
      for (auto number = number_of(*first); number <= number_of(*last); ++number)
        servers.push_back({kind, number});
    }
  }
  std::ranges::sort(servers);
  servers.erase(std::unique(servers.begin(), servers.end()), servers.end());
  return servers;
}

bool Folder::holds_cluster(const fs::path& path) {
  return ::access((path / "private/locks").c_str(), F_OK) == 0 || errno == EACCES;
}

Outcome<Folder> Folder::create(const fs::path& path) {
  const mode_t mask = ::umask(022);
  std::error_code error;
  fs::create_directories(path, error);
  ::umask(mask);
  if (error) return failure(fmt::format("{}: {}", path.native(), error.message()));
  if (auto ours = check_ours(path, 002); !ours) return failure(ours.error());
  if (holds_cluster(path)) return open(path);
  for (const char* name : {"private", "nodes"}) {  // `down` will remove both.
    if (exists(path / name, error) && !is_empty(path / name, error))
      return failure(
          fmt::format("{} is in the way; set VP_CLUSTER to another folder", (path / name).native()));
  }
  ::mkdir((path / "private").c_str(), 0700);
  if (!Fd(::open((path / "private/locks").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)))
    return system_failure(path.native());
  return open(path);
}

Outcome<Folder> Folder::open(const fs::path& path) {
  std::error_code ignored;
  if (auto ours = check_ours(path, 002); !ours && exists(path, ignored)) return failure(ours.error());
  const fs::path secrets = path / "private";
  if (!holds_cluster(path))
    return failure(fmt::format("there is no cluster in {}; start one with `vp cluster up`", path.native()));
  if (auto ours = check_ours(secrets, 002); !ours) return failure(ours.error());
  ::chmod(secrets.c_str(), 0700);  // A copy from another machine may have lost its mode.
  ::mkdir((secrets / "logs").c_str(), 0700);
  Fd locks(::open((secrets / "locks").c_str(), O_RDWR | O_CLOEXEC));
  if (!locks) return system_failure(secrets.native());
  return Folder(absolute(path, ignored), std::move(locks));
}

fs::path Folder::log_of(Server server) const { return secret("logs") / (server.name() + ".log"); }

Outcome<guard::Member> Folder::member(Server server) const {
  return guard::Member::load(secret(server.config_name()));
}

std::vector<Server> Folder::planned() const {
  std::vector<Server> servers;
  for (const auto kind : {Server::Kind::etcd, Server::Kind::node}) {
    const std::uint16_t last = kind == Server::Kind::node ? max_node : Server::etcd_members;
    for (Server server{kind, 1}; server.number <= last; ++server.number) {
      if (::access(secret(server.config_name()).c_str(), F_OK) == 0) servers.push_back(server);
    }
  }
  return servers;
}

NodeId Folder::node_of(Server daemon) const {
  const std::string config = net::read_file(secret(daemon.config_name())).value_or("");
  if (setting_in(config, "node") != "auto") return daemon.node();
  const std::string given = setting_in(config, "address");
  const auto address = net::Address::resolve(given);
  const net::Directory directory(path_);
  for (const NodeId node : directory.nodes()) {
    const auto entry = directory.find(node);
    if (entry && (given.empty() || (address && entry->address == address->text()))) return node;
  }
  return no_node;
}

void Folder::claim() const {
  struct flock lock = lock_of({Server::Kind::node, 0});
  ::fcntl(locks_.get(), F_SETLKW, &lock);
}

bool Folder::is_running(Server server) const {
  struct flock lock = lock_of(server);
  return ::fcntl(locks_.get(), F_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

Outcome<> Folder::check_in_sight(const std::vector<Server>& servers) const {
  for (const Server server : servers) {
    if (pid_of(server) || !is_running(server) || pid_of(server)) continue;  // It may just have started.
    return failure(
        fmt::format("{} runs where this command cannot see it; give the command where the cluster "
                    "was started, and outside any job or container",
                    server.name()));
  }
  return {};
}

std::optional<pid_t> Folder::pid_of(Server server) const {
  struct flock lock = lock_of(server);
  const bool held = ::fcntl(locks_.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK && lock.l_pid > 0;
  return held ? std::optional(lock.l_pid) : std::nullopt;
}

Outcome<> Folder::start(Server server, bool is_batch, const std::vector<std::string>& extra_arguments) const {
  ::unlink(stop_note_of(*this, server).c_str());
  auto command = command_of(server);
  command.insert(command.end(), extra_arguments.begin(), extra_arguments.end());
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("pipe");
  const Fd report(ends[0]);
  if (const Fd reporter(ends[1]); const pid_t child = ::fork()) {
    if (child < 0) return system_failure("cannot start " + server.name());
  } else {
    become(server, *this, locks_, command, is_batch);
    const int error = errno;
    ::_exit(::write(reporter.get(), &error, sizeof error) < 0 ? 126 : 127);
  }
  int error = 0;
  if (::read(report.get(), &error, sizeof error) <= 0) return {};
  errno = error;
  return system_failure(fmt::format("cannot start {} as {}", command[0], server.name()));
}

Outcome<> Folder::note_stopping(Server server) const {
  return net::write_file(stop_note_of(*this, server), "", 0600);
}

bool Folder::was_told_to_stop(Server server) const {
  return ::access(stop_note_of(*this, server).c_str(), F_OK) == 0;
}

Outcome<> Folder::await_stopping(Duration patience) const {
  const Instant deadline = net::now() + patience;
  for (const Server server : planned()) {
    if (!was_told_to_stop(server)) continue;
    if (const auto pid = pid_of(server); pid && !await_end(*pid, deadline - net::now()))
      return failure(fmt::format("{} is still stopping after {} s", server.name(), patience / 1s));
  }
  return {};
}

Outcome<> Folder::kill(const std::vector<Server>& servers) const {
  if (auto seen = check_in_sight(servers); !seen) return seen;
  std::vector<NodeId> nodes;
  for (const Server server : servers) {
    if (server.is_node()) nodes.push_back(node_of(server));
  }
  if (const auto credentials = net::Credentials::load(secret("credentials")))
    obituary::hush(*credentials, nodes);
  std::vector<std::pair<Server, pid_t>> dying;
  std::vector<pid_t> spawners;
  for (const Server server : servers) {
    const auto pid = pid_of(server);
    if (pid && server.is_node()) std::ranges::copy(children_of(*pid), std::back_inserter(spawners));
    if (pid && (::kill(*pid, SIGKILL) == 0 || errno == ESRCH)) dying.emplace_back(server, *pid);
  }
  for (const auto& [server, pid] : dying) {
    if (!await_end(pid, 60s)) return failure(fmt::format("{} will not end", server.name()));
  }
  // A spawner ends when all that it started has. It has killed those, but a stalled mount may hold one up.
  const Instant deadline = net::now() + 2s;
  for (const pid_t spawner : spawners) await_end(spawner, deadline - net::now());
  for (const Server server : servers) {  // An etcd member's witness ends just after it.
    if (!server.is_node()) member(server).map(guard::SavedLogEnd::await_giving);
  }
  return {};
}

void Folder::remove() const {
  std::error_code ignored;
  if (exists(secret("etcd.crt"), ignored)) fs::remove(net::Directory(path_).farms_mark(), ignored);
  fs::remove_all(path_ / "private", ignored);
  fs::remove_all(path_ / "nodes", ignored);
  annals::remove_book({path_ / "history", Uid{::geteuid()}});
  if (fs::is_symlink(path_ / "bin/need", ignored) && fs::remove(path_ / "bin/need", ignored))
    fs::remove(path_ / "bin", ignored);
  ::rmdir(path_.c_str());
}

}  // namespace vproc::cli

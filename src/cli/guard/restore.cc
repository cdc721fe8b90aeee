#include "cli/guard/restore.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdio>

#include "etcd/database.h"

namespace vproc::guard {
namespace {

Outcome<> run_etcdctl(std::vector<std::string> words) {
  words.insert(words.begin(), "etcdctl");
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const std::array<char*, 1> no_environment{};
  ::signal(SIGCHLD, SIG_DFL);
  pid_t child = 0;
  errno = ::posix_spawnp(&child, "etcdctl", nullptr, nullptr, arguments.data(), no_environment.data());
  if (errno == ENOENT) return net::failure("etcdctl is not on PATH; install the package etcd-client");
  if (errno != 0) return net::system_failure("cannot start etcdctl");
  if (int status = 0; ::waitpid(child, &status, 0) < 0 || status != 0)
    return net::failure(
        "etcdctl cannot restore it; if it is damaged, put all the members back from other copies");
  return {};
}

}  // namespace

Outcome<> restore_own_database(const Member& member) {
  const std::filesystem::path database = etcd::database_in(member.data);
  const std::filesystem::path draft = member.data / "restored";
  std::error_code ignored;
  remove_all(draft, ignored);
  // `status` checks every page.
  const auto restored = run_etcdctl({"snapshot", "status", database}).and_then([&] {
    return run_etcdctl({"snapshot", "restore", database, "--skip-hash-check", "--data-dir", draft, "--name",
                        member.name, "--initial-advertise-peer-urls", member.peer_url, "--initial-cluster",
                        member.initial_cluster});
  });
  if (!restored) return net::failure(fmt::format("{}: {}", database.native(), restored.error()));
  if (::renameat2(AT_FDCWD, (draft / "member").c_str(), AT_FDCWD, (member.data / "member").c_str(),
                  RENAME_EXCHANGE) != 0)
    return net::system_failure(draft.native());
  remove_all(draft, ignored);
  return {};
}

}  // namespace vproc::guard

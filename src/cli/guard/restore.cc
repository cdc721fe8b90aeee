#include "cli/guard/restore.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/crc.hpp>
#include <csignal>
#include <fstream>

#include "cli/guard/roll_call.h"
#include "cli/guard/saved_log_end.h"

namespace vproc::guard {
namespace {

namespace fs = std::filesystem;
using Digest = boost::crc_optimal<64, 0x42F0E1EBA9EA3693, ~0ULL, ~0ULL, true, true>;

// etcd 3.4 has no etcdutl, and the etcdctl of 3.6 restores nothing.
Outcome<> run_tool(std::vector<std::string> words) {
  const std::array<char*, 1> no_environment{};
  ::signal(SIGCHLD, SIG_DFL);
  for (std::string tool : {"etcdutl", "etcdctl"}) {
    std::vector<char*> arguments{tool.data()};
    for (std::string& word : words) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    pid_t child = 0;
    errno = ::posix_spawnp(&child, tool.c_str(), nullptr, nullptr, arguments.data(), no_environment.data());
    if (errno == ENOENT) continue;
    if (errno != 0) return net::system_failure("cannot start " + tool);
    if (int status = 0; ::waitpid(child, &status, 0) == child && status == 0) return {};
    return net::failure(tool +
                        " cannot restore it, and nothing has been changed. For a member's own database, "
                        "which has no checksum, give --skip-hash-check");
  }
  return net::failure("neither etcdutl nor etcdctl is on PATH; install the package etcd-client");
}

Outcome<std::uint64_t> digest_of(const fs::path& file) {
  std::ifstream stream(file, std::ios::binary);
  Digest digest;
  std::string piece(1 << 20, '\0');
  while (stream.read(piece.data(), std::ssize(piece)).gcount() != 0)
    digest.process_bytes(piece.data(), stream.gcount());
  if (!stream.eof()) return net::system_failure("cannot read it");
  return digest.checksum();
}

// A token is GENERATION-CONTENTS. A generation that has had no leader here is kept, so that the command may
// be run again on some machines only.
Outcome<std::string> next_token(const Beginning& beginning, std::uint64_t contents) {
  const auto& [members, given] = beginning;
  const std::string ending = fmt::format("-{:x}", contents);
  if (given.ends_with(ending)) return given;
  if (!given.empty())
    return net::failure(fmt::format("the token {} was not made from the same contents", given));
  const auto is_untried = [](const Member& member) {
    const etcd::LogEnd log = etcd::read_log_end(member.data);
    return member.is_founding(log) || (log.is_just_restored() && log.cluster == member.restored_cluster);
  };
  const std::string& token = members.front().token;
  Digest next;
  next.process_bytes(token.data(), token.size());
  const std::string generation = std::ranges::all_of(members, is_untried)
                                     ? token.substr(0, token.find('-'))
                                     : fmt::format("{:x}", next.checksum());
  return generation + ending;
}

Outcome<> check_stopped(const std::vector<Member>& members) {
  for (const Member& member : members) {
    if (RollCall::finds_anybody(member.peer_url))
      return net::failure(member.name + " is running: first stop every vpd, and all of etcd's members");
  }
  return {};
}

fs::path draft_of(const Member& member) { return member.data / "restored"; }

// The file is rewritten last, so a command that is cut short makes the same token when it is run again.
Outcome<> install(const Member& member, const std::string& token, bool has_draft) {
  const fs::path data = member.data / "member", former = member.data / "member.before";
  SavedLogEnd::discard(member);
  try {
    // What an earlier run has put in does not replace what that run set aside.
    if (exists(data) && !etcd::read_log_end(member.data).is_just_restored()) {
      remove_all(former);
      rename(data, former);
    }
    remove_all(data);
    if (has_draft) remove(member.order_to_found());
    if (has_draft) rename(draft_of(member) / "member", data);
    remove_all(draft_of(member));
  } catch (const fs::filesystem_error& error) {
    return net::failure(fmt::format("{}: {}", error.path1().native(), error.code().message()));
  }
  member.end_joining();
  if (const net::Fd folder(::open(member.data.c_str(), O_RDONLY | O_CLOEXEC)); folder) ::syncfs(folder.get());
  return member.name_cluster(token, etcd::read_log_end(member.data).cluster);
}

Outcome<> make_draft(const Member& member, const fs::path& file, const std::string& token,
                     bool is_bare_database) {
  std::error_code ignored;
  create_directories(member.data, ignored);
  ::chmod(member.data.c_str(), 0700);
  remove_all(draft_of(member), ignored);
  return run_tool({"snapshot", "restore", file, fmt::format("--skip-hash-check={}", is_bare_database),
                   "--data-dir", draft_of(member), "--name", member.name, "--initial-advertise-peer-urls",
                   member.peer_url, "--initial-cluster", member.initial_cluster, "--initial-cluster-token",
                   token});
}

}  // namespace

Outcome<std::string> found(const Beginning& beginning) {
  const auto token = check_stopped(beginning.members).and_then([&] { return next_token(beginning, 0); });
  Outcome<> done = token.map([](const std::string&) {});
  for (const Member& member : beginning.members) {
    if (done) done = net::write_file(member.order_to_found(), "", 0600);
    if (done) done = install(member, *token, /*has_draft=*/false);
  }
  return done.and_then([&] { return token; });
}

Outcome<std::string> restore(const Beginning& beginning, const fs::path& file, bool is_bare_database) {
  if (auto stopped = check_stopped(beginning.members); !stopped) return net::failure(stopped.error());
  const auto token =
      digest_of(file).and_then([&](std::uint64_t contents) { return next_token(beginning, contents); });
  // `status` checks every page. All drafts come first, since the file may be one member's own database.
  Outcome<> done = token.and_then([&](const std::string&) { return run_tool({"snapshot", "status", file}); });
  for (const Member& member : beginning.members) {
    if (done) done = make_draft(member, file, *token, is_bare_database);
  }
  if (!done) return net::failure(fmt::format("{}: {}", file.native(), done.error()));
  for (const Member& member : beginning.members) {
    if (done) done = install(member, *token, /*has_draft=*/true);
  }
  return done.and_then([&] { return token; });
}

}  // namespace vproc::guard

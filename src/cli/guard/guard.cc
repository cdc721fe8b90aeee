#include "cli/guard/guard.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/guard/roll_call.h"
#include "cli/guard/saved_log_end.h"
#include "cli/guard/seat.h"
#include "cli/report.h"
#include "etcd/connection.h"

namespace vproc::guard {
namespace {

constexpr Duration silent_wait = 2s;

// etcd will not replace those that a crash left.
void remove_sockets(const Member& member) {
  for (const std::string& url : {member.peer_url, client_url_beside(member.peer_url)}) {
    const auto endpoint = etcd::Endpoint::parse(url);
    if (endpoint && endpoint->kind == etcd::Endpoint::Kind::unix_socket) ::unlink(endpoint->host.c_str());
  }
}

void explain_wait(const Member& member, bool has_data) {
  cli::warn(
      has_data
          ? fmt::format(
                "{} cannot tell that its disk is no old copy, and waits for both other members. "
                "If one is gone for good, and neither disk that is left is a copy, run: vp cluster vouch {}",
                member.name, member.config.native())
          : fmt::format("{} can start with an empty disk only while both other members run, and waits "
                        "for them",
                        member.name));
}

struct Others {
  std::size_t lesser = 0;           // How many wait with a lesser log.
  std::vector<std::string> absent;  // Those that do not wait.
};

Others call_roll(const Member& member, etcd::LogPosition ours) {
  Others others;
  for (const std::string& other : member.others) {
    const auto theirs = RollCall::ask(member, other);
    if (!theirs) others.absent.push_back(other);
    if (theirs && std::tie(*theirs, other) < std::tie(ours, member.peer_url)) ++others.lesser;
  }
  return others;
}

Outcome<> await_others(const Member& member, const SavedLogEnd& saved_log_end) {
  const etcd::LogEnd log = etcd::read_log_end(member.data);
  // A learner cannot vote, so it must be the one that stays out.
  const etcd::LogPosition position = member.is_joining() ? etcd::LogPosition{} : log.position;
  const auto roll = RollCall::open(member, position);
  if (!roll) return net::failure(roll.error());
  const Instant began = net::now();
  for (bool explained = false; !saved_log_end.take();) {
    const Others others = call_roll(member, position);
    if (others.absent.size() == member.others.size()) {
      const auto prepared = prepare_seat(member, log);
      if (!prepared) return net::failure(prepared.error());
      if (*prepared) break;
    } else if (others.lesser != 0 && !member.is_joining()) {
      if (!log.is_just_restored() || others.lesser == member.others.size()) break;
      // With no entries it can only elect the member that runs, and is then sent that one's database.
      if (std::ranges::any_of(others.absent, RollCall::finds_running))
        return etcd::forget_restored_data(member.data);
    }
    const Duration waited = net::now() - began;
    if (waited > silent_wait && !std::exchange(explained, true)) explain_wait(member, position.index != 0);
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 20, 20ms, 1s));
  }
  return {};
}

// Beside a learner, a member that waits can have no proof: the one voter left takes no write. It gets one
// when the learner is started again, and waits too.
bool keeps_another_waiting(const Member& member) {
  const auto waits = [&](const std::string& other) { return RollCall::ask(member, other).has_value(); };
  return std::ranges::any_of(member.others, waits) && !knows_it_votes(member);
}

// In the child. A service manager signals it together with etcd, which it has to outlive.
[[noreturn]] void witness(const Member& member, const SavedLogEnd& saved_log_end, const net::Fd& etcd) {
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGPIPE}) ::signal(signal, SIG_IGN);
  saved_log_end.sign_on();
  pollfd ended{etcd.get(), POLLIN};
  while (::poll(&ended, 1, member.is_joining() ? 100 : -1) <= 0) {
    if (!member.is_joining()) continue;
    if (win_vote(member)) {
      member.end_joining();
    } else if (keeps_another_waiting(member)) {
      cli::warn(fmt::format("{} ends, since another member has rebooted. Start it again", member.name));
      ::syscall(SYS_pidfd_send_signal, etcd.get(), SIGKILL, nullptr, 0);
    }
  }
  saved_log_end.give();
  ::_exit(cli::success);
}

}  // namespace

Outcome<> become_etcd(const Member& member) {
  ::mkdir(member.data.c_str(), 0700);
  const SavedLogEnd saved_log_end(member);
  remove_sockets(member);
  if (!member.others.empty() && !saved_log_end.take()) {
    if (auto proved = await_others(member, saved_log_end); !proved) return proved;
    remove_sockets(member);
  }
  const auto config = member.is_joining() ? member.joining_config() : member.config;
  const net::Fd self(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0)));
  const pid_t child = self ? ::fork() : -1;
  if (child < 0) return net::system_failure("cannot start a witness");
  if (child == 0) witness(member, saved_log_end, self);
  ::execlp("etcd", "etcd", "--config-file", config.c_str(), nullptr);
  return errno == ENOENT ? net::failure("etcd is not on PATH; install the package etcd-server")
                         : net::system_failure("cannot start etcd");
}

}  // namespace vproc::guard

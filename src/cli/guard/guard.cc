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

constexpr Duration silent_wait = 2s, longest_pause = 1s;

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

struct Other {
  bool waits = false;
  Standing standing;  // As it was last heard.
};
using Others = std::array<Other, 2>;

void call_roll(const Member& member, Others& others) {
  for (std::size_t index = 0; index < others.size(); ++index) {
    const auto standing = RollCall::ask(member, member.others[index]);
    others[index].waits = standing.has_value();
    if (standing) others[index].standing = *standing;
  }
}

// The ends of two logs say nothing if their histories have parted. The third member then decides.
std::size_t count_lesser_waiters(const Member& member, const Standing& ours, const Others& others) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < others.size(); ++index) {
    const Standing& theirs = others[index].standing;
    const bool is_behind =
        std::tie(theirs.position, member.others[index]) < std::tie(ours.position, member.peer_url) &&
        std::ranges::includes(ours.known_members, theirs.known_members);
    const bool is_outvoted =
        std::ranges::any_of(others[1 - index].standing.known_members, [&](std::uint64_t id) {
          return ours.known_members.contains(id) && !theirs.known_members.contains(id);
        });
    if (others[index].waits && (is_behind || is_outvoted)) ++count;
  }
  return count;
}

// Once etcd runs here, those who wait cannot learn which history it has.
void await_being_asked(const RollCall& roll, const Others& others) {
  const Instant deadline = net::now() + 2 * longest_pause;
  for (std::size_t index = 0; index < others.size(); ++index) {
    while (others[index].waits && !roll.was_asked_by(index) && net::now() < deadline)
      std::this_thread::sleep_for(5ms);
  }
}

// The log of a restored member is that of a founder, which would therefore never be sent the database.
Outcome<> join_restored_members(const Member& member, const etcd::LogEnd& log, const Others& others) {
  const auto is_restored = [](const Other& other) { return other.standing.is_just_restored; };
  if (log.member != 0 || member.is_joining() || std::ranges::none_of(others, is_restored)) return {};
  cli::warn(
      fmt::format("{} has an empty disk, but another member was restored from a snapshot. "
                  "Unless both others were, restore it here too",
                  member.name));
  return member.begin_joining();
}

Outcome<> await_others(const Member& member, const SavedLogEnd& saved_log_end) {
  const etcd::LogEnd log = etcd::read_log_end(member.data);
  // A learner cannot vote, so it must be the one that stays out.
  const Standing ours = member.is_joining() ? Standing{}
                                            : Standing{log.position, etcd::read_known_members(member.data),
                                                       log.is_just_restored()};
  const auto roll = RollCall::open(member, ours);
  if (!roll) return net::failure(roll.error());
  const Instant began = net::now();
  Others others;
  bool has_heard_another = false;
  for (bool explained = false; !saved_log_end.take();) {
    call_roll(member, others);
    has_heard_another |= std::ranges::any_of(others, &Other::waits);
    if (auto begun = join_restored_members(member, log, others); !begun) return begun;
    const std::size_t lesser = count_lesser_waiters(member, ours, others);
    if (std::ranges::none_of(others, &Other::waits)) {
      const auto prepared = prepare_seat(member, log, /*may_be_founder=*/has_heard_another);
      if (!prepared) return net::failure(prepared.error());
      if (*prepared) return {};
    } else if (lesser != 0 && !member.is_joining()) {
      await_being_asked(**roll, others);
      // The first to start on no history of its own must have seen both others: either may have a better one.
      const bool has_history = log.member != 0 && !log.is_just_restored();
      if (has_history || lesser == others.size()) return {};
      // With no entries it can only elect the member that runs, and is then sent that one's database.
      if (std::ranges::any_of(member.others, RollCall::finds_running))
        return log.is_just_restored() ? etcd::forget_restored_data(member.data) : Outcome<>();
    }
    const Duration waited = net::now() - began;
    if (waited > silent_wait && !std::exchange(explained, true))
      explain_wait(member, ours.position.index != 0);
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 20, 20ms, longest_pause));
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

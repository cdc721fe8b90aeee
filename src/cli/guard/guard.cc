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
#include "etcd/database.h"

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

using enum Standing::Disk;

Standing standing_of(const Member& member, const etcd::LogEnd& log) {
  Standing ours{.peer_url = member.peer_url, .token = member.token, .cluster = log.cluster};
  // A learner cannot vote, so it must be the one that stays out.
  if (member.is_joining()) {
    ours.disk = given_up;
  } else if (member.is_founding(log)) {
    ours.disk = founding;
  } else if (log.position.index != 0 && !member.is_foreign(log)) {
    const std::uint64_t applied = etcd::read_applied_index(member.data);
    ours.disk = applied > log.position.index ? torn : whole;
    ours.position = {log.position.term, std::max(log.position.index, applied)};
  }
  return ours;
}

std::string reason_to_wait(const Member& member, const etcd::LogEnd& log, const Standing& ours) {
  constexpr std::string_view from_copies =
      "To put the whole store back from a copy, see: vp cluster restore --help";
  if (ours.disk == founding)
    return "waits for both other members, to found the store. All three need the same initial-cluster-token";
  if (ours.disk == torn)
    return fmt::format(
        "has a database that is ahead of its log, as in a copy that was made while it ran, and waits "
        "until both other members run. {}",
        from_copies);
  if (ours.disk == whole && log.is_just_restored())
    return fmt::format(
        "has been restored, and waits for both other members. Restore the same file there too, for the same "
        "token. If one "
        "is gone for good, run: vp cluster vouch {}",
        member.config.native());
  if (ours.disk == whole)
    return fmt::format(
        "cannot tell that its disk is no old copy, and waits for both other members. If one is gone for "
        "good or has lost its disk, and neither disk that is left is a copy, run: vp cluster vouch {}",
        member.config.native());
  return fmt::format(
      "can start with {} only while both other members run, and waits for them. {}. To begin anew with "
      "no records, run on all three: vp cluster found",
      member.is_foreign(log) ? "a disk from before a restore" : "an empty disk", from_copies);
}

struct Other {
  bool waits = false;
  std::optional<Standing> standing;  // As it was last heard.
};
using Others = std::array<Other, 2>;

void call_roll(const Member& member, Others& others) {
  for (std::size_t index = 0; index < others.size(); ++index) {
    const auto standing = RollCall::ask(member, member.others[index]);
    others[index].waits = standing.has_value();
    if (standing) others[index].standing = standing;
  }
}

// Once etcd runs here, those who wait cannot learn what it had. False if one has not asked in time.
bool await_being_asked(const RollCall& roll, const Others& others) {
  const Instant deadline = net::now() + 2 * longest_pause;
  for (std::size_t index = 0; index < others.size(); ++index) {
    for (; others[index].waits && !roll.was_asked_by(index); std::this_thread::sleep_for(5ms)) {
      if (net::now() > deadline) return false;
    }
  }
  return true;
}

// True if etcd may start. A founding that was cut short has left nothing worth keeping.
Outcome<bool> seek_proof(const Member& member, const etcd::LogEnd& log, const Standing& ours,
                         const Others& others, const RollCall& roll) {
  const auto founds = [&](const Other& other) {
    return other.standing && may_found_with(ours, *other.standing);
  };
  if (std::ranges::all_of(others, founds)) {
    if (!await_being_asked(roll, others)) return false;
    return member.remove_data().map([] { return true; });
  }
  if (std::ranges::none_of(others, &Other::waits)) return prepare_seat(member, log);
  const auto stays_out = [&](std::size_t index) {
    return others[index].waits && is_ahead(ours, *others[index].standing, others[1 - index].standing);
  };
  if (member.is_joining() || (!stays_out(0) && !stays_out(1))) return false;
  await_being_asked(roll, others);
  return true;
}

Outcome<> await_proof(const Member& member, const SavedLogEnd& saved_log_end) {
  const Instant began = net::now();
  bool has_explained = false;
  Others others;
  // A member that begins to join must tell the others so.
  for (;; remove_sockets(member)) {
    const etcd::LogEnd log = etcd::read_log_end(member.data);
    const Standing ours = standing_of(member, log);
    if (ours.disk != founding && saved_log_end.take()) return {};
    const auto roll = RollCall::open(member, ours);
    if (!roll) return net::failure(roll.error());
    while (member.is_joining() == (ours.disk == given_up)) {
      if (saved_log_end.take() && ours.disk != founding) return {};
      call_roll(member, others);
      const Outcome<bool> is_proven = seek_proof(member, log, ours, others, **roll);
      if (!is_proven || *is_proven) return is_proven.map([](bool) {});
      const Duration waited = net::now() - began;
      if (waited > silent_wait && !std::exchange(has_explained, true))
        cli::warn(member.name + ' ' + reason_to_wait(member, log, ours));
      std::this_thread::sleep_for(std::clamp<Duration>(waited / 20, 20ms, longest_pause));
    }
  }
}

// Beyond any damage, a log may have confirmed entries that the database lacks.
Outcome<> check_sole_member(const Member& member) {
  const etcd::LogEnd log = etcd::read_log_end(member.data);
  const Standing::Disk disk = standing_of(member, log).disk;
  if (disk == founding) return member.remove_data();
  if (disk == whole) return {};
  if (disk == torn)
    return net::failure(
        fmt::format("{} is damaged, or was copied while etcd ran, and {} has the only copy. Put in a "
                    "backup with `vp cluster restore`, or go on without the last records, by: vp cluster "
                    "restore --skip-hash-check {}",
                    log.file.native(), member.name, etcd::database_in(member.data).native()));
  return net::failure(
      fmt::format("{} has no data of this store, and no other member. Put in a backup with `vp cluster "
                  "restore`, or begin anew with `vp cluster found`",
                  member.name));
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
  while (::poll(&ended, 1, member.is_joining() || member.has_order_to_found() ? 100 : -1) <= 0) {
    member.drop_order_if_founded();
    if (!member.is_joining()) continue;
    if (win_vote(member)) {
      member.end_joining();
    } else if (keeps_another_waiting(member)) {
      cli::warn(fmt::format("{} ends, since another member has rebooted. Start it again", member.name));
      ::syscall(SYS_pidfd_send_signal, etcd.get(), SIGKILL, nullptr, 0);
    }
  }
  member.drop_order_if_founded();
  saved_log_end.give();
  ::_exit(cli::success);
}

}  // namespace

Outcome<> become_etcd(const Member& member) {
  ::mkdir(member.data.c_str(), 0700);
  const SavedLogEnd saved_log_end(member);
  remove_sockets(member);
  const auto safe = member.others.empty() ? check_sole_member(member) : await_proof(member, saved_log_end);
  if (!safe) return safe;
  remove_sockets(member);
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

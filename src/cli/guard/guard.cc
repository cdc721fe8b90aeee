#include "cli/guard/guard.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/guard/restore.h"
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

void explain_wait(const Member& member, const Standing& ours, bool is_ahead_of_another) {
  if (ours.is_torn) {
    cli::warn(
        fmt::format("{}'s database is ahead of its log, as in a copy that was made while it ran. It waits "
                    "until both other members run, or both wait too",
                    member.name));
  } else if (ours.position.index == 0) {
    cli::warn(
        fmt::format("{} can start with an empty disk only while both other members run, and waits for them",
                    member.name));
  } else if (is_ahead_of_another) {
    cli::warn(
        fmt::format("{} is ready to start, and waits for the third member. The one that waits beside it "
                    "can start by itself only while both other members run",
                    member.name));
  } else {
    cli::warn(fmt::format(
        "{} cannot tell that its disk is no old copy, and waits for both other members. "
        "If one is gone for good, and neither disk that is left is a copy, run: vp cluster vouch {}",
        member.name, member.config.native()));
  }
}

// A learner cannot vote, so it must be the one that stays out.
Standing standing_of(const Member& member, const etcd::LogEnd& log) {
  if (member.is_joining()) return {.peer_url = member.peer_url, .is_joining = true};
  const std::uint64_t applied = log.position.index == 0 ? 0 : etcd::read_applied_index(member.data);
  return {.position = {log.position.term, std::max(log.position.index, applied)},
          .known_members = etcd::read_known_members(member.data),
          .is_just_restored = log.is_just_restored(),
          .peer_url = member.peer_url,
          .member = log.member,
          .cluster = log.cluster,
          .voters = etcd::read_voters(member.data),
          .is_torn = applied > log.position.index,
          .is_damaged = applied > log.position.index && log.is_damaged,
          .is_seconder = log.member != 0 && log.position.index == 0 && !log.is_damaged &&
                         etcd::read_applied_index(member.data) == 0};
}

struct Other {
  bool waits = false;
  Standing standing;  // As it was last heard.

  bool was_heard() const { return !standing.peer_url.empty(); }
  bool waits_with_no_log() const { return waits && standing.member == 0; }
  bool waits_restored() const { return waits && standing.is_just_restored; }
};
using Others = std::array<Other, 2>;

void call_roll(const Member& member, Others& others) {
  for (std::size_t index = 0; index < others.size(); ++index) {
    const auto standing = RollCall::ask(member, member.others[index]);
    others[index].waits = standing.has_value();
    if (standing) others[index].standing = *standing;
  }
}

bool is_lesser(const Standing& ours, const Others& others, std::size_t index) {
  return others[index].was_heard() && is_ahead(ours, others[index].standing, others[1 - index].standing);
}

std::size_t count_lesser_waiters(const Standing& ours, const Others& others) {
  return (others[0].waits && is_lesser(ours, others, 0) ? 1 : 0) +
         (others[1].waits && is_lesser(ours, others, 1) ? 1 : 0);
}

// Once etcd runs here, those who wait cannot learn which history it has. False if one has not asked in time.
bool await_being_asked(const RollCall& roll, const Others& others) {
  const Instant deadline = net::now() + 2 * longest_pause;
  for (std::size_t index = 0; index < others.size(); ++index) {
    for (; others[index].waits && !roll.was_asked_by(index); std::this_thread::sleep_for(5ms)) {
      if (net::now() > deadline) return false;
    }
  }
  return true;
}

// The log of a restored member is that of a founder, which would therefore never be sent the database.
Outcome<> join_restored_members(const Member& member, const etcd::LogEnd& log, const Others& others) {
  const auto is_restored = [](const Other& other) { return other.standing.is_just_restored; };
  if (log.member != 0 || member.is_joining() || std::ranges::none_of(others, is_restored)) return {};
  cli::warn(fmt::format(
      "{} has an empty disk, but another member was restored from a snapshot. "
      "It gets that one's data once all three are started: there is no need to restore it here too",
      member.name));
  return member.begin_joining();
}

enum class Next : std::uint8_t { wait, read_disk_again, start };

// One round of the roll call.
struct Round {
  const Member& member;
  const etcd::LogEnd& log;
  const Standing& ours;
  const Others& others;
  const RollCall& roll;
};

Outcome<Next> become_seconder(const Member& member, const Revival& revival) {
  return member.begin_joining()
      .and_then([&] { return etcd::write_empty_log(member.data, revival.cluster, revival.seconder.id); })
      .map([&] {
        member.end_joining();
        return Next::read_disk_again;
      });
}

bool is_ready_to_second(const Standing& standing, const Revival& revival) {
  return standing.is_seconder && standing.member == revival.seconder.id &&
         standing.cluster == revival.cluster;
}

// Once the source runs, a guard that is restarted cannot learn the plan. So the seconder's disk must show it
// first.
Outcome<Next> act_as_source(const Round& round, const Revival& revival) {
  const auto& [member, log, ours, others, roll] = round;
  if (!std::ranges::all_of(others, &Other::waits)) return Next::wait;
  if (!ours.is_torn) {
    const auto is_ready = [&](const Other& other) { return is_ready_to_second(other.standing, revival); };
    return std::ranges::any_of(others, is_ready) && await_being_asked(roll, others) ? Next::start
                                                                                    : Next::wait;
  }
  // A restored log is the shortest of all, so it would give way to any other.
  if (!std::ranges::all_of(others, &Standing::is_joining, &Other::standing)) return Next::wait;
  cli::warn(
      fmt::format("{}'s folder was copied while it ran. Its database is the newest of the three, and is "
                  "restored as a snapshot",
                  member.name));
  return restore_own_database(member).map([] { return Next::read_disk_again; });
}

Outcome<Next> take_part(const Round& round, const Revival& revival) {
  const Member& member = round.member;
  if (revival.source == member.peer_url) return act_as_source(round, revival);
  if (revival.is_source_torn) {
    if (round.ours.is_joining || !std::ranges::all_of(round.others, &Other::waits)) return Next::wait;
    return member.begin_joining().map([] { return Next::read_disk_again; });
  }
  if (revival.seconder.peer_url != member.peer_url) return Next::wait;
  if (is_ready_to_second(round.ours, revival))
    return RollCall::finds_running(revival.source) ? Next::start : Next::wait;
  return std::ranges::all_of(round.others, &Other::waits) ? become_seconder(member, revival) : Next::wait;
}

// By itself it could elect nobody, and the third member may yet bring a disk that calls for a revival.
bool has_company(const Round& round) {
  return std::ranges::all_of(round.others, &Other::waits) ||
         std::ranges::any_of(round.member.others, RollCall::finds_running);
}

// With a lead it could have started long ago. The one that runs has a proof, such as the operator's word.
bool can_use_lead(const Round& round, const SavedLogEnd& memory) {
  return !round.member.is_joining() && memory.has_lead(round.log) &&
         std::ranges::count_if(round.member.others, RollCall::finds_running) == 1;
}

// The third member runs, and has not been heard. If it is a seconder, the better of us two is its source.
// Otherwise, of two restored ones, the one that plan_revival would choose seconds it.
Outcome<Next> join_unheard_member(const Round& round) {
  const auto& [member, log, ours, others, roll] = round;
  const std::size_t waiter = others[0].waits ? 0 : 1;
  const std::optional<bool> has_data = RollCall::runs_with_data(member.others[1 - waiter]);
  if (!has_data) return Next::wait;
  if (!*has_data) return is_lesser(ours, others, waiter) ? Next::start : Next::wait;
  const Standing& theirs = others[waiter].standing;
  const auto place_of = [&round](const Standing& one) {
    return std::ranges::find(round.ours.voters, one.peer_url, &etcd::Voter::peer_url);
  };
  const bool is_our_turn = theirs.is_just_restored ? place_of(ours) < place_of(theirs) : theirs.member == 0;
  if (!is_our_turn) return Next::wait;
  return become_seconder(member, {.seconder = {log.member}, .cluster = log.cluster});
}

// A history that has begun may have begun with a restore, whose log is that of a founder.
bool saw_cluster_begin(const Others& others) {
  const auto has_log = [](const Other& other) { return other.standing.member != 0; };
  return std::ranges::any_of(others, &Other::was_heard) && std::ranges::none_of(others, has_log);
}

Next compare_with_waiters(const Round& round, const SavedLogEnd& memory) {
  const auto& [member, log, ours, others, roll] = round;
  const auto start_beside_another = [&] {
    return std::ranges::any_of(round.member.others, RollCall::finds_running) ? Next::start : Next::wait;
  };
  if (ours.is_seconder) return start_beside_another();
  const auto seconds = [](const Other& other) { return other.waits && other.standing.is_seconder; };
  const std::size_t lesser = count_lesser_waiters(ours, others);
  if (lesser == 0 || member.is_joining() || ours.is_torn || std::ranges::any_of(others, seconds))
    return Next::wait;
  // Two disks are lost. If we ran, the restored one would take us for its source.
  if (std::ranges::any_of(others, &Other::waits_restored) &&
      std::ranges::any_of(others, &Other::waits_with_no_log))
    return Next::wait;
  // One that joins has heard of a history, which may have begun with a restore.
  const auto joins = [](const Other& other) { return other.standing.is_joining; };
  if (log.member == 0 && std::ranges::any_of(others, joins)) return Next::wait;
  if (ours.position.index != 0 && !memory.has_lead(log)) memory.set_lead(true);
  if (!has_company(round)) return Next::wait;
  await_being_asked(roll, others);
  // The first to start on no history of its own must have seen both others: either may have a better one.
  return log.member != 0 || lesser == others.size() ? Next::start : start_beside_another();
}

// A founder that was stopped before its first entry looks like a seconder, but has no source.
bool is_cut_off_founder(const Round& round) {
  const auto is_blank = [](const Other& other) {
    return other.waits_with_no_log() && !other.standing.is_joining;
  };
  return round.ours.is_seconder && std::ranges::all_of(round.others, is_blank);
}

Outcome<Next> seek_proof(const Round& round, const SavedLogEnd& memory) {
  const auto& [member, log, ours, others, roll] = round;
  if (auto begun = join_restored_members(member, log, others); !begun) return net::failure(begun.error());
  if (member.is_joining() && !ours.is_joining) return Next::read_disk_again;  // The others must hear of it.
  if (is_cut_off_founder(round)) return member.remove_data().map([] { return Next::read_disk_again; });
  if (std::ranges::none_of(others, &Other::waits)) {
    if (can_use_lead(round, memory)) return Next::start;
    return prepare_seat(member, log, /*may_be_founder=*/saw_cluster_begin(others)).map([](bool is_prepared) {
      return is_prepared ? Next::start : Next::wait;
    });
  }
  // If a seconder loses its disk once the source runs, it cannot learn the plan again.
  const bool may_replace_seconder = ours.is_just_restored && !std::ranges::all_of(others, &Other::waits) &&
                                    std::ranges::any_of(others, &Other::waits_with_no_log);
  if (std::ranges::all_of(others, &Other::was_heard) && !may_replace_seconder) {
    if (const auto revival = plan_revival(ours, others[0].standing, others[1].standing)) {
      memory.set_lead(false);
      return take_part(round, *revival);
    }
  }
  if (ours.is_just_restored) return join_unheard_member(round);
  return compare_with_waiters(round, memory);
}

// Until there is a proof, or the disk has changed.
Outcome<Next> await_others(const Member& member, const SavedLogEnd& saved_log_end) {
  const etcd::LogEnd log = etcd::read_log_end(member.data);
  const Standing ours = standing_of(member, log);
  const auto roll = RollCall::open(member, ours);
  if (!roll) return net::failure(roll.error());
  const Instant began = net::now();
  Others others;
  for (bool explained = false; !saved_log_end.take();) {
    call_roll(member, others);
    if (auto next = seek_proof({member, log, ours, others, **roll}, saved_log_end); next != Next::wait)
      return next;
    const Duration waited = net::now() - began;
    if (waited > silent_wait && !std::exchange(explained, true))
      explain_wait(member, ours, count_lesser_waiters(ours, others) != 0);
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 20, 20ms, longest_pause));
  }
  return Next::start;
}

// Beyond the damage, a log may have confirmed entries that the database lacks.
Outcome<> mend_sole_member(const Member& member) {
  const etcd::LogEnd log = etcd::read_log_end(member.data);
  if (!standing_of(member, log).is_torn) return {};
  if (log.is_damaged)
    return net::failure(
        fmt::format("{} is damaged, and {} has the only copy: put its folder back from a backup",
                    log.file.native(), member.name));
  return restore_own_database(member);
}

Outcome<> make_safe_to_start(const Member& member, const SavedLogEnd& saved_log_end) {
  if (member.others.empty()) return mend_sole_member(member);
  Outcome<Next> next = saved_log_end.take() ? Next::start : Next::read_disk_again;
  while (next == Next::read_disk_again) {
    next = await_others(member, saved_log_end);
    if (next) remove_sockets(member);
  }
  return next.map([&](Next) { saved_log_end.set_lead(false); });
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
  if (auto safe = make_safe_to_start(member, saved_log_end); !safe) return safe;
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

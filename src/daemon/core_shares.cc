#include "daemon/core_shares.h"

#include <algorithm>

#include "base/callbacks.h"
#include "os/idle_class.h"

namespace vproc {
namespace {

constexpr Duration review_period = 250ms;  // Programs are metered as often.
constexpr Duration longest_memory = 1s;  // A debt or a credit is worth at most so long on the party's cores.
constexpr double tolerance = 0.05;  // Cores, for helper threads, and for a script that asked for nothing.

}  // namespace

CoreShares::CoreShares(Timers& timers, Kernel& kernel, room::Room& room, ProgramHooks& programs)
    : timers_(timers), kernel_(kernel), holds_(room.holds()), timer_(timers, [this] { review(); }) {
  add_listener(programs.running, std::bind_front(&CoreShares::on_running, this));
  add_listener(programs.leaving, std::bind_front(&CoreShares::on_leaving, this));
  add_listener(room.hooks().vacated, std::bind_front(&CoreShares::on_vacated, this));
  add_listener(kernel.hooks().metered, [this](const Vproc& process, std::uint64_t more_cpu_us, std::int64_t) {
    constexpr std::uint64_t most_us = 3'600'000'000;  // The figure comes from the job's agent.
    if (more_cpu_us != 0) on_metered(process, std::chrono::microseconds(std::min(more_cpu_us, most_us)));
  });
}

CoreShares::PartyId CoreShares::party_of(const Vproc& process) {
  if (const std::optional<HoldId> hold = room::room_of(process)) return *hold;
  return process.job().id;
}

// A child inherits the idle class, and its parent may have left that class since the fork.
void CoreShares::on_running(const Vproc& process, pid_t real_pid) {
  Party& party = parties_[party_of(process)];
  party.user = process.job().uid;
  const bool may_have_inherited =
      party.last_yield != Instant() && timers_.now() - party.last_yield < longest_memory;
  const bool yields = may_have_inherited && os::is_in_idle_class(real_pid);
  party.members[process.pid()] = {.real_pid = real_pid, .yields = yields};
  if (yields) timer_.set_within(review_period);
}

// A program needs a processor to be moved or to die, and a move would carry its class along.
void CoreShares::on_leaving(const Vproc& process) {
  const auto party = parties_.find(party_of(process));
  if (party == parties_.end()) return;
  const auto member = party->second.members.extract(process.pid());
  if (member && member.mapped().yields)
    os::leave_idle_class(member.mapped().real_pid, static_cast<uid_t>(party->second.user));
  if (party->second.members.empty()) parties_.erase(party);
}

void CoreShares::on_vacated(HoldId id, JobId job) {
  auto need = parties_.extract(id);
  if (!need) return;
  Party& party = parties_[job];
  party.user = need.mapped().user;
  party.members.merge(need.mapped().members);
}

void CoreShares::on_metered(const Vproc& process, Duration time) {
  if (!timer_.is_set()) {
    if (!room::room_of(process)) return;
    last_review_ = timers_.now() - review_period;
    timer_.set(0s);
  }
  const auto party = parties_.find(party_of(process));
  if (party == parties_.end()) return;
  party->second.debt += time;
  const auto member = party->second.members.find(process.pid());
  if (member != party->second.members.end()) member->second.has_run = true;
}

void CoreShares::settle_debt(const PartyId& id, Party& party, Duration span) const {
  const HoldId* hold_id = std::get_if<HoldId>(&id);
  const room::Hold* hold = hold_id != nullptr ? holds_.find(*hold_id) : nullptr;
  const double cores = tolerance + (hold != nullptr ? static_cast<double>(hold->amount.cores) : 0);
  const auto on_its_cores = [cores](Duration time) {
    return std::chrono::duration_cast<Duration>(time * cores);
  };
  // On a crowded machine, work that asked for nothing may get very little and still be in a need's way.
  if (hold == nullptr && wants_processor(party)) party.debt += 2 * on_its_cores(span);
  const Duration bound = on_its_cores(longest_memory);
  party.debt = std::clamp(party.debt - on_its_cores(span), -bound, std::max(bound, longest_memory));
}

bool CoreShares::wants_processor(const Party& party) const {
  return std::ranges::any_of(party.members, [this](const auto& member) {
    Vproc* process = kernel_.find(member.first);
    return process != nullptr && kernel_.pproc_of(*process).is_busy();
  });
}

void CoreShares::review() {
  const Duration span = timers_.now() - std::exchange(last_review_, timers_.now());
  bool is_need_running = false, is_need_owed = false;
  for (auto& [id, party] : parties_) {
    settle_debt(id, party, span);
    if (!std::holds_alternative<HoldId>(id)) continue;
    const bool has_run =
        std::ranges::any_of(party.members, [](const auto& member) { return member.second.has_run; });
    const bool wants_more = wants_processor(party);
    is_need_running |= has_run || wants_more;
    is_need_owed |= wants_more && party.debt <= 0s;
  }
  for (auto& [id, party] : parties_) {
    const bool must_yield = is_need_owed && party.debt > 0s;
    if (must_yield) party.last_yield = timers_.now();
    const auto user = static_cast<uid_t>(party.user);
    for (auto& [pid, member] : party.members) {
      const bool has_run = std::exchange(member.has_run, false);
      if (member.yields && !must_yield) {
        os::leave_idle_class(member.real_pid, user);
        member.yields = false;
      } else if (!member.yields && must_yield && has_run) {
        if (os::can_leave_idle_class()) {
          member.yields = os::enter_idle_class(member.real_pid, user);
        } else if (std::holds_alternative<JobId>(id)) {
          os::make_nicest(member.real_pid, user);
        }
      }
    }
  }
  if (is_need_running) timer_.set(review_period);
}

}  // namespace vproc

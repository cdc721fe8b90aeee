#include "mounts/warden.h"

#include <algorithm>
#include <utility>

namespace vproc::mounts {
namespace {

// A machine that was paused hears of its verdict as soon as it wakes, and must have time to find itself
// clean.
constexpr Duration time_to_look = 500ms;

}  // namespace

Warden::Warden(Machine& machine, Legacy legacy, Instant now) : machine_(machine) {
  if (legacy == Legacy::gate_of_ended_life) {
    discard();
    return;
  }
  if (legacy == Legacy::gate_of_this_life) freeze(now);
  machine_.settle(false);
}

// Programs freeze a quarter early, so that a machine which still reaches its servers gets clean in time.
void Warden::on_lease(Instant end, Instant now) {
  if (std::holds_alternative<Condemned>(state_) || std::holds_alternative<Holding>(state_) ||
      std::holds_alternative<Discarding>(state_)) {
    next_lifes_lease_ = end;
    return;
  }
  const Running* running = std::get_if<Running>(&state_);
  const bool is_renewal = end > lease_end_;
  if (end <= now || (!is_renewal && running == nullptr)) return;
  const bool may_have_gate = running != nullptr ? running->has_gate : !std::holds_alternative<Clean>(state_);
  Running next{.freeze_at = is_renewal ? end - (end - now) / 4 : running->freeze_at,
               .has_gate = machine_.has_programs()};
  if (running != nullptr) next.freeze_at = std::max(next.freeze_at, running->freeze_at);
  lease_end_ = std::max(lease_end_, end);
  may_have_leaked_ = false;
  machine_.abandon_task();
  if (next.has_gate && (is_renewal || !may_have_gate)) machine_.open_gate_until(lease_end_);
  if (!next.has_gate && may_have_gate) machine_.remove_gate();
  state_ = next;
  machine_.let_programs_run_until(next.freeze_at);
}

// A verdict comes before the lease's end only if the machine's clocks have stopped.
void Warden::on_verdict(Duration patience, Instant now) {
  next_lifes_lease_.reset();
  if (std::holds_alternative<Condemned>(state_)) return;
  if (std::holds_alternative<Holding>(state_)) discard();
  if (std::holds_alternative<Discarding>(state_)) return machine_.let_programs_be_killed();
  if (std::holds_alternative<Running>(state_) && machine_.has_programs()) freeze(now);
  if (const Frozen* frozen = std::get_if<Frozen>(&state_)) {
    may_have_leaked_ |= now < lease_end_ || !machine_.has_gate_held();
    machine_.shut_gate();
    state_ = Condemned{frozen->since + time_to_look, patience};
    return tick(now);
  }
  machine_.let_programs_be_killed();
  settle(now);
}

void Warden::on_daemon_gone(Instant now) {
  is_daemon_gone_ = true;
  next_lifes_lease_.reset();
  if (std::holds_alternative<Discarding>(state_)) return machine_.let_death_be_told();
  if (std::holds_alternative<Condemned>(state_) || std::holds_alternative<Holding>(state_)) return discard();
  const Running* running = std::get_if<Running>(&state_);
  if (std::holds_alternative<Clean>(state_) ||
      (running != nullptr && !running->has_gate && !machine_.has_programs()))
    return settle(now);
  if (running == nullptr && now >= lease_end_) return discard();
  state_ = Killed{std::min(lease_end_, now + longest_last_flush)};
  machine_.begin(Task::flush_killed);
}

// The gate is never removed here, since the frames' writes may land only under the new life's lease.
void Warden::on_claims(bool are_all_claimed, Instant now) {
  if (!std::holds_alternative<Holding>(state_)) return;
  if (!are_all_claimed) return discard();
  if (next_lifes_lease_ <= now) return;
  state_ = Frozen{now};
  lease_end_ = {};
  machine_.settle(std::exchange(may_have_leaked_, false));
  on_lease(*std::exchange(next_lifes_lease_, std::nullopt), now);
}

void Warden::on_done(Instant now) {
  if (std::holds_alternative<Frozen>(state_)) {
    may_have_leaked_ |= now >= lease_end_ && !machine_.has_gate_held();
    machine_.remove_gate();
    state_ = Clean{};
    return;
  }
  if (std::holds_alternative<Condemned>(state_)) machine_.let_programs_be_killed();
  settle(now);
}

void Warden::tick(Instant now) {
  const std::optional<Instant> deadline = next_deadline();
  if (!deadline || now < *deadline) return;
  if (const Running* running = std::get_if<Running>(&state_)) {
    if (running->has_gate || machine_.has_programs()) return freeze(now);
    state_ = Clean{};
  } else if (Frozen* frozen = std::get_if<Frozen>(&state_)) {
    may_have_leaked_ |= !machine_.has_gate_held();
    machine_.shut_gate();  // In case its last renewal was slow to take effect.
    frozen->is_shut = true;
  } else if (std::holds_alternative<Condemned>(state_) && machine_.do_only_kept_frames_owe()) {
    machine_.abandon_task();
    state_ = Holding{now + std::get<Condemned>(state_).patience + time_for_last_claims};
    machine_.let_programs_be_killed();
  } else {
    const bool are_alive = std::holds_alternative<Condemned>(state_);
    discard();
    if (are_alive) machine_.let_programs_be_killed();
  }
}

std::optional<Instant> Warden::next_deadline() const {
  if (const auto* running = std::get_if<Running>(&state_)) return running->freeze_at;
  if (const auto* frozen = std::get_if<Frozen>(&state_); frozen != nullptr && !frozen->is_shut)
    return lease_end_;
  if (const auto* condemned = std::get_if<Condemned>(&state_)) return condemned->until;
  if (const auto* holding = std::get_if<Holding>(&state_)) return holding->until;
  if (const auto* killed = std::get_if<Killed>(&state_)) return killed->until;
  return std::nullopt;
}

void Warden::freeze(Instant now) {
  state_ = Frozen{now};
  machine_.begin(Task::flush_frozen);
}

void Warden::discard() {
  machine_.shut_gate();
  state_ = Discarding{};
  machine_.begin(Task::discard);
  if (is_daemon_gone_) machine_.let_death_be_told();
}

void Warden::settle(Instant now) {
  machine_.abandon_task();
  machine_.remove_gate();
  state_ = Clean{};
  lease_end_ = {};
  if (is_daemon_gone_) machine_.let_death_be_told();
  machine_.settle(std::exchange(may_have_leaked_, false));
  if (const auto end = std::exchange(next_lifes_lease_, std::nullopt)) on_lease(*end, now);
}

}  // namespace vproc::mounts

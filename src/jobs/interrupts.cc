#include "jobs/interrupts.h"

#include <algorithm>

#include "base/invariant.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

// The grace is spent in slices. After each, a null signal to the job takes a roll of its nodes: like any
// signal it is not answered until a silent node has spoken or had its verdict, so the clock stops meanwhile.
constexpr Duration slice = 500ms;
// A roll this slow means that a node was silent for some of the slice, which is then given back. Parents
// so get at least a slice after hearing of their lost children.
constexpr Duration slow_roll = 300ms;
// Every roll may be slow, and the job must still end. Its statuses climb its tree through the same queues as
// the rolls, so the clock stops for a dozen times as long as the slowest of those has outlasted a slice.
constexpr Duration longest_stop(Duration slowest_roll) {
  return std::clamp<Duration>(12 * (slowest_roll - slice), 0s, 2min);
}
// Beyond that, a slow roll is taken again at once. If it is then quick, a node had stalled, and only this
// much of the slice is spent. A node that is far away is as slow again.
constexpr Duration least_spent = 20ms;
constexpr Duration ledger_patience = 10s;

}  // namespace

struct Interrupts::Grace {
  Grace(Interrupts& owner, Target of, Duration length)
      : target(of), left(length), timer(owner.timers_, [this, &owner] { owner.take_roll(*this); }) {}

  Target target;
  Duration left;
  Timer timer;
  Instant roll_began{};
  Duration slowest_roll{};  // The signal's own delivery counts as one.
  Duration stopped_for{};
  std::optional<Duration> doubted_roll;  // How long it took, while another is taken to compare it with.
  bool is_to_be_recorded = false, is_recorded = false;
};

Interrupts::Interrupts(const Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger)
    : roster_(roster), timers_(timers), kernel_(kernel), ledger_(ledger) {
  ledger.on_kill_owed([this](const JobRecord& job) { start_grace({job.id, root_uid}, *job.kill_after); });
}

Interrupts::~Interrupts() = default;

void Interrupts::interrupt(const Order& order, std::function<void(Result<>)> delivered) {
  const Kill kill{.target = Scope::of(order.job),
                  .info = {.signal = static_cast<std::uint8_t>(order.signal), .uid = order.uid},
                  .interrupt = order.signal != 0};
  kernel_.kill(order.id, kill,
               [this, order, began = timers_.now(), delivered = std::move(delivered)](Result<> result) {
                 // A full queue spared some process the signal, which is no reason to spare it the SIGKILL.
                 if (result || result.error() == Error::queue_full)
                   start_grace({order.job, order.uid}, order.grace, timers_.now() - began);
                 delivered(result);
               });
}

// Invariant: if this node dies, the record says what is left to do. Until the signal is delivered it names a
// lost client, so the job is hung up again; from then on it has a `kill_after`. Detaching lets the job's
// traps write.
void Interrupts::hang_up(JobRecord job) {
  job.kill_after = job.kill_after.value_or(job.grace);
  interrupt({request_named(std::string_view("hang up"), job.id), job.id, root_uid, SIGHUP, job.grace},
            [this, job](Result<>) { ledger_.attach(job, std::nullopt); });
}

void Interrupts::start_grace(Target target, Duration length, Duration delivery) {
  auto& grace = graces_[target];
  if (grace) return;
  grace = std::make_unique<Grace>(*this, target, length);
  grace->slowest_roll = delivery;
  grace->timer.set(std::min(length, slice));
}

void Interrupts::record_kill_after(Target target, Duration grace) {
  ledger_.get(target.job, ledger_patience, [=, this](Result<JobRecord> record) {
    if (!record && is_retryable(record.error()) && graces_.contains(target))
      return record_kill_after(target, grace);
    if (!record || record->ended) return;
    if (target.as != root_uid && target.as != record->uid) return;  // A recorded grace is resumed as root.
    if (const auto running = graces_.find(target); running != graces_.end())
      running->second->is_recorded = true;
    if (record->kill_after) return;
    record->kill_after = std::chrono::ceil<WallTime>(grace);
    ledger_.amend(*record);
  });
}

bool Interrupts::has_unrecorded_grace() const {
  return std::ranges::any_of(graces_, [](const auto& entry) { return !entry.second->is_recorded; });
}

void Interrupts::take_roll(Grace& grace) {
  grace.roll_began = timers_.now();
  signal(grace.target, 0, [this, &grace](Result<> answer) { on_roll(grace, answer); });
}

void Interrupts::on_roll(Grace& grace, Result<> answer) {
  const Target target = grace.target;
  if (!answer && (answer.error() == Error::no_such_process || answer.error() == Error::not_permitted)) {
    graces_.erase(target);
    return;
  }
  // No sooner, so that the end of a job that stops at once does not queue behind this in the store.
  if (!std::exchange(grace.is_to_be_recorded, true)) record_kill_after(target, grace.left);

  const Duration took = timers_.now() - grace.roll_began;
  grace.slowest_roll = std::max(grace.slowest_roll, took);
  // The job's last lines and statuses may wait at a late node that has none of its processes.
  const bool is_any_late = std::ranges::any_of(
      roster_.view().members, [this](const Member& member) { return roster_.is_late(member.node); });
  const std::optional<Duration> doubted = std::exchange(grace.doubted_roll, std::nullopt);
  if (doubted && 2 * took < *doubted) {
    grace.left -= least_spent;
  } else if ((took >= slow_roll || is_any_late) && grace.stopped_for < longest_stop(grace.slowest_roll)) {
    RARE("a silent node stops the grace");
    grace.stopped_for += slice + took;
  } else if (took >= slow_roll && !doubted) {
    grace.doubted_roll = took;
    return grace.timer.set(0s);
  } else {
    grace.left -= slice;
  }
  if (grace.left > Duration::zero()) return grace.timer.set(std::min(grace.left, slice));
  signal(target, SIGKILL, [this, target](Result<>) { graces_.erase(target); });
}

void Interrupts::signal(Target target, int signal, std::function<void(Result<>)> done) {
  const Kill kill{.target = Scope::of(target.job),
                  .info = {.signal = static_cast<std::uint8_t>(signal), .uid = target.as}};
  kernel_.kill(request_named(std::string_view("grace"), roster_.self(), ++signals_sent_), kill,
               std::move(done));
}

}  // namespace vproc

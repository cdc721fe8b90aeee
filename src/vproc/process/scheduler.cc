#include "vproc/process/scheduler.h"

namespace vproc {
namespace {

constexpr Duration quantum = std::chrono::microseconds(100);
constexpr Duration longest_slice = 1ms;  // For hosts that ask.
constexpr Duration longest_run = 10ms;
// A slice may seem to take any time on a machine that was paused, so debts have a bound.
constexpr Duration greatest_debt = 1s;
constexpr Duration longest_rest = 250ms, lately = 2s;

// The user or job whose turn it is. Each round that one is passed over pays for a quantum that it has used.
template <class T>
T& next_with_credit(Queue<T>& queue) {
  while (queue.front().credit <= 0s) {
    T& spent = queue.front();
    spent.credit += quantum;
    spent.unlink();
    queue.push_back(spent);
  }
  return queue.front();
}

// A slice takes its process off the queues, and waking it puts it at their back. But only
// next_with_credit may end a turn.
template <class T>
void keep_turn(Queue<T>& queue, T& holder) {
  if (!holder.is_linked()) return;
  holder.unlink();
  queue.push_front(holder);
}

void debit(Duration& credit, Duration time) { credit = std::max(credit - time, -greatest_debt); }

}  // namespace

Scheduler::Scheduler(Timers& timers, const KernelHooks& hooks, Users& users)
    : timers_(timers), hooks_(hooks), users_(users), rest_(timers, [this] { end_rest(); }) {}

void Scheduler::wake(Resident& resident) {
  if (resident.state.is(Stage::arriving)) return arriving_copy_woken();
  if (!resident.state.is_resident() || resident.is_linked()) return;
  Presence& job = *resident.presence[Resident::in_job];
  job.runnable.push_back(resident);
  ++runnable_;
  if (!job.is_linked()) enqueue(job);
}

void Scheduler::enqueue(Presence& job) {
  job.user->runnable.push_back(job);
  if (!job.user->is_linked()) runnable_users_.push_back(*job.user);
}

void Scheduler::forget(Resident& resident) {
  if (!resident.is_linked()) return;
  resident.unlink();
  --runnable_;
  Presence& job = *resident.presence[Resident::in_job];
  if (job.runnable.empty()) job.unlink();
  if (job.user->runnable.empty()) job.user->unlink();
}

void Scheduler::remove(Resident& resident) {
  forget(resident);
  ever_busy_.erase(resident.pv.pid);
}

std::vector<Vproc*> Scheduler::running() {
  std::vector<Vproc*> all;
  const auto add = [&](Queue<Presence>& jobs) {
    for (Presence& job : jobs) {
      for (Runnable& queued : job.runnable) all.push_back(&static_cast<Resident&>(queued));
    }
  };
  for (User& user : runnable_users_) add(user.runnable);
  add(resting_);
  for (const auto& [pid, resident] : ever_busy_) {
    if (!resident->is_linked() && resident->pproc->is_busy()) all.push_back(resident);
  }
  return all;
}

bool Scheduler::run(std::size_t slices, Runner& runner) {
  if (runnable_users_.empty()) return true;
  slice_began_ = now();
  const Instant end = slice_began_ + longest_run;
  for (; slices > 0 && !runnable_users_.empty() && !runner.must_end_turn(); --slices) {
    User& user = next_with_credit(runnable_users_);
    Presence& job = next_with_credit(user.runnable);  // A presence lingers after its last member.
    if (rest_.is_set() && slice_began_ < job.takes_long_steps_until) {
      job.unlink();
      resting_.push_back(job);
      if (user.runnable.empty()) user.unlink();
      continue;
    }
    auto& resident = static_cast<Resident&>(job.runnable.front());
    const Pid pid = resident.pv.pid;
    forget(resident);
    runner.step(resident);
    const Instant slice_ended = now();
    const Duration time = hooks_.clock ? slice_ended - slice_began_ : quantum;
    slice_began_ = slice_ended;
    debit(job.credit, time);
    charge(user, *job.job, time);
    keep_turn(user.runnable, job);
    keep_turn(runnable_users_, user);
    if (time > longest_run && runner.takes_long_steps(pid)) rest_after(job, time);
    if (slice_ended > end) return false;
  }
  return true;
}

void Scheduler::rest_after(Presence& job, Duration slice) {
  const Instant ended = now();
  job.takes_long_steps_until = ended + lately;
  // A rest is never made longer, or a stream of new jobs could keep the resting ones from ever running.
  if (rest_.is_set()) return;
  const Duration turn_so_far = std::max<Duration>(ended - timers_.now(), 0s);  // Timers count from its start.
  rest_.set(turn_so_far + std::min(slice, longest_rest));
}

void Scheduler::end_rest() {
  while (!resting_.empty()) {
    Presence& job = resting_.front();
    job.unlink();
    enqueue(job);
  }
}

bool Scheduler::is_slice_over() const { return now() > slice_began_ + longest_slice; }

Instant Scheduler::now() const { return hooks_.clock ? hooks_.clock() : Instant{}; }

void Scheduler::charge(User& user, const Job& job, Duration time) const {
  debit(user.credit, time);
  if (time > KernelHooks::stall && hooks_.stalled) hooks_.stalled(job, time);
}

Scheduler::Stopwatch::~Stopwatch() {
  const Duration time = scheduler_.now() - began_;
  if (time > quantum) scheduler_.charge(scheduler_.users_.of(payer_), job_, time);
}

}  // namespace vproc

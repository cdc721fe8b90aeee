#include "daemon/sweeper.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "files/own_tapes.h"

namespace vproc {
namespace {

constexpr Duration period = 2s;

}  // namespace

Sweeper::Sweeper(Timers& timers, Ledger& ledger, std::function<bool()> is_due, Sweep sweep)
    : ledger_(ledger),
      is_due_(std::move(is_due)),
      sweep_(std::move(sweep)),
      timer_(timers, [this] { step(); }) {
  timer_.set(period);
}

void Sweeper::await_end(JobId job) {
  if (ended_.contains(job) || !awaited_.insert(job).second) return;
  ledger_.await_end(job, lifetime_.guard([this, job](const Result<JobRecord>& record) {
    awaited_.erase(job);
    if (record || record.error() == Error::no_such_process) ended_.insert(job);
  }));
}

void Sweeper::step() {
  timer_.set(period);
  if (sweeping_.valid()) {
    if (sweeping_.wait_for(0s) != std::future_status::ready) return;
    for (const JobId job : sweeping_.get()) await_end(job);
  }
  is_owed_ |= is_due_() || !ended_.empty();
  if (!is_owed_) return;
  std::packaged_task<std::set<JobId>()> task(std::bind_front(sweep_, std::exchange(ended_, {})));
  std::future<std::set<JobId>> result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    sweeping_ = std::move(result);
    is_owed_ = false;
  } catch (const std::system_error&) {  // The machine is out of threads. The next sweep finds the same.
  }
}

// Only coordinators look, since the machine may have thousands of nodes.
std::unique_ptr<Sweeper> make_tape_sweeper(const Roster& roster, Timers& timers, Ledger& ledger,
                                           std::string cluster) {
  auto is_due = [&roster, swept = std::optional<ViewNumber>()]() mutable {
    return std::ranges::count(roster.view().coordinators, roster.here()) != 0 &&
           std::exchange(swept, roster.last_loss()) != roster.last_loss();
  };
  auto sweep = [cluster = std::move(cluster)](const std::set<JobId>& ended) {
    return files::sweep_own_tapes(cluster, [&](JobId job) { return ended.contains(job); });
  };
  return std::make_unique<Sweeper>(timers, ledger, is_due, std::move(sweep));
}

}  // namespace vproc

#include "agent/workers.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/timers.h"
#include "os/quiet_thread.h"

namespace vproc::agent {
namespace {

constexpr std::size_t prompt_threads = 2;   // Started without delay.
constexpr std::size_t busy_threads = 8;     // Started for calls that are slow but do return.
constexpr std::size_t shared_threads = 32;  // Beyond these, a lane has at most `lane_threads`.
constexpr std::size_t lane_threads = 2;
constexpr std::size_t most_threads = 256;
constexpr Duration review_period = 2ms;
constexpr Duration stuck_review_period = 100ms;
constexpr Duration idle_life = 1s;

}  // namespace

struct Workers::Shared : std::enable_shared_from_this<Shared> {
  explicit Shared(boost::asio::io_context& io) : loop(io) {}

  std::deque<Task>::iterator next_task() {
    if (busy < shared_threads) return tasks.begin();
    return std::ranges::find_if(tasks, [this](const Task& task) {
      const auto lane = busy_by_lane.find(task.lane);
      return lane == busy_by_lane.end() || lane->second < lane_threads;
    });
  }

  void finish(std::unique_ptr<Task> task) {
    boost::asio::post(loop, [self = shared_from_this(), task = std::move(task)] {
      if (!self->is_stopped) task->done();
    });
  }

  void serve() {
    std::unique_lock lock(mutex);
    while (wanted.wait_for(lock, idle_life, [this] { return is_stopped || next_task() != tasks.end(); }) &&
           !is_stopped) {
      const auto next = next_task();
      auto task = std::make_unique<Task>(std::move(*next));
      tasks.erase(next);
      ++begun;
      ++busy;
      ++busy_by_lane[task->lane];
      lock.unlock();
      task->work();
      lock.lock();
      --busy;
      --busy_by_lane[task->lane];
      if (busy_by_lane[task->lane] == 0) busy_by_lane.erase(task->lane);
      if (is_stopped) {
        std::ignore = task.release();  // What it holds belongs to the loop's thread, which may have gone.
        break;
      }
      finish(std::move(task));
    }
    --threads;
  }

  boost::asio::io_context& loop;
  std::mutex mutex;  // Guards all below.
  std::condition_variable wanted;
  std::deque<Task> tasks;
  absl::flat_hash_map<Lane, std::size_t> busy_by_lane;
  std::size_t threads = 0, busy = 0;
  std::uint64_t begun = 0;
  bool is_stopped = false;
};

Workers::Workers(boost::asio::io_context& loop)
    : shared_(std::make_shared<Shared>(loop)), review_timer_(loop) {}

Workers::~Workers() {
  const std::lock_guard lock(shared_->mutex);
  shared_->is_stopped = true;
  shared_->tasks.clear();
  shared_->wanted.notify_all();
}

void Workers::submit(Task task) {
  std::unique_lock lock(shared_->mutex);
  shared_->tasks.push_back(std::move(task));
  const auto has_enough = [this] { return shared_->busy + shared_->tasks.size() <= shared_->threads; };
  if (!has_enough() && shared_->threads < prompt_threads) add_thread();
  if (!has_enough() || shared_->busy >= shared_threads) review_soon();
  lock.unlock();
  shared_->wanted.notify_one();
}

// With the mutex held.
void Workers::add_thread() {
  if (os::start_quiet_thread([shared = shared_] { shared->serve(); })) ++shared_->threads;
  if (shared_->threads != 0) return;  // With some thread, the calls wait for it.
  for (Task& task : std::exchange(shared_->tasks, {}))
    shared_->finish(std::make_unique<Task>(std::move(task)));
}

// With the mutex held.
void Workers::review_soon() {
  if (will_review_) return;
  will_review_ = true;
  begun_at_last_review_ = shared_->begun;
  const bool is_stuck = shared_->threads == most_threads || shared_->next_task() == shared_->tasks.end();
  review_timer_.expires_after(is_stuck ? stuck_review_period : review_period);
  review_timer_.async_wait([this, shared = shared_](const boost::system::error_code&) {
    if (!shared->is_stopped) review();
  });
}

void Workers::review() {
  const std::lock_guard lock(shared_->mutex);
  will_review_ = false;
  if (shared_->tasks.empty()) return;
  const bool has_stalled = shared_->begun == begun_at_last_review_;
  const bool is_short = shared_->busy == shared_->threads && shared_->next_task() != shared_->tasks.end();
  if (is_short && shared_->threads < (has_stalled ? most_threads : busy_threads)) add_thread();
  shared_->wanted.notify_one();
  review_soon();
}

}  // namespace vproc::agent

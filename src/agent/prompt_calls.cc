#include "agent/prompt_calls.h"

#include <fmt/core.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <condition_variable>
#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "base/timers.h"

namespace vproc::agent {
namespace {

constexpr Duration look_period = 50ms;
constexpr int looks_until_stuck = 10;
constexpr Duration idle_life = 1s;

// A thread that merely lacks a processor is in state R.
bool is_kept_by_kernel(pid_t thread) {
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), stat);
  return stat.find(") D ") != std::string::npos;
}

}  // namespace

struct PromptCalls::Runner : std::enable_shared_from_this<Runner> {
  // The thread starts with every signal blocked, since signals are for the loop's thread.
  bool start() {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      std::thread([self = shared_from_this()] { self->serve(); }).detach();
      has_thread = true;
    } catch (const std::system_error&) {
      has_thread = false;
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return has_thread;
  }

  void serve() {
    std::unique_lock guard(mutex);
    thread = gettid();
    while (changed.wait_for(guard, idle_life, [this] { return is_working; })) {
      guard.unlock();
      std::exchange(work, nullptr)();
      guard.lock();
      is_working = false;
      if (if_late) if_late();
      guard.unlock();
      changed.notify_one();
      guard.lock();
    }
    has_thread = false;
  }

  std::mutex mutex;  // Guards all below, except that `work` is the thread's while it is working.
  std::condition_variable changed;
  std::function<void()> work;
  std::function<void()> if_late;  // Set once the loop has gone on without it.
  pid_t thread = 0;
  bool has_thread = false, is_working = false;
};

PromptCalls::~PromptCalls() {
  for (const auto& [lock, stuck] : stuck_) {
    const std::lock_guard guard(stuck.runner->mutex);
    stuck.runner->if_late = nullptr;
  }
}

void PromptCalls::run(Lock lock, std::function<void()> work, std::function<void()> done) {
  if (stuck_.contains(lock)) return stuck_.at(lock).calls.push_back({std::move(work), std::move(done)});
  if (make(lock, std::move(work))) return done();
  stuck_[lock] = {std::move(runner_), {{nullptr, std::move(done)}}};
}

// False if the call is stuck.
bool PromptCalls::make(Lock lock, std::function<void()> work) {
  if (runner_ == nullptr) runner_ = std::make_shared<Runner>();
  Runner& runner = *runner_;
  std::unique_lock guard(runner.mutex);
  if (!runner.has_thread && !runner.start()) {  // The risk of a wait is better than a failure.
    work();
    return true;
  }
  runner.work = std::move(work);
  runner.is_working = true;
  guard.unlock();
  runner.changed.notify_one();
  guard.lock();
  for (int looks = 0; looks < looks_until_stuck;) {
    if (runner.changed.wait_for(guard, look_period, [&] { return !runner.is_working; })) return true;
    looks = is_kept_by_kernel(runner.thread) ? looks + 1 : 0;
  }
  const std::function<void()> tell = lifetime_.guard([this, lock] { on_freed(lock); });
  runner.if_late = [&loop = loop_, tell] { boost::asio::post(loop, tell); };
  return false;
}

// A `done` may add calls, which must come after those that are waiting.
void PromptCalls::on_freed(Lock lock) {
  Stuck& stuck = stuck_.at(lock);
  do {
    const std::function<void()> done = std::move(stuck.calls.front().done);
    stuck.calls.pop_front();
    done();
    if (stuck.calls.empty()) {
      stuck_.erase(lock);
      return;
    }
  } while (make(lock, std::move(stuck.calls.front().work)));
  stuck.runner = std::move(runner_);
}

}  // namespace vproc::agent

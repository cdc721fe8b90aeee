// Runs an agent's blocking calls on threads, which exist only while there is work: a machine may have a
// thousand agents, and threads use up its PIDs.
//
// Calls that return quickly share two threads. More are started only while calls are kept waiting, so calls
// that have stalled do not hold up the others.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "base/errnos.h"

namespace vproc::agent {

class Workers {
 public:
  // Calls that are likely to stall together, such as those in one folder, share a lane. Once many threads are
  // busy, a lane gets only a few, so that it cannot take them all.
  using Lane = std::size_t;

  explicit Workers(boost::asio::io_context& loop);
  Workers(const Workers&) = delete;
  ~Workers();  // Nothing is called back after this. A thread that is stuck in a call is left to finish it.

  // `work` returns an OrErrno, and runs on a thread. `done` is given that later, on the loop; or
  // `out_of_processes` if there is no thread to be had. Both are destroyed on the loop.
  template <class Work, class Done>
  void run(Lane lane, Work work, Done done) {
    using Result = std::invoke_result_t<Work&>;
    auto result = std::make_shared<Result>(tl::unexpected(out_of_processes));
    submit({lane, [result, work = std::move(work)]() mutable { *result = work(); },
            [result, done = std::move(done)]() mutable { done(std::move(*result)); }});
  }

 private:
  struct Task {
    Lane lane = 0;
    std::function<void()> work, done;
  };
  struct Shared;
  void submit(Task task);
  void add_thread();
  void review_soon();
  void review();

  std::shared_ptr<Shared> shared_;
  boost::asio::steady_timer review_timer_;
  bool will_review_ = false;
  std::uint64_t begun_at_last_review_ = 0;
};

}  // namespace vproc::agent

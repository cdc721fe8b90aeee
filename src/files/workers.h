// Runs blocking calls as a job's user, on threads that exist only while there is work: a machine may have a
// thousand daemons, and threads use up its PIDs.
#pragma once

#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "files/real_files.h"

namespace vproc::files {

class Workers : public std::enable_shared_from_this<Workers> {
 public:
  Workers(boost::asio::io_context& loop, agent::Deliver deliver);

  // `done` gets the result of `work()`, or an error if we cannot act as the job's user.
  template <class T, class Work>
  void run(const Job& job, Work work, FileCallback<T> done) {
    auto result = std::make_shared<OrErrno<T>>(tl::unexpected(out_of_processes));
    submit({job, [result, work = std::move(work)]() mutable { *result = work(); },
            [result, done = std::move(done)] { done(std::move(*result)); }});
  }

  boost::asio::io_context& loop() { return loop_; }
  void deliver(std::function<void()> callback) { deliver_(std::move(callback)); }
  // Nothing is delivered after this. A thread that is stuck in a call is left to finish it.
  void stop();

 private:
  struct Task {
    Job job;
    std::function<void()> work, done;
  };
  void submit(Task task);
  void serve();

  boost::asio::io_context& loop_;
  agent::Deliver deliver_;

  std::mutex mutex_;  // Guards all below.
  std::condition_variable wanted_;
  std::deque<Task> tasks_;
  std::size_t threads_ = 0, idle_ = 0;
  bool stopped_ = false;
};

void open_here(const std::shared_ptr<Workers>& workers, const Job& job, const Open& open,
               FileCallback<std::shared_ptr<File>> done);

}  // namespace vproc::files

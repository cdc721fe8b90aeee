// Waits for several steps that each end with a callback, without a count kept by hand.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace vproc {

class WaitGroup {
 public:
  // `done` runs once `close` has been called and every step has ended, which may be inside `close`.
  explicit WaitGroup(std::function<void()> done) : shared_(std::make_shared<Shared>(1, std::move(done))) {}

  // Adds a step. It ends when the result is called, once, with any arguments.
  auto add() const {
    ++shared_->left;
    return [shared = shared_](const auto&...) { shared->end_step(); };
  }
  void close() const { shared_->end_step(); }

 private:
  struct Shared {
    Shared(std::size_t steps, std::function<void()> then) : left(steps), done(std::move(then)) {}
    void end_step() {
      if (--left == 0) done();
    }
    std::size_t left;
    std::function<void()> done;
  };
  std::shared_ptr<Shared> shared_;
};

}  // namespace vproc

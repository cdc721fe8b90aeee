// Runs all the work for one process, a piece at a time, on a stack of its own. A piece that has to touch
// memory which may be slow hands that call to another thread, and is set aside if it does not return at once.
// So a page on a stalled mount holds up its own process, and the tracing thread goes on serving the job's
// others.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "agent/workers.h"
#include "base/lifetime.h"
#include "base/timers.h"

namespace vproc::native {

class Strand {
 public:
  // `on_change` asks for a call of `resume`.
  Strand(agent::Workers& workers, std::function<void()> on_change);
  Strand(const Strand&) = delete;
  ~Strand();

  // At once, unless an earlier piece is waiting. Not from inside a piece.
  void run(std::function<void()> piece);

  // Gives what `call` does, or false after `give_up`. It must own all that it uses, since it may outlast us.
  // Outside a piece it is simply called.
  bool call_on_thread(std::function<bool()> call);

  bool is_waiting() const { return waiting_ != nullptr; }
  Duration time_waited() const;
  // Goes on with the piece that is waiting, if its call has returned, and with those behind it.
  void resume();
  // The same, as if the call had failed. Only for a process that has been killed.
  void give_up();

 private:
  class Fiber;
  struct Call;
  void enter(std::unique_ptr<Fiber> fiber);
  void go_on();

  agent::Workers& workers_;
  std::function<void()> on_change_;
  Fiber* running_ = nullptr;
  std::unique_ptr<Fiber> waiting_;
  std::shared_ptr<Call> call_;  // For which that waits.
  std::deque<std::function<void()>> pieces_;
  Lifetime lifetime_;
};

}  // namespace vproc::native

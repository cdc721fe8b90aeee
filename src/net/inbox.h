// Tasks that other threads give to the thread of one loop. It takes no lock, so a thread that is kept from
// its processor holds up no other. Asio's own `post` wakes the receiver while it holds that one's lock.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "net/poller.h"
#include "net/system.h"

namespace vproc::net {

class Inbox final : private Poller::Watcher {
 public:
  using Task = std::function<void()>;

  static Outcome<std::unique_ptr<Inbox>> open(Poller& poller);
  ~Inbox();

  // For any thread. Tasks run in the order in which they came.
  void post(Task task);
  // The same, but it waits until the loop has another reason to wake.
  void leave(Task task);

  // For the loop's thread.
  void run_all();

 private:
  struct Letter {
    Task task;
    Letter* earlier;
  };

  Inbox(Poller& poller, Fd bell);
  void on_ready(std::uint32_t) override;
  std::vector<Task> take_all();

  Poller& poller_;
  Fd bell_;
  std::atomic<Letter*> latest_ = nullptr;
};

}  // namespace vproc::net

// Tells of writes to pipes, and so of writers that are about to wait at a full one. Nothing but O_ASYNC does.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <map>

namespace vproc::native {

// It blocks two signals in the thread that makes it, and is for that thread only.
class Bell {
 public:
  Bell(boost::asio::io_context& loop, std::function<void()> on_ring);

  // From now on, each call of `write` on that pipe rings at least once while `read_end` has O_ASYNC.
  bool connect(int read_end);

  struct Rings {
    std::map<int, int> by_end;
    bool is_short = false;  // The user's queue of signals was full, so any pipe may have rung.
  };
  Rings take();

 private:
  void await_ring();

  boost::asio::posix::stream_descriptor signals_;
  std::function<void()> on_ring_;  // It must take the rings.
};

}  // namespace vproc::native

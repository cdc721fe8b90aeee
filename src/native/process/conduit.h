// A proxy through which a busy stream's bytes really pass, with no trap.
//
// A shortcut (calls/shortcuts.cc) knows a proxy by its holding one page. So a proxy becomes a *conduit* by
// being enlarged, and programs with shortcuts then use it as the pipe that it is. The agent is at its other
// end. A conduit lasts only while bytes keep coming.
#pragma once

#include <functional>
#include <memory>

#include "base/lifetime.h"
#include "base/timers.h"
#include "native/process/proxies.h"

namespace vproc::native {

struct Services;

class Conduit {
 public:
  static constexpr std::size_t smallest = 256 << 10, largest = 1 << 20;  // Of its capacity.

  struct Hooks {
    std::function<std::size_t()> pump;  // Called often while it is open. Gives how many bytes have passed.
    std::function<void()> empty;        // Must take all the bytes out of the pipe.
    std::function<void()> closed;       // No program has the pass any more. It may destroy the conduit.
  };
  Conduit(Services& services, std::shared_ptr<Proxy> proxy, Hooks hooks);
  Conduit(const Conduit&) = delete;
  ~Conduit() { proxy_->end_conduit(); }

  // False if the proxy is being polled, or the kernel will not enlarge it.
  static bool enlarge(Proxy& proxy, std::size_t capacity);

  Proxy& proxy() const { return *proxy_; }
  bool is_open() const { return is_open_; }
  // A call that has the pass already may still use the pipe, until `closed`.
  void close();

 private:
  void on_timer();

  Services& services_;
  std::shared_ptr<Proxy> proxy_;
  Hooks hooks_;
  bool is_open_ = true;
  Instant last_passed_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::native

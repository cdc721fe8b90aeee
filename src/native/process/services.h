// What the real programs of one node share. Each of them keeps it alive, since the core may outlast the host.
#pragma once

#include <map>
#include <optional>

#include "base/lifetime.h"
#include "native/move/pages.h"
#include "native/native_host.h"
#include "native/process/proxies.h"
#include "native/trace/fence.h"
#include "native/trace/tracer.h"

namespace vproc::native {

class Process;

Duration read_clock(clockid_t clock);

struct Services {
  Services(boost::asio::io_context& loop, Node& node, Streams& streams, RealFiles& files,
           NativeOptions options);

  // Made for the first program. Throws std::system_error.
  Tracer& tracer();
  void listen_to(RealFd listener);  // Only when fenced. Throws Refusal.
  void renew_lease(Duration deadline);
  // How the event loop reaches a process: `task` runs inside a turn.
  void submit(std::function<void()> task);

  boost::asio::io_context& loop;
  Node& node;
  Streams& streams;
  RealFiles& files;
  const NativeOptions options;
  Proxies proxies;
  PageExchange pages;
  std::map<const Vproc*, Process*> processes;

 private:
  void watch(Fence::Guard guard);

  Duration lease_deadline_{};
  std::optional<Fence> fence_;
  std::optional<Tracer> tracer_;
  std::array<std::optional<Tracee>, Fence::guards.size()>
      guards_;  // Not traced: only their ends are reported.
  Lifetime lifetime_;
};

}  // namespace vproc::native

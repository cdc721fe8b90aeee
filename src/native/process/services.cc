#include "native/process/services.h"

#include "native/process/process.h"

namespace vproc::native {

Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * 1s + now.tv_nsec * 1ns;
}

Services::Services(boost::asio::io_context& loop, Node& node, Streams& streams, RealFiles& files,
                   NativeOptions options)
    : loop(loop),
      node(node),
      streams(streams),
      files(files),
      options(std::move(options)),
      proxies(loop, [this](std::function<void()> task) { submit(std::move(task)); }),
      pages(node.post()) {}

Tracer& Services::tracer() {
  if (!tracer_) {
    tracer_.emplace(loop, getpgrp(), [this] { submit([this] { tracer_->dispatch(); }); });
    node.kernel().hooks().signalled = lifetime_.guard([this](const Vproc& target, const SignalInfo& info) {
      const auto found = processes.find(&target);
      if (found != processes.end() && !info.child) found->second->on_signalled(info.signal);
    });
  }
  if (options.fenced && !fence_) {
    fence_.emplace(lease_deadline_);
    for (const Fence::Guard guard : Fence::guards) watch(guard);
  }
  return *tracer_;
}

// If one that was killed cannot be replaced, the exception ends the daemon, and so its unfenced programs.
void Services::watch(Fence::Guard guard) {
  tracer_->set_group(fence_->group());
  guards_.at(guard).emplace(*tracer_, fence_->pid_of(guard), [this, guard](const Stop&) {
    fence_->post(guard);
    watch(guard);
  });
}

void Services::listen_to(RealFd listener) {
  if (!listener) throw Refusal("the daemon is out of descriptors");
  tracer_->listeners().add(std::move(listener));
}

void Services::renew_lease(Duration deadline) {
  lease_deadline_ = deadline;
  if (fence_) fence_->renew(deadline);
}

void Services::submit(std::function<void()> task) { node.submit(lifetime_.guard(std::move(task))); }

}  // namespace vproc::native

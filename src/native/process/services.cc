#include "native/process/services.h"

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
      options(options),
      proxies(loop, [this](std::function<void()> task) { submit(std::move(task)); }),
      pages(node.post()) {}

Tracer& Services::tracer() {
  if (options.fenced && !fence_) fence_.emplace(lease_deadline_);
  if (!tracer_) {
    tracer_.emplace(loop, fence_ ? fence_->sentinel() : getpgrp(),
                    [this] { submit([this] { tracer_->dispatch(); }); });
  }
  return *tracer_;
}

void Services::renew_lease(Duration deadline) {
  lease_deadline_ = deadline;
  if (fence_) fence_->renew(deadline);
}

void Services::submit(std::function<void()> task) { node.submit(lifetime_.guard(std::move(task))); }

}  // namespace vproc::native

#include "os/readiness.h"

#include <poll.h>

namespace vproc::os {
namespace {

using boost::asio::posix::stream_descriptor;

bool is_ready(stream_descriptor& descriptor, stream_descriptor::wait_type how) {
  pollfd state{.fd = descriptor.native_handle()};
  if (how == stream_descriptor::wait_read) state.events = POLLIN;
  if (how == stream_descriptor::wait_write) state.events = POLLOUT;
  return poll(&state, 1, 0) == 1;
}

}  // namespace

void when_ready(stream_descriptor& descriptor, stream_descriptor::wait_type how, const Lifetime& owner,
                std::function<void()> then) {
  auto on_event = [&descriptor, how, &owner, then = std::move(then)](const auto& cancelled) mutable {
    if (cancelled) return;
    if (is_ready(descriptor, how)) return then();
    when_ready(descriptor, how, owner, std::move(then));
  };
  descriptor.async_wait(how, owner.guard(std::move(on_event)));
}

}  // namespace vproc::os

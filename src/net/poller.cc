#include "net/poller.h"

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/ids.h"
#include "net/system.h"

namespace vproc::net {

Poller::Poller(boost::asio::io_context& loop, Timers& timers)
    : timers_(timers), epoll_(loop, ::epoll_create1(EPOLL_CLOEXEC)) {
  wait();
}

void Poller::watch(int fd, std::uint32_t events, Watcher& watcher) {
  const auto slot = static_cast<std::size_t>(fd);
  if (slot >= watchers_.size()) watchers_.resize(slot + 1);
  const bool known = std::exchange(watchers_[slot], &watcher) != nullptr;
  epoll_event event{events, {.fd = fd}};
  ::epoll_ctl(epoll_.native_handle(), known ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, fd, &event);
}

// Closing would not do: a child between fork and exec may hold the socket too.
void Poller::forget(int fd) {
  watchers_[static_cast<std::size_t>(fd)] = nullptr;
  ::epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, fd, nullptr);
}

void Poller::wait() {
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read, [this](boost::system::error_code error) {
    if (error) return;
    dispatch();
    wait();
  });
}

void Poller::dispatch() {
  std::array<epoll_event, 2 * max_node> events;
  const int count = ::epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
  timers_.set_now(now());
  constexpr Duration costly_share = 5ms;
  std::optional<Instant> costly_until;
  for (const epoll_event& event : std::span(events.data(), static_cast<std::size_t>(std::max(count, 0)))) {
    Watcher* watcher = watchers_[static_cast<std::size_t>(event.data.fd)];
    if (watcher == nullptr) continue;
    if (watcher->is_costly()) {
      if (!costly_until)
        costly_until = now() + costly_share;
      else if (now() > *costly_until)
        continue;  // It is still ready in the next round.
    }
    watcher->on_ready(event.events);
  }
}

}  // namespace vproc::net

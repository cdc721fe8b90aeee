#include "net/poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>

#include "net/system.h"

namespace vproc::net {
namespace {

using Descriptor = boost::asio::posix::basic_stream_descriptor<boost::asio::io_context::executor_type>;

constexpr Duration costly_share = 5ms;
constexpr Duration hang_up_period = 100ms;
constexpr std::size_t nearly_full_look = 64;  // Asio takes 128 events at a time.

bool has_hung_up(int fd) {
  pollfd socket{fd, POLLRDHUP};
  return ::poll(&socket, 1, 0) > 0;
}

}  // namespace

struct Poller::Entry {
  Entry(boost::asio::io_context& loop, int fd, std::uint32_t events, Watcher& its_watcher)
      : descriptor(loop), watcher(its_watcher), wanted(events) {
    boost::system::error_code shortage;  // Each wait then ends at once, which costs only time.
    descriptor.assign(fd, shortage);
  }
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;
  ~Entry() { descriptor.release(); }

  Descriptor descriptor;
  Watcher& watcher;
  std::uint32_t wanted;
  std::uint32_t awaited = 0, found = 0;  // EPOLLIN and EPOLLOUT.
};

Poller::Poller(boost::asio::io_context& loop, Timers& timers)
    : loop_(loop), timers_(timers), hang_up_timer_(timers, [this] {
        for (const auto& entry : std::exchange(unread_, {})) await(entry, EPOLLIN);
      }) {}

// A new entry, since Asio would go on being woken for an event that was once awaited.
void Poller::watch(int fd, std::uint32_t events, Watcher& watcher) {
  const auto slot = static_cast<std::size_t>(fd);
  if (slot >= entries_.size()) entries_.resize(slot + 1);
  entries_[slot].reset();
  entries_[slot] = std::make_shared<Entry>(loop_, fd, events, watcher);
  await(entries_[slot], EPOLLIN);
  await(entries_[slot], EPOLLOUT);
}

// Closing would not do: a child between fork and exec may hold the socket too.
void Poller::forget(int fd) { entries_[static_cast<std::size_t>(fd)].reset(); }

void Poller::finish_round() {
  while (!ready_.empty() && loop_.poll_one() != 0) {
  }
}

void Poller::await(const std::weak_ptr<Entry>& watched, std::uint32_t event) {
  const std::shared_ptr<Entry> entry = watched.lock();
  const std::uint32_t causes = event == EPOLLIN ? EPOLLIN | EPOLLRDHUP : EPOLLOUT;
  if (!entry || (entry->wanted & causes) == 0 || (entry->awaited & event) != 0) return;
  entry->awaited |= event;
  entry->descriptor.async_wait(event == EPOLLIN ? Descriptor::wait_read : Descriptor::wait_write,
                               [this, watched, event](boost::system::error_code) {
                                 if (const auto ready = watched.lock()) note_ready(ready, event);
                               });
}

void Poller::note_ready(const std::shared_ptr<Entry>& entry, std::uint32_t event) {
  if (ready_.empty()) dispatch_when_all_are_found(0);
  if (entry->found == 0) ready_.push_back(entry);
  entry->awaited &= ~event;
  entry->found |= event;
}

// What we post runs after the handlers of Asio's last look for events. If that look was full, it has more.
void Poller::dispatch_when_all_are_found(std::size_t found_before) {
  boost::asio::post(loop_, lifetime_.guard([this, found_before] {
    if (ready_.size() - found_before >= nearly_full_look) return dispatch_when_all_are_found(ready_.size());
    dispatch();
  }));
}

void Poller::dispatch() {
  timers_.set_now(now());
  std::optional<Instant> costly_until;
  for (const std::weak_ptr<Entry>& watched : ready_) {
    Entry* const entry = watched.lock().get();  // Not held, since its watcher may close the socket.
    if (entry == nullptr) continue;
    std::uint32_t events = std::exchange(entry->found, 0);
    // Asio cannot wait for a hang-up alone, and input that stays unread would wake us without end.
    if ((events & ~entry->wanted & EPOLLIN) != 0 && !has_hung_up(entry->descriptor.native_handle())) {
      events &= ~EPOLLIN;
      unread_.push_back(watched);
      hang_up_timer_.set_within(hang_up_period);
    }
    const bool is_costly = entry->watcher.is_costly();
    const bool must_wait = is_costly && costly_until && now() > *costly_until;  // For the next round.
    if (is_costly && !costly_until) costly_until = now() + costly_share;
    if (events != 0 && !must_wait) entry->watcher.on_ready(events);
    for (const std::uint32_t event : {EPOLLIN, EPOLLOUT}) {
      if ((events & event) != 0) await(watched, event);
    }
  }
  ready_.clear();
}

}  // namespace vproc::net

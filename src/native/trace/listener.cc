#include "native/trace/listener.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>

#include <boost/asio/post.hpp>

#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

// Newer than Debian 12's headers.
constexpr unsigned long set_flags = SECCOMP_IOW(4, __u64);  // SECCOMP_IOCTL_NOTIF_SET_FLAGS
constexpr unsigned long wake_on_same_processor = 1;         // SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP

}  // namespace

struct Listener {
  boost::asio::posix::stream_descriptor descriptor;
  bool shares_processor = false;

  int fd() { return descriptor.native_handle(); }
};

// An older kernel may drop an answer that races with a signal, and so have a write made twice.
bool Listeners::are_supported() {
  utsname system{};
  uname(&system);
  return std::pair(procfs::field(system.release, ""), procfs::field(system.release, ".")) >=
         std::pair(6UL, 18UL);
}

void Listeners::add(RealFd listener) {
  listen(*all_.insert(std::make_shared<Listener>(Listener{{loop_, listener.release()}})).first);
}

void Listeners::listen(const std::shared_ptr<Listener>& listener) {
  const auto on_readable = [this, listener = std::weak_ptr(listener)](const boost::system::error_code&) {
    const auto open = listener.lock();
    pollfd state{.fd = open->fd(), .events = POLLIN};
    while (poll(&state, 1, 0) == 1 && (state.revents & POLLIN) != 0) hear(open);
    if ((state.revents & POLLHUP) != 0) {
      all_.erase(open);
    } else {
      listen(open);
    }
  };
  listener->descriptor.async_wait(listener->descriptor.wait_read, lifetime_.guard(on_readable));
}

// This would block unless poll had seen a question. If that has been withdrawn since, it fails.
void Listeners::hear(const std::shared_ptr<Listener>& listener) {
  seccomp_notif heard{};
  if (ioctl(listener->fd(), SECCOMP_IOCTL_NOTIF_RECV, &heard) != 0) return;
  Question question{listener, heard.id};
  question.registers.set_call(heard.data.nr);
  question.registers.rip = heard.data.instruction_pointer;
  for (int i = 0; i < std::ssize(heard.data.args); ++i) question.registers.set_arg(i, heard.data.args[i]);
  on_question_(static_cast<pid_t>(heard.pid), std::move(question));
}

void Listeners::answer(const Question& question, std::optional<long> result, bool expects_another) {
  Listener& listener = *question.listener;
  if (std::exchange(listener.shares_processor, expects_another) != expects_another)
    ioctl(listener.fd(), set_flags, expects_another ? wake_on_same_processor : 0);
  const seccomp_notif_resp response{.id = question.id,
                                    .val = result.value_or(0),
                                    .flags = result ? 0U : unsigned{SECCOMP_USER_NOTIF_FLAG_CONTINUE}};
  while (ioctl(listener.fd(), SECCOMP_IOCTL_NOTIF_SEND, &response) != 0 && errno == EINTR) {
  }
  if (!expects_another || std::ranges::count(expected_, question.listener) != 0) return;
  if (expected_.empty()) boost::asio::post(loop_, lifetime_.guard([this] { await_expected(); }));
  expected_.push_back(question.listener);
}

void Listeners::await_expected() {
  const auto listeners = std::exchange(expected_, {});
  std::vector<pollfd> states;
  states.reserve(listeners.size());
  for (const auto& listener : listeners) states.push_back({.fd = listener->fd(), .events = POLLIN});
  const timespec patience{.tv_nsec = quick.count()};
  ppoll(states.data(), states.size(), &patience, nullptr);
  for (std::size_t i = 0; i < states.size(); ++i) {
    if ((states[i].revents & POLLIN) != 0) hear(listeners[i]);
  }
}

}  // namespace vproc::native

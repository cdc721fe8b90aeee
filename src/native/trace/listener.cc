#include "native/trace/listener.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>

#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

// Newer than Debian 12's headers.
constexpr unsigned long set_flags = SECCOMP_IOW(4, __u64);  // SECCOMP_IOCTL_NOTIF_SET_FLAGS
constexpr unsigned long wake_on_same_processor = 1;         // SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP

}  // namespace

void Question::answer(std::optional<long> result) const {
  const seccomp_notif_resp response{
      .id = id, .val = result.value_or(0), .flags = result ? 0U : unsigned{SECCOMP_USER_NOTIF_FLAG_CONTINUE}};
  while (ioctl(listener->fd_.native_handle(), SECCOMP_IOCTL_NOTIF_SEND, &response) != 0 && errno == EINTR) {
  }
}

// An older kernel may drop an answer that races with a signal, and so have a write made twice.
bool Listener::is_supported() {
  utsname system{};
  uname(&system);
  return std::pair(procfs::field(system.release, ""), procfs::field(system.release, ".")) >=
         std::pair(6UL, 18UL);
}

Listener::Listener(boost::asio::io_context& loop, RealFd fd, const Hooks& hooks)
    : fd_(loop, fd.release()), hooks_(hooks) {
  ioctl(fd_.native_handle(), set_flags, wake_on_same_processor);
}

void Listener::listen() {
  fd_.async_wait(fd_.wait_read, [weak = weak_from_this()](const boost::system::error_code&) {
    if (const auto listener = weak.lock()) listener->hear();
  });
}

// Receiving would block if there had been no question. One that is withdrawn after the poll makes it fail.
void Listener::hear() {
  pollfd state{.fd = fd_.native_handle(), .events = POLLIN};
  while (poll(&state, 1, 0) == 1 && (state.revents & POLLIN) != 0) {
    seccomp_notif heard{};
    if (ioctl(state.fd, SECCOMP_IOCTL_NOTIF_RECV, &heard) != 0) continue;
    Question question{shared_from_this(), heard.id};
    question.registers.set_call(heard.data.nr);
    question.registers.rip = heard.data.instruction_pointer;
    for (int i = 0; i < std::ssize(heard.data.args); ++i) question.registers.set_arg(i, heard.data.args[i]);
    hooks_.asked(static_cast<pid_t>(heard.pid), std::move(question));
  }
  (state.revents & POLLHUP) != 0 ? hooks_.deserted(shared_from_this()) : listen();
}

}  // namespace vproc::native

#include "native/trace/zygote.h"

#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "native/trace/child.h"

namespace vproc::native {
namespace {

// The zygote waits for nothing but a processor, so its socket is never full for long.
bool send_order(int zygote, const os::Fd& channel) {
  while (!os::send_parcel(zygote, "fork", std::array{channel.get()})) {
    pollfd room{.fd = zygote, .events = POLLOUT};
    if (errno != EAGAIN) return false;
    poll(&room, 1, -1);
  }
  return true;
}

}  // namespace

// A time namespace takes a zygote of its own, which ends once it has forked.
OrErrno<void> Zygote::fork(const os::Fd& channel, Duration clock_lead) {
  const bool is_usual = clock_lead == Duration::zero();
  if (is_usual && socket_ && send_order(socket_.get(), channel)) return {};
  auto helper = agent_.start_helper(clock_lead);
  if (!helper) return tl::unexpected(helper.error());
  if (!send_order(helper->socket.get(), channel)) return tl::unexpected(errno);
  if (is_usual) socket_ = std::move(helper->socket);
  return {};
}

// Children are born with every signal blocked. Their parent is ours, which reaps them and can fence them.
void Zygote::run(int agent) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  for (os::Parcel order; !(order = os::receive_parcel(agent)).bytes.empty(); order = {}) {
    if (order.descriptors.empty()) continue;
    const int channel = order.descriptors.front().get();
    const long child = syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0L, 0L, 0L, 0L);
    if (child < 0) os::send_parcel(channel, {encode(Greeting{.error = errno})});
    if (child != 0) continue;
    close(agent);
    become_program(channel);
  }
}

}  // namespace vproc::native

#include "agent/spawner_link.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <csignal>

#include "base/wire.h"
#include "os/lifeline.h"
#include "os/readiness.h"
#include "os/self.h"

namespace vproc::agent {

OrErrno<std::unique_ptr<SpawnerLink>> SpawnerLink::start(boost::asio::io_context& loop,
                                                         Duration lease_deadline, int lifeline, int farm_tmp,
                                                         std::function<void()> on_end) {
  os::Fd lease(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
  if (!lease || !ours) return tl::unexpected(errno);
  std::unique_ptr<SpawnerLink> link(new SpawnerLink(loop, std::move(ours), std::move(lease)));
  link->renew_lease(lease_deadline);
  os::Lifeline::add_holder(lifeline);
  auto started = os::execute_self(loop, spawner_name, {theirs.get(), link->lease_.get(), lifeline, farm_tmp});
  if (!started) {
    os::Lifeline::remove_holder(lifeline);
    if (started.error() == EAGAIN) return tl::unexpected(out_of_processes);
    return tl::unexpected(is_no_answer(started.error()) ? started.error() : agent_lost);
  }
  link->process_ = std::move(*started);
  os::when_ready(link->orders_, link->orders_.wait_read, link->lifetime_, std::move(on_end));
  return link;
}

void SpawnerLink::renew_lease(Duration deadline) const {
  deadline = std::max(deadline, 1ns);  // Zero would disarm the timer.
  const itimerspec setting{.it_value = {deadline / 1s, (deadline % 1s).count()}};
  timerfd_settime(lease_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  // The spawner's own alarm rings only once if it is stopped again before it has run.
  if (process_) syscall(SYS_pidfd_send_signal, process_.get(), SIGCONT, nullptr, 0);
}

void SpawnerLink::send(const Order& order, std::vector<os::Fd> descriptors) {
  waiting_.push_back({encode(order), std::move(descriptors)});
  if (waiting_.size() == 1) send_waiting();
}

// An order that cannot be sent at all is dropped with its descriptors, which the agent's link then notices.
void SpawnerLink::send_waiting() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    if (os::send_parcel(orders_.native_handle(), waiting_.front()) || errno != EAGAIN) continue;
    orders_.async_wait(orders_.wait_write, lifetime_.guard([this](const auto&) { send_waiting(); }));
    return;
  }
}

}  // namespace vproc::agent

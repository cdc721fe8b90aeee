#include "agent/spawner_link.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/wire.h"

namespace vproc::agent {
namespace {

// Users' agents inherit it, so it has only what the binary needs in order to run.
std::vector<char*> spawners_environment() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view name = text.substr(0, text.find('='));
    if (name == "LD_LIBRARY_PATH" || name.ends_with("SAN_OPTIONS")) kept.push_back(*entry);
  }
  kept.push_back(nullptr);
  return kept;
}

OrErrno<pid_t> execute_spawner(const os::Fd& orders, const os::Fd& lease) {
  // A copy above both targets, so that the first dup2 cannot overwrite it.
  const os::Fd lease_copy(fcntl(lease.get(), F_DUPFD_CLOEXEC, lease_fd + 1));
  if (!lease_copy) return tl::unexpected(errno);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, orders.get(), orders_fd);
  posix_spawn_file_actions_adddup2(&actions, lease_copy.get(), lease_fd);
  std::string name(spawner_name);
  const std::array<char*, 2> arguments{name.data(), nullptr};
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), spawners_environment().data());
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return pid;
  if (error == EAGAIN) return tl::unexpected(out_of_processes);
  return tl::unexpected(is_no_answer(error) ? error : agent_lost);
}

// It ends some time after its link does.
void reap_later(boost::asio::io_context& loop, pid_t child) {
  const auto pidfd = static_cast<int>(syscall(SYS_pidfd_open, child, 0));
  if (pidfd < 0) return;
  const auto ended = std::make_shared<boost::asio::posix::stream_descriptor>(loop, pidfd);
  ended->async_wait(ended->wait_read,
                    [ended, child](const boost::system::error_code&) { waitpid(child, nullptr, WNOHANG); });
}

}  // namespace

OrErrno<std::unique_ptr<SpawnerLink>> SpawnerLink::start(boost::asio::io_context& loop,
                                                         Duration lease_deadline,
                                                         std::function<void()> on_end) {
  os::Fd lease(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
  if (!lease || !ours) return tl::unexpected(errno);
  std::unique_ptr<SpawnerLink> link(new SpawnerLink(loop, std::move(ours), std::move(lease)));
  link->renew_lease(lease_deadline);
  const auto pid = execute_spawner(theirs, link->lease_);
  if (!pid) return tl::unexpected(pid.error());
  theirs = os::Fd();  // This leaves room for the descriptor that reap_later needs.
  reap_later(loop, *pid);
  link->orders_.async_wait(link->orders_.wait_read,
                           link->lifetime_.guard([on_end = std::move(on_end)](const auto&) { on_end(); }));
  return link;
}

void SpawnerLink::renew_lease(Duration deadline) const {
  deadline = std::max(deadline, 1ns);  // Zero would disarm the timer.
  const itimerspec setting{.it_value = {deadline / 1s, (deadline % 1s).count()}};
  timerfd_settime(lease_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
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

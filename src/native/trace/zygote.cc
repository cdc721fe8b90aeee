#include "native/trace/zygote.h"

#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <list>

#include "base/wire.h"
#include "native/trace/child.h"
#include "native/trace/job_clock.h"

namespace vproc::native {
namespace {

// A plan travels in messages of at most this many bytes, after one that says whether it is the last. The last
// carries the child's socket.
constexpr std::size_t plan_piece = 32 << 10;

#ifdef VPROC_SANITIZED
constexpr bool may_share_memory = false;  // A sanitizer keeps state for each thread.
#else
constexpr bool may_share_memory = true;
#endif

// The zygote waits for nothing but a processor, so its socket is never full for long.
bool send_order(int zygote, std::string_view plan, const os::Fd& channel) {
  const std::array descriptors{channel.get()};
  while (!plan.empty()) {
    const std::string_view bytes = plan.substr(0, plan_piece);
    const bool is_last = bytes.size() == plan.size();
    if (os::send_parcel(zygote, encode(is_last).append(bytes),
                        std::span(descriptors).first(is_last ? 1 : 0))) {
      plan.remove_prefix(bytes.size());
    } else if (errno == EAGAIN) {
      pollfd room{.fd = zygote, .events = POLLOUT};
      poll(&room, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

// Empty if the agent has gone.
os::Parcel receive_order(int agent) {
  os::Parcel order;
  for (bool is_last = false; !is_last;) {
    os::Parcel piece = os::receive_parcel(agent);
    if (piece.bytes.empty()) return {};
    is_last = piece.bytes.front() != 0;
    order.bytes.append(piece.bytes, 1);
    order.descriptors = std::move(piece.descriptors);
  }
  return order;
}

pid_t peer_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer.pid;
}

// The memory that one child uses.
class Berth {
 public:
  Berth(Plan plan, int channel)
      : parent_(plan.is_agents_child ? CLONE_PARENT : 0),
        child_(std::move(plan), channel, peer_of(channel)) {}

  // False, with errno set, if there is no child. An older kernel shares no memory across time namespaces.
  bool start() {
    if (may_share_memory && start_in_our_memory()) return true;
    is_occupied_ = 0;
    // With a copy of the memory, the child stays on this stack, which is the only one that a sanitizer knows.
    const long child = syscall(SYS_clone, parent_ | SIGCHLD, nullptr, nullptr, nullptr, nullptr);
    if (child == 0) child_.become();
    return child > 0;
  }
  bool is_vacant() const { return is_occupied_ == 0; }

 private:
  bool start_in_our_memory() {
    const auto enter = [](void* child) -> int { static_cast<Child*>(child)->become(); };
    const int flags = CLONE_VM | CLONE_CHILD_CLEARTID | parent_ | SIGCHLD;
    return clone(enter, stack_.end(), flags, &child_, nullptr, nullptr, &is_occupied_) > 0;
  }

  int parent_;
  Child child_;
  std::atomic<pid_t> is_occupied_ = 1;  // The kernel clears it when the child executes a program or ends.
  alignas(16) std::array<char, 64 << 10> stack_;
};

}  // namespace

Zygote::Zygote(agent::Agent& agent) : agent_(agent), jobs_lead_(lead_of(agent.job().clock)) {}

OrErrno<void> Zygote::start() {
  if (socket_) return {};
  auto helper = agent_.start_helper(jobs_lead_);
  if (!helper && jobs_lead_ != 0s && !is_no_answer(helper.error())) {
    lacks_jobs_clock_ = true;
    helper = agent_.start_helper(jobs_lead_ = 0s);
  }
  if (!helper) return tl::unexpected(helper.error());
  socket_ = std::move(helper->socket);
  return {};
}

// Any other clock than the job's takes a zygote of its own, which ends once it has made the child.
OrErrno<void> Zygote::make_child(std::string_view plan, const os::Fd& channel, Duration clock_lead) {
  if (clock_lead != jobs_lead_) {
    const auto helper = agent_.start_helper(clock_lead);
    if (!helper) return tl::unexpected(helper.error());
    if (!send_order(helper->socket.get(), plan, channel)) return tl::unexpected(errno);
    return {};
  }
  if (socket_ && send_order(socket_.get(), plan, channel)) return {};
  socket_ = os::Fd();  // It may have been sent a part of the plan.
  if (const auto started = start(); !started) return started;
  if (send_order(socket_.get(), plan, channel)) return {};
  const int error = errno;
  socket_ = os::Fd();
  return tl::unexpected(error);
}

// Children are born with every signal blocked. Since SIGCHLD is ignored, the agent's wait as their tracer is
// the only one that they need. The zygote ends without freeing anything, for children may outlive it.
void Zygote::run(int agent) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  for (int signal = 1; signal <= max_signal; ++signal) set_ignoring(signal, signal == SIGCHLD);
  std::list<Berth> berths;
  for (;;) {
    const os::Parcel order = receive_order(agent);
    std::optional<Plan> plan = decode<Plan>(order.bytes);
    if (!plan) _exit(0);
    if (order.descriptors.empty()) continue;
    const int channel = order.descriptors.front().get();
    std::erase_if(berths, [](const Berth& berth) { return berth.is_vacant(); });
    if (berths.emplace_back(std::move(*plan), channel).start()) continue;
    const Greeting refusal{.error = errno};
    send(channel, &refusal, sizeof refusal, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
}

}  // namespace vproc::native

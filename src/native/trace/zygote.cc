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
#include "native/trace/raw_call.h"

namespace vproc::native {
namespace {

// A plan travels in messages of at most this many bytes, after one that says whether it is the last. The last
// carries the child's socket.
constexpr std::size_t plan_piece = 32 << 10;

// Each takes a thread. So an agent lends none until it has had that many frames.
constexpr std::size_t most_shared_filters = 8, most_frames_filters = 16;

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
  Berth(Plan plan, os::Fd channel)
      : parent_(plan.is_agents_child ? CLONE_PARENT : 0),
        channel_(channel.release()),
        child_(std::move(plan), channel_, peer_of(channel_)) {}

  // An older kernel shares no memory across time namespaces.
  void start() {
    long child = may_share_memory ? start_in_our_memory() : -ENOSYS;
    if (child > 0) return conclude(channel_, child);
    is_occupied_ = 0;
    // With a copy of the memory, the child stays on this stack, which is the only one that a sanitizer knows.
    child = raw_call(SYS_clone, parent_ | SIGCHLD);
    if (child == 0) child_.become();
    conclude(channel_, child);
  }

  // On the thread that has loaded `filter`. The berth may be gone as soon as it is vacant.
  void start_with(const PlannedFilter& filter) {
    const int channel = channel_;
    child_.inherit(filter);
    const long child = start_in_our_memory();
    if (child < 0) is_occupied_ = 0;
    conclude(channel, child);
  }

  bool is_vacant() const { return is_occupied_ == 0; }

 private:
  long start_in_our_memory() {
    return raw_clone<&Child::become>(CLONE_VM | CLONE_CHILD_CLEARTID | parent_ | SIGCHLD, stack_.end(),
                                     &child_, &is_occupied_);
  }

  static void conclude(int channel, long child) {
    const Greeting refusal{.error = static_cast<int>(-child)};
    if (child < 0) raw_call(SYS_sendto, channel, &refusal, sizeof refusal, MSG_DONTWAIT | MSG_NOSIGNAL);
    raw_call(SYS_close, channel);
  }

  int parent_, channel_;
  Child child_;
  std::atomic<pid_t> is_occupied_ = 1;  // The kernel clears it when the child executes a program or ends.
  alignas(16) std::array<char, 64 << 10> stack_;
};

// A thread that has loaded a filter, and makes the children that are to have it. The kernel would take longer
// to compile that for each than to execute its program. The thread keeps to the same rules as a Child.
class Nursery {
 public:
  explicit Nursery(const Plan& plan) : filter_(plan) {
    constexpr long thread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
    std::tie(ours_, its_) = os::socket_pair(SOCK_SEQPACKET);
    long loaded = -1;
    if (ours_ && raw_clone<&Nursery::serve>(thread, stack_.end(), this, nullptr) > 0)
      raw_call(SYS_read, ours_.get(), &loaded, sizeof loaded);
    is_open_ = loaded == 0;
  }
  Nursery(const Nursery&) = delete;

  // False if the berth is still the caller's to start.
  bool take(Berth& berth) const {
    const Order order{&berth};
    return is_open_ && raw_call(SYS_write, ours_.get(), &order, sizeof order) > 0;
  }

 private:
  struct Order {
    Berth* berth = nullptr;
  };

  [[noreturn]] void serve() {
    const long loaded = filter_.load();
    raw_call(SYS_write, its_.get(), &loaded, sizeof loaded);
    for (Order order; loaded == 0 && raw_call(SYS_read, its_.get(), &order, sizeof order) > 0;)
      order.berth->start_with(filter_);
    for (;;) raw_call(SYS_exit, 0);
  }

  PlannedFilter filter_;
  os::Fd ours_, its_;
  bool is_open_ = false;
  alignas(16) std::array<char, 16 << 10> stack_;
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
  heard_filters_ = std::make_shared<std::set<std::uint32_t>>();
  return {};
}

std::uint32_t Zygote::share_filter(const Traps& traps) {
  if (shared_filters_.size() < most_shared_filters)
    shared_filters_.try_emplace(traps, shared_filters_.size() + 1);
  const auto known = shared_filters_.find(traps);
  return known == shared_filters_.end() ? 0 : known->second;
}

Zygote::FilterLoan Zygote::lend_filter(const Traps& traps) {
  if (++frames_ <= most_frames_filters) return nullptr;
  const auto [first, last] = frames_filters_.equal_range(traps);
  const auto idle =
      std::find_if(first, last, [](const auto& entry) { return entry.second.use_count() == 1; });
  if (idle != last) return idle->second;
  if (frames_filters_.size() == most_frames_filters) return nullptr;
  const std::size_t number = most_shared_filters + frames_filters_.size() + 1;
  return frames_filters_.emplace(traps, std::make_shared<const std::uint32_t>(number))->second;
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
  std::map<std::uint32_t, Nursery> nurseries;
  for (;;) {
    os::Parcel order = receive_order(agent);
    std::optional<Plan> plan = decode<Plan>(order.bytes);
    if (!plan) _exit(0);
    if (order.descriptors.empty()) continue;
    if (setup_pass == 0) setup_pass = plan->setup_pass;
    const Nursery* nursery = nullptr;
    if (may_share_memory && plan->shared_filter != 0)
      nursery = &nurseries.try_emplace(plan->shared_filter, *plan).first->second;
    std::erase_if(berths, [](const Berth& berth) { return berth.is_vacant(); });
    Berth& berth = berths.emplace_back(std::move(*plan), std::move(order.descriptors.front()));
    if (nursery == nullptr || !nursery->take(berth)) berth.start();
  }
}

}  // namespace vproc::native

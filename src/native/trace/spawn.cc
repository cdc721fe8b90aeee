#include "native/trace/spawn.h"

#include <absl/cleanup/cleanup.h>
#include <sys/ptrace.h>
#include <sys/socket.h>

#include <cstdlib>
#include <cstring>

#include "base/lifetime.h"
#include "base/wire.h"
#include "native/trace/child.h"
#include "native/trace/priority_boost.h"
#include "native/trace/tracee.h"

namespace vproc::native {
namespace {

[[noreturn]] void refuse(std::string_view what, int error) {
  throw FailedStart(fmt::format("{}: {}", what, describe_errno(error)),
                    error == EAGAIN ? out_of_processes : error);
}

constexpr std::string_view cannot_start = "cannot start a process";
constexpr Duration longest_jump = 1s;

// Whatever the filter would not allow is first looked at for the pass.
std::vector<sock_filter> with_setup_pass(std::vector<sock_filter> filter, std::uint64_t pass) {
  constexpr std::uint32_t place = offsetof(seccomp_data, args[5]);
  std::map<std::uint32_t, std::size_t> endings;  // By the action.
  for (std::size_t i = 0, size = filter.size(); i < size; ++i) {
    const sock_filter step = filter[i];
    if (step.code != (BPF_RET | BPF_K) || step.k == SECCOMP_RET_ALLOW) continue;
    const auto [ending, is_new] = endings.try_emplace(step.k, filter.size());
    filter[i] = BPF_STMT(BPF_JMP | BPF_JA, static_cast<std::uint32_t>(ending->second - i - 1));
    if (!is_new) continue;
    filter.insert(filter.end(),
                  {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place),
                   BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(pass), 0, 3),
                   BPF_STMT(BPF_LD | BPF_W | BPF_ABS, place + sizeof place),
                   BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(pass >> 32), 0, 1),
                   BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW), step});
  }
  return filter;
}

Plan plan_for(SpawnRequest& request, std::vector<int>& descriptors) {
  // Not a constant, since this agent may itself be a program of another's.
  static const std::uint64_t pass = std::uint64_t{arc4random()} << 32 | arc4random() | 1;
  const std::vector<sock_filter> filter = with_setup_pass(filter_for(request.traps), pass);
  Plan plan{.setting = std::move(request.setting),
            .has_listener = request.traps.has_listener,
            .filter = {reinterpret_cast<const char*>(filter.data()), filter.size() * sizeof(sock_filter)},
            .setup_pass = pass};
  for (SpawnRequest::Open& open : request.opens) {
    plan.opens.push_back({.numbers = std::move(open.numbers)});
    if (auto* file = std::get_if<FileAtPath>(&open.source)) plan.opens.back().file = std::move(*file);
    if (const auto* own = std::get_if<RealFd>(&open.source)) descriptors.push_back(own->get());
    if (const auto* lent = std::get_if<LentFd>(&open.source)) descriptors.push_back(lent->fd);
  }
  return plan;
}

}  // namespace

Task Spawned::start(Zygote& zygote, SpawnRequest request) {
  auto [ours, childs] = os::socket_pair(SOCK_SEQPACKET);
  if (!ours) refuse(cannot_start, errno);
  channel_ = RealFd(ours.release());
  request.traps.has_listener &= channel_.leaves_plenty();

  std::vector<int> descriptors;
  Plan plan = plan_for(request, descriptors);
  plan.is_agents_child = zygote.gives_children_to_agent();
  using enum SpawnRequest::Filter;
  if (request.clock_lead != zygote.jobs_lead()) request.filter = own;
  if (request.filter == shared) plan.shared_filter = zygote.share_filter(request.traps);
  if (request.filter == in_turn) filter_loan_ = zygote.lend_filter(request.traps);
  if (filter_loan_ != nullptr) plan.shared_filter = *filter_loan_;
  make_child(zygote, encode(plan), childs, request.clock_lead);
  heard_filters_ = zygote.heard_filters();
  childs = os::Fd();
  co_await send_descriptors(descriptors);
  request.opens.clear();
  co_await seize(request.is_hurried);
}

// Without the privilege for a time namespace, a program's clocks may still jump forward as they would in a
// short stall, but never back.
void Spawned::make_child(Zygote& zygote, std::string_view plan, const os::Fd& childs_end,
                         Duration clock_lead) {
  auto made = zygote.make_child(plan, childs_end, clock_lead);
  if (!made && clock_lead < Duration::zero() && -clock_lead <= longest_jump)
    made = zygote.make_child(plan, childs_end, {});
  if (made) return;
  if (clock_lead <= Duration::zero() && -clock_lead <= longest_jump) refuse(cannot_start, made.error());
  refuse(fmt::format("its monotonic clock would {} there, and the daemon cannot make a time namespace",
                     clock_lead > Duration::zero() ? "run backward" : "jump forward"),
         made.error());
}

// If the child has gone, its greeting says why.
Task Spawned::send_descriptors(std::span<const int> descriptors) {
  while (!descriptors.empty()) {
    const auto some = descriptors.first(std::min(descriptors.size(), os::most_in_a_parcel));
    if (os::send_parcel(channel_.get(), "d", some)) {
      descriptors = descriptors.subspan(some.size());
    } else if (errno == EAGAIN) {
      co_await until_ready(boost::asio::posix::descriptor_base::wait_write);
    } else if (errno == EPIPE || errno == ECONNRESET) {
      co_return;
    } else {
      refuse("cannot set up descriptors", errno);
    }
  }
}

Task Spawned::seize(bool is_hurried) {
  Greeting greeting{.error = ESRCH};
  while (recv(channel_.get(), &greeting, sizeof greeting, MSG_DONTWAIT) < 0) {
    if (errno == EAGAIN) {
      co_await until_ready(boost::asio::posix::descriptor_base::wait_read);
    } else if (errno != ECONNRESET && errno != EINTR) {
      refuse(cannot_start, errno);
    }
  }
  if (greeting.error != 0) refuse(cannot_start, greeting.error == EAGAIN ? out_of_processes : greeting.error);
  if (ptrace(PTRACE_SEIZE, greeting.pid, nullptr, trace_options) != 0) {
    refuse(
        "real programs need ptrace, which is forbidden here (see kernel.yama.ptrace_scope and the "
        "container's seccomp profile; under a debugger or vproc itself, it is already in use)",
        errno);
  }
  pid_ = greeting.pid;
  shared_filter_ = greeting.shared_filter;
  if (is_hurried) set_hurried(pid_, true);
  send(channel_.get(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
}

Task Spawned::until_ready(boost::asio::posix::descriptor_base::wait_type how) {
  boost::asio::posix::stream_descriptor watched(loop_, channel_.get());
  const absl::Cleanup keep_open = [&] { watched.release(); };
  const Lifetime wait;
  Rendezvous ready;
  watched.async_wait(how, wait.guard([&ready](const boost::system::error_code&) { ready.notify(); }));
  co_await ready.wait();
}

std::optional<RealFd> Spawned::take_listener() const {
  if (shared_filter_ != 0 && heard_filters_->contains(shared_filter_)) return std::nullopt;
  std::optional<RealFd> listener = RealFd::receive(channel_.get());
  if (shared_filter_ != 0 && listener && *listener) heard_filters_->insert(shared_filter_);
  return listener;
}

std::optional<SpawnError> Spawned::failure() const {
  Failure report{};
  ssize_t size = 1;
  while (size == 1) size = recv(channel_.get(), &report, sizeof report, MSG_DONTWAIT);  // Past its listener.
  if (std::cmp_less(size, offsetof(Failure, text))) return std::nullopt;
  return SpawnError{report.error, {report.text.data(), size - offsetof(Failure, text)}};
}

}  // namespace vproc::native

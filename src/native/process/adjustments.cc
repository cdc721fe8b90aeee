#include "native/process/adjustments.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <cstring>

#include "base/wire.h"
#include "native/process/process.h"
#include "native/process/sharers.h"
#include "procview/real_proc.h"

namespace vproc::native {
namespace {

constexpr std::array<CallShape, 13> shapes{{
    {.call = SYS_clock_gettime, .output = 1, .size = sizeof(timespec)},
    {.call = SYS_clock_getres, .output = 1, .size = sizeof(timespec)},
    {.call = SYS_ioprio_get, .pid = 1},
    {.call = SYS_ioprio_set, .pid = 1},
    {.call = SYS_getpriority, .pid = 1},
    {.call = SYS_setpriority, .pid = 1},
    {.call = SYS_prlimit64, .input = 2, .output = 3, .size = sizeof(rlimit)},
    {.call = SYS_sched_getaffinity, .output = 2},
    {.call = SYS_sched_setaffinity, .input = 2},
    {.call = SYS_sched_getscheduler},
    {.call = SYS_sched_setscheduler, .input = 2, .size = sizeof(sched_param)},
    {.call = SYS_sched_getparam, .output = 1, .size = sizeof(sched_param)},
    {.call = SYS_sched_setparam, .input = 1, .size = sizeof(sched_param)},
}};

bool is_on_clock(const procview::Adjustment& adjustment) {
  return adjustment.call == SYS_clock_gettime || adjustment.call == SYS_clock_getres;
}

// No address of the caller's reaches the kernel. A null one stays null.
procview::Outcome make_call(procview::Adjustment adjustment, pid_t real_pid) {
  const CallShape* shape = CallShape::of(adjustment.call);
  if (shape == nullptr) return {-EPERM};
  procview::Outcome outcome;
  auto& arguments = adjustment.arguments;
  const auto point_to = [&, size = shape->size_in(adjustment)](int index, std::string& bytes) {
    if (index < 0 || arguments.at(index) == 0) return;
    bytes.resize(size);
    arguments.at(index) = reinterpret_cast<std::uint64_t>(bytes.data());
    if (shape->size == 0) arguments[1] = size;
  };
  point_to(shape->input, adjustment.input);
  point_to(shape->output, outcome.output);
  // The ID of a CPU clock holds the complement of a PID, above its kind.
  arguments.at(shape->pid) =
      is_on_clock(adjustment) ? ~real_pid * 8 + static_cast<int>(arguments[0] % 4) : real_pid;
  outcome.result = syscall(adjustment.call, arguments[0], arguments[1], arguments[2], arguments[3]);
  if (outcome.result < 0) return {-errno};
  if (adjustment.call == SYS_sched_getaffinity) outcome.output.resize(outcome.result);
  return outcome;
}

bool would_stop(const Thread& thread, int signal) {
  if (!is_signal(signal) || default_action(signal) != DefaultAction::stop) return false;
  const procfs::ThreadStatus status = procfs::status(thread.tracee.tid());
  return ((status.caught | status.ignored | status.blocked | thread.awaited_signals) & bit_of(signal)) == 0;
}

// "lock:\t1: POSIX  ADVISORY  WRITE 42 00:2f:7 0 EOF". Only the process's own record locks are shown.
bool has_lock(const Process& process, std::string_view path_end, bool only_for_writing) {
  const pid_t pid = process.real_pid();
  for (const int fd : procfs::numbers_in(pid, "fd")) {
    const std::string path = procfs::read_link(pid, fmt::format("fd/{}", fd));
    if (path.size() < procview::Adjustment::longest_input ? path != path_end : !path.ends_with(path_end))
      continue;
    const std::string info = procfs::read(pid, fmt::format("fdinfo/{}", fd));
    for (const std::string_view line : procfs::split(info, '\n')) {
      if (line.find(" POSIX ") != line.npos && (!only_for_writing || line.find(" WRITE ") != line.npos))
        return true;
    }
    const auto file = procfs::inode_behind(pid, fd);
    if (file && process.services().unlisted_locks.has(*file, pid)) return true;
  }
  return false;
}

std::int64_t place_of_last_used(std::vector<std::uint64_t> inodes, const std::set<std::uint64_t>& used) {
  while (!inodes.empty() && !used.contains(inodes.back())) inodes.pop_back();
  return std::ssize(inodes);
}

// The agent holds files for shells, and for processes on other nodes.
std::int64_t last_file_open_on_node(const Services& services, const procview::Adjustment& question) {
  const auto inodes = decode<std::vector<std::uint64_t>>(question.input);
  std::set<std::uint64_t> used;
  for (const procfs::Inode& file : services.open_files()) used.insert(file.number);
  return inodes ? place_of_last_used(*inodes, used) : -EINVAL;
}

std::int64_t last_file_in_use(const Process& process, std::vector<std::uint64_t> inodes) {
  std::set<std::uint64_t> used;
  const auto note = [&](pid_t tid, int fd) {
    if (const auto file = procfs::inode_behind(tid, fd)) used.insert(file->number);
  };
  // One look can miss a descriptor that is getting another number.
  for (int look = 0; look < 2; ++look) {
    if (!look_at_descriptors(process, note)) return -EAGAIN;
  }
  for (const procfs::Mapping& mapping : procfs::brief_mappings(process.real_pid()))
    used.insert(mapping.inode);
  return place_of_last_used(std::move(inodes), used);
}

procview::Outcome make_on(Process& process, const procview::Adjustment& adjustment) {
  if (adjustment.call == who_has_files) {
    const auto inodes = decode<std::vector<std::uint64_t>>(adjustment.input);
    return {inodes ? last_file_in_use(process, *inodes) : -EINVAL};
  }
  if (adjustment.call == who_has_lock) {
    const bool has_it = process.self().pid().number != adjustment.arguments[1] &&
                        has_lock(process, adjustment.input, adjustment.arguments[0] == F_RDLCK);
    return {has_it ? process.self().pid().number : 0};
  }
  if (adjustment.call == who_has_real_pid) {
    const bool has_it = std::cmp_equal(adjustment.arguments[0], process.real_pid()) &&
                        adjustment.input == procview::this_machine();
    return {has_it ? process.self().pid().number : 0};
  }
  const std::uint32_t pid = process.self().pid().number;
  const Thread* named = process.find_thread(adjustment.thread != 0 ? adjustment.thread : pid);
  if (adjustment.call == who_has_thread)
    return {named != nullptr && pid != adjustment.arguments[0] ? pid : 0};
  if (named == nullptr) return {-ESRCH};
  if (adjustment.call == signal_thread) {
    const std::optional<SignalInfo> info = decode<SignalInfo>(adjustment.input);
    if (!info || (info->signal != 0 && !is_signal(info->signal))) return {-EINVAL};
    return {would_stop(*named, info->signal) ? 1 : -process.signals().send_to(*named, *info)};
  }
  procview::Outcome outcome = make_call(adjustment, named->tracee.tid());
  for (const auto& thread : std::span(process.threads()).subspan(1)) {
    if (!adjustment.is_for_every_thread) break;
    if (const auto more = make_call(adjustment, thread->tracee.tid()); more.result != -ESRCH)
      outcome.merge(more);
  }
  if (adjustment.call == SYS_clock_gettime && outcome.output.size() == sizeof(timespec)) {
    constexpr std::uint64_t clock_of_user_time = 1;
    const Usage& before = process.accounts.before_moves;  // A move starts the real clocks again.
    timespec time{};
    std::memcpy(&time, outcome.output.data(), sizeof time);
    const Duration total = time.tv_sec * 1s + time.tv_nsec * 1ns + before.user_us * 1us +
                           (adjustment.arguments[0] % 4 == clock_of_user_time ? 0 : before.system_us) * 1us;
    time = {total / 1s, (total % 1s).count()};
    std::memcpy(outcome.output.data(), &time, sizeof time);
  }
  return outcome;
}

}  // namespace

const CallShape* CallShape::of(long call) {
  const auto* found = std::ranges::find(shapes, call, &CallShape::call);
  return found == shapes.end() ? nullptr : found;
}

std::uint64_t CallShape::size_in(const procview::Adjustment& adjustment) const {
  if (size != 0) return size;
  return std::min<std::uint32_t>(adjustment.arguments[1], procview::Adjustment::longest_input);
}

Adjustments::Adjustments(Services& services) : services_(services) {
  agent::Channel& channel = services.agent.channel();
  channel.on<procview::Adjusted>(std::bind_front(&Adjustments::take_reply, this));
  channel.on<procview::Adjust>(std::bind_front(&Adjustments::adjust, this));
}

Adjustments::Reply Adjustments::start(procview::Ask ask, std::function<void()> on_reply) {
  auto reply = std::make_shared<Reply::element_type>();
  ++last_id_;
  awaited_[last_id_] = {reply, std::move(on_reply)};
  ask.id = last_id_;
  services_.agent.channel().send(ask);
  return reply;
}

void Adjustments::take_reply(procview::Adjusted adjusted) {
  const auto awaited = awaited_.extract(adjusted.id);
  const Reply reply = awaited ? awaited.mapped().reply.lock() : nullptr;
  if (reply == nullptr) return;
  *reply = std::move(adjusted);
  awaited.mapped().on_reply();
}

std::optional<procview::Outcome> Adjustments::make_here(std::uint32_t pid,
                                                        const procview::Adjustment& adjustment) const {
  for (const auto& [self, process] : services_.processes) {
    if (self->pid().number == pid && process->is_settled()) return make_on(*process, adjustment);
  }
  return std::nullopt;
}

// With no outcome, the daemon looks for the processes again. So a call on several must do no harm if it is
// repeated.
void Adjustments::adjust(const procview::Adjust& order) const {
  std::optional<procview::Outcome> all;
  if (order.adjustment.call == who_has_files) all = {last_file_open_on_node(services_, order.adjustment)};
  for (const std::uint32_t pid : order.pids) {
    std::optional<procview::Outcome> one = make_here(pid, order.adjustment);
    if (one && all) one->merge(*all);
    all = std::move(one);
    if (!all) break;
  }
  services_.agent.channel().send(procview::Portrayed{order.id, {}, all});
}

}  // namespace vproc::native

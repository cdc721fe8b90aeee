#include "native/process/adjustments.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "native/process/process.h"

namespace vproc::native {
namespace {

constexpr std::array<CallShape, 9> shapes{{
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
  arguments.at(shape->pid) = real_pid;
  outcome.result = syscall(adjustment.call, arguments[0], arguments[1], arguments[2], arguments[3]);
  if (outcome.result < 0) return {-errno};
  if (adjustment.call == SYS_sched_getaffinity) outcome.output.resize(outcome.result);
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

Adjustments::Reply Adjustments::start(std::uint32_t pid, procview::Adjustment adjustment,
                                      std::function<void()> on_reply) {
  auto reply = std::make_shared<Reply::element_type>();
  ++last_id_;
  awaited_[last_id_] = {reply, std::move(on_reply)};
  services_.agent.channel().send(procview::Ask{last_id_, pid, std::move(adjustment)});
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
    if (self->pid().number == pid && process->is_settled()) return make_call(adjustment, process->real_pid());
  }
  return std::nullopt;
}

// With no outcome, the daemon looks for the process again.
void Adjustments::adjust(const procview::Adjust& order) const {
  services_.agent.channel().send(procview::Portrayed{order.id, {}, make_here(order.pid, order.adjustment)});
}

}  // namespace vproc::native

#include "native/process/pump_holders.h"

#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native {
namespace {

std::string part_written_by(const Thread& thread, const Proxy& terminal) {
  return thread.has_unhandled_return() ? calls::part_written(thread.tracee, terminal) : "";
}

}  // namespace

// A thread that a file server keeps, or that has ended ahead of its process, does not stop. Nor does it
// write. One that has stopped is awaited until we have heard of that, since its write may have to be undone.
bool Interruptions::are_over() {
  constexpr int quick_looks = 8, looks_at_the_stopped = 256;
  const bool is_slow = ++looks_ > quick_looks;
  std::erase_if(threads_, [&](const auto& thread) {
    if (thread.second.expired() || !is_slow) return thread.second.expired();
    const char state = procfs::status(thread.first).state;
    return state == 't' ? looks_ > looks_at_the_stopped : state != 'R' && state != 'S';
  });
  return threads_.empty();
}

PumpHolders::PumpHolders(const Services& services, PumpId pump) : pump_(pump) {
  for (const auto& [self, process] : services.processes) {
    if (process->pumps.held.contains(pump)) all_.push_back(process);
  }
}

bool PumpHolders::hold_kernel_pipe() const {
  return std::ranges::any_of(all_, [](Process* holder) { return holder->holds_kernel_pipe(); });
}

bool PumpHolders::may_influence(const PumpHolders& others) const {
  const auto holds_both = [&](const Process* holder) { return holder->pumps.held.contains(others.pump_); };
  return std::ranges::any_of(all_, holds_both) || (hold_kernel_pipe() && others.hold_kernel_pipe());
}

void PumpHolders::name_in(bridge::WroteBehind& output) const {
  const std::size_t named = std::min(all_.size(), bridge::WroteBehind::most_others);
  for (std::size_t i = 1; i < named; ++i) output.others.push_back(all_[i]->self().key());
  if (named != 0) output.writer = all_.front()->self().key();
  output.is_shared = named < all_.size() || hold_kernel_pipe();
}

// /proc gives "running", or the call's number and then its arguments.
PumpHolders::Sleeper PumpHolders::seek_sleeper(const procfs::Inode& pipe) const {
  constexpr std::array writes{SYS_write, SYS_writev, SYS_pwritev2};
  Sleeper sleeper = Sleeper::none;
  for (const Process* holder : all_) {
    for (const auto& thread : holder->threads()) {
      if (holder->is_starting() || thread->is_in_hand()) continue;
      const pid_t tid = thread->tracee.tid();
      const std::string call = holder->may_be_executing() ? "" : procfs::read(tid, "syscall");
      if (call.empty() || call.starts_with("running")) sleeper = Sleeper::possible;
      const std::uint64_t number = procfs::field(call, "");
      const auto fd = static_cast<int>(procfs::field(call, " 0x", 16));
      if (number == SYS_io_submit ||
          (std::ranges::count(writes, number) != 0 && procfs::inode_behind(tid, fd) == pipe))
        return Sleeper::found;
    }
  }
  return sleeper;
}

Interruptions PumpHolders::interrupt() const {
  Interruptions interruptions;
  for (const Process* holder : all_) {
    for (const auto& thread : holder->threads()) {
      if (holder->is_starting()) break;
      const auto token = std::make_shared<bool>();
      thread->leave_kernel(token);
      interruptions.add(thread->tracee.tid(), token);
    }
  }
  return interruptions;
}

bool PumpHolders::may_be_cut_short(const Proxy& terminal) const {
  const auto may_be = [&](const auto& thread) {
    return thread->is_in_hand() ? !part_written_by(*thread, terminal).empty()
                                : thread->tracee.is_interrupted();
  };
  return std::ranges::any_of(
      all_, [&](const Process* holder) { return std::ranges::any_of(holder->threads(), may_be); });
}

std::size_t PumpHolders::undo_last_write(const Proxy& terminal, std::string_view output) const {
  for (const Process* holder : all_) {
    for (const auto& thread : holder->threads()) {
      const std::string part = part_written_by(*thread, terminal);
      if (part.empty() || !output.ends_with(part)) continue;
      Registers registers = thread->tracee.registers();
      registers.set_result(restart_always);
      thread->tracee.set_registers(registers);
      thread->tracee.interrupt();  // Only in its signal path does the kernel understand that result.
      return part.size();
    }
  }
  return 0;
}

void PumpHolders::forget_steps() const {
  for (Process* holder : all_) holder->pumps.steps = 0;
}

void PumpHolders::wake() const {
  for (const Process* holder : all_) holder->self().wake();
}

}  // namespace vproc::native

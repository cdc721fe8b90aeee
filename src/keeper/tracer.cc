#include "keeper/tracer.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "keeper/traps.h"
#include "native/trace/procfs.h"
#include "os/quiet_thread.h"

namespace vproc::keeper {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int call_stop = SIGTRAP | 0x80;

__ptrace_syscall_info call_info_of(pid_t tid) {
  __ptrace_syscall_info info{};
  ptrace(PTRACE_GET_SYSCALL_INFO, tid, sizeof info, &info);
  return info;
}

}  // namespace

Tracer::Tracer(Guards guards) : guards_(std::move(guards)), bell_(eventfd(0, EFD_NONBLOCK)) {
  sigset_t children;
  sigemptyset(&children);
  sigaddset(&children, SIGCHLD);
  stops_ = os::Fd(signalfd(-1, &children, SFD_NONBLOCK));
}

bool Tracer::seize(pid_t process) {
  constexpr long options = PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK |
                           PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL;
  first_ = process;
  return stops_ && bell_ && ptrace(PTRACE_SEIZE, process, nullptr, options) == 0;
}

void Tracer::run() {
  for (;;) {
    const Instant review_at = guards_.next_review();
    const Duration left = std::clamp<Duration>(review_at - Clock::now(), 0s, 1h);
    std::array<pollfd, 2> watched{{{stops_.get(), POLLIN}, {bell_.get(), POLLIN}}};
    poll(watched.data(), watched.size(), static_cast<int>((left + 999us) / 1ms));
    if (watched[1].revents != 0) take_finished();
    if (watched[0].revents != 0 && !take_stops()) return;
    if (Clock::now() >= review_at) guards_.review(processes());
  }
}

// False once nothing is traced. Linux gives stops in a fixed order, so all are taken before any thread goes
// on, or the first few could keep the rest waiting.
bool Tracer::take_stops() {
  signalfd_siginfo taken{};
  std::ignore = read(stops_.get(), &taken, sizeof taken);
  std::vector<std::pair<pid_t, int>> stops;
  pid_t tid = 0;
  for (int status = 0; (tid = waitpid(-1, &status, WNOHANG | __WALL)) > 0;) stops.emplace_back(tid, status);
  for (const auto& [stopped, status] : stops) on_stop(stopped, status);
  return tid == 0;
}

Tracer::Thread& Tracer::thread_of(pid_t tid) {
  const auto [entry, is_new] = threads_.try_emplace(tid);
  if (is_new) {
    entry->second.process =
        static_cast<pid_t>(native::procfs::field(native::procfs::read(tid, "status"), "Tgid:"));
    entry->second.is_nested = native::procfs::inner_ids(tid).size() > 1;
    entry->second.serial = ++serials_;
  }
  return entry->second;
}

void Tracer::on_stop(pid_t tid, int status) {
  if (!WIFSTOPPED(status)) return on_end(tid, status);
  const int signal = WSTOPSIG(status), event = status >> 16;
  if (event == PTRACE_EVENT_SECCOMP) return on_trap(tid);
  if (event == 0) return signal == call_stop ? on_call_stop(tid) : on_signal(tid, signal);
  if (event != PTRACE_EVENT_STOP) return on_event(tid, event);
  if (signal == SIGTRAP) return resume(tid);
  ptrace(PTRACE_LISTEN, tid, nullptr, 0);  // Its process is stopped.
}

void Tracer::on_end(pid_t tid, int status) {
  const auto ended = threads_.extract(tid);
  if (tid == first_) first_ = 0;
  if (status == SIGKILL && first_ != 0 && ended && ended.mapped().process == tid && !ended.mapped().is_nested)
    guards_.on_killed();
}

// A child is known before its parent can close what it has passed on.
void Tracer::on_event(pid_t tid, int event) {
  unsigned long other = 0;
  if (ptrace(PTRACE_GETEVENTMSG, tid, nullptr, &other) != 0) return;
  const auto others_tid = static_cast<pid_t>(other);
  if (event == PTRACE_EVENT_EXEC) {
    threads_.erase(others_tid);
    threads_.erase(tid);
  } else if (thread_of(others_tid).process == 0) {
    threads_.erase(others_tid);  // It has ended already.
  }
  resume(tid);
}

void Tracer::on_trap(pid_t tid) {
  const __ptrace_syscall_info trap = call_info_of(tid);
  if (trap.op != PTRACE_SYSCALL_INFO_SECCOMP) return;  // It has been killed.
  decide(tid, [this, tid, call = call_in(trap)](Haste haste) { return guards_.rule(tid, call, haste); });
}

void Tracer::on_call_stop(pid_t tid) {
  Thread& thread = thread_of(tid);
  if (thread.cut_call.is_being_made()) thread.cut_call.on_call_stop(tid);
  if (!thread.after) return resume(tid);
  const __ptrace_syscall_info stop = call_info_of(tid);
  if (stop.op != PTRACE_SYSCALL_INFO_EXIT) return;
  decide(tid, [after = std::exchange(thread.after, nullptr), result = stop.exit.rval](Haste haste) {
    return after(result, haste) ? std::optional(Ruling()) : std::nullopt;
  });
}

// The frame's process 1 passes on the job's signals. The machine's processes have no ID there, but nor has
// the sender of a signal into a nested namespace.
void Tracer::on_signal(pid_t tid, int signal) {
  siginfo_t sent{};
  if (ptrace(PTRACE_GETSIGINFO, tid, nullptr, &sent) == 0 && sent.si_code == SI_USER && sent.si_pid <= 1)
    guards_.on_signal_from_outside(tid, signal, sent.si_pid == 1 || thread_of(tid).is_nested);
  thread_of(tid).cut_call.on_signal(tid, signal);
  resume(tid, signal);
}

void Tracer::decide(pid_t tid, const std::function<std::optional<Ruling>(Haste)>& guard) {
  if (std::optional<Ruling> ruling = guard(Haste::at_once)) return follow(tid, std::move(*ruling));
  const auto work = [this, tid, serial = thread_of(tid).serial, guard] {
    Ruling ruling = *guard(Haste::may_wait);
    const std::scoped_lock lock(mutex_);
    finished_.push_back({tid, serial, std::move(ruling)});
    eventfd_write(bell_.get(), 1);
  };
  if (!os::start_quiet_thread(work)) work();
}

void Tracer::take_finished() {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  std::unique_lock lock(mutex_);
  std::vector<Finished> all = std::exchange(finished_, {});
  lock.unlock();
  for (Finished& finished : all) {
    const auto thread = threads_.find(finished.tid);
    if (thread != threads_.end() && thread->second.serial == finished.serial)
      follow(finished.tid, std::move(finished.ruling));
  }
}

void Tracer::follow(pid_t tid, Ruling ruling) {
  if (native::Registers call{}; ruling.error != 0 && ptrace(PTRACE_GETREGS, tid, nullptr, &call) == 0) {
    call.set_call(native::Registers::no_call);
    call.set_result(-ruling.error);
    ptrace(PTRACE_SETREGS, tid, nullptr, &call);
  }
  thread_of(tid).after = std::move(ruling.after);
  resume(tid);
}

void Tracer::resume(pid_t tid, int signal) {
  const Thread& thread = thread_of(tid);
  ptrace(thread.after || thread.cut_call.is_being_made() ? PTRACE_SYSCALL : PTRACE_CONT, tid, nullptr,
         signal);
}

Processes Tracer::processes() const {
  Processes all;
  for (const auto& [tid, thread] : threads_) all[thread.process].push_back(tid);
  return all;
}

}  // namespace vproc::keeper

#include "native/trace/tracee.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include "native/trace/procfs.h"
#include "native/trace/tracer.h"

namespace vproc::native {
namespace {

constexpr std::size_t most_extended_state = 16 << 10;
// A thread that computes between its calls is better off on a processor of its own.
constexpr unsigned quick_questions_to_share = 1;

iovec remote(Address at, std::size_t size) { return {reinterpret_cast<void*>(at), size}; }

bool write_memory(pid_t tid, Address at, std::string_view bytes) {
  const iovec here{const_cast<char*>(bytes.data()), bytes.size()};
  const iovec there = remote(at, bytes.size());
  return process_vm_writev(tid, &here, 1, &there, 1, 0) == std::ssize(bytes);
}

}  // namespace

bool read_memory(pid_t tid, Address at, std::span<char> into) {
  const iovec here{into.data(), into.size()};
  const iovec there = remote(at, into.size());
  return process_vm_readv(tid, &here, 1, &there, 1, 0) == std::ssize(into);
}

Usage usage_in(const rusage& used) {
  const auto microseconds = [](const timeval& time) -> std::uint64_t {
    return time.tv_sec * 1'000'000 + time.tv_usec;
  };
  const auto count = [](long number) { return static_cast<std::uint64_t>(number); };
  return {microseconds(used.ru_utime),
          microseconds(used.ru_stime),
          count(used.ru_maxrss),
          {count(used.ru_minflt), count(used.ru_majflt), count(used.ru_inblock), count(used.ru_oublock),
           count(used.ru_nvcsw), count(used.ru_nivcsw)}};
}

Tracee::Tracee(Tracer& tracer, const ThreadGroup& group, pid_t tid, std::function<void(const Stop&)> on_stop)
    : tracer_(tracer), group_(group), tid_(tid), on_stop_(std::move(on_stop)) {
  tracer_.add(*this);
}

Tracee::~Tracee() { tracer_.remove(*this); }

void Tracee::resume(int signal) const {
  procfs::forget_still(tid_);
  answered_at_ = std::chrono::steady_clock::now();
  is_interrupted_ = false;
  ptrace(PTRACE_CONT, target(), nullptr, static_cast<long>(signal));
}

void Tracee::resume_to_call_boundary(int signal) const {
  procfs::forget_still(tid_);
  is_interrupted_ = false;
  ptrace(PTRACE_SYSCALL, target(), nullptr, static_cast<long>(signal));
}

void Tracee::await_sigcont() const {
  is_interrupted_ = false;
  ptrace(PTRACE_LISTEN, target(), nullptr, nullptr);
}

void Tracee::interrupt() const {
  was_disturbed_ = true;
  is_interrupted_ = ptrace(PTRACE_INTERRUPT, target(), nullptr, nullptr) == 0;
}

void Tracee::answer(std::optional<long> result) {
  answered_at_ = std::chrono::steady_clock::now();
  tracer_.listeners().answer(std::exchange(last_stop_.question, {}), result,
                             quick_questions_ >= quick_questions_to_share);
}

void Tracee::on_collected(Stop::Kind kind) {
  is_reaped_ |= kind == Stop::Kind::ended;
  is_replaced_ |= kind == Stop::Kind::executed;
}

void Tracee::report(const Stop& stop) {
  if (stop.kind == Stop::Kind::parked || stop.kind == Stop::Kind::signalled) was_disturbed_ = false;
  if (stop.kind == Stop::Kind::executed) is_replaced_ = false;
  if (stop.kind == Stop::Kind::asked) {
    const bool is_quick = std::chrono::steady_clock::now() - answered_at_ < Listeners::quick;
    quick_questions_ = is_quick ? quick_questions_ + 1 : 0;
  }
  is_exiting_ = stop.kind == Stop::Kind::exiting;
  if (is_exiting_) return on_stop_(stop);
  last_stop_ = stop;
  if (stop.kind == Stop::Kind::asked && stopped_.has_waiter())
    return answer({});  // We have injected the call.
  if (stop.kind != Stop::Kind::ended && stopped_.notify()) return;
  const auto on_stop = on_stop_;  // It may destroy this object.
  on_stop(stop);
}

Registers Tracee::registers() const {
  if (last_stop_.kind == Stop::Kind::asked) return last_stop_.question.registers;
  Registers registers{};
  registers.set_call(Registers::no_call);
  ptrace(PTRACE_GETREGS, target(), nullptr, &registers);
  return registers;
}

void Tracee::set_registers(const Registers& registers) const {
  ptrace(PTRACE_SETREGS, target(), nullptr, &registers);
}

std::string Tracee::extended_state() const {
  std::string state(most_extended_state, '\0');
  iovec buffer{state.data(), state.size()};
  ptrace(PTRACE_GETREGSET, target(), long{NT_X86_XSTATE}, &buffer);
  state.resize(buffer.iov_len);
  return state;
}

bool Tracee::set_extended_state(std::string state) const {
  iovec buffer{state.data(), state.size()};
  return ptrace(PTRACE_SETREGSET, target(), long{NT_X86_XSTATE}, &buffer) == 0;
}

SignalMask Tracee::blocked() const {
  SignalMask mask = 0;
  ptrace(PTRACE_GETSIGMASK, target(), sizeof mask, &mask);
  return mask;
}

void Tracee::set_blocked(SignalMask mask) const { ptrace(PTRACE_SETSIGMASK, target(), sizeof mask, &mask); }

siginfo_t Tracee::signal_info() const {
  siginfo_t info{};
  ptrace(PTRACE_GETSIGINFO, target(), nullptr, &info);
  return info;
}

void Tracee::set_signal_info(const siginfo_t& info) const {
  ptrace(PTRACE_SETSIGINFO, target(), nullptr, &info);
}

std::vector<siginfo_t> Tracee::pending_signals(bool of_process) const {
  std::vector<siginfo_t> pending;
  __ptrace_peeksiginfo_args which{
      .off = 0, .flags = of_process ? unsigned{PTRACE_PEEKSIGINFO_SHARED} : 0U, .nr = 1};
  for (siginfo_t info{}; ptrace(PTRACE_PEEKSIGINFO, target(), &which, &info) == 1; ++which.off) {
    pending.push_back(info);
  }
  return pending;
}

void Tracee::watch_exit(bool watches) const {
  ptrace(PTRACE_SETOPTIONS, target(), nullptr, trace_options | (watches ? PTRACE_O_TRACEEXIT : 0));
}

bool Tracee::write_code(Address at, std::string_view bytes) const {
  for (std::size_t done = 0; done < bytes.size(); done += sizeof(long)) {
    long word = 0;
    bytes.copy(reinterpret_cast<char*>(&word), sizeof word, done);
    if (ptrace(PTRACE_POKETEXT, target(), at + done, word) != 0) return false;
  }
  return true;
}

// The kernel holds the stack to the limit of whoever makes it grow, so we take on the program's meanwhile.
void Tracee::grow_stack_to(Address at) const {
  rlimit ours{}, programs{};
  getrlimit(RLIMIT_STACK, &ours);
  if (prlimit(target(), RLIMIT_STACK, nullptr, &programs) != 0) programs = ours;
  const rlimit borrowed{std::clamp(programs.rlim_cur, ours.rlim_cur, ours.rlim_max), ours.rlim_max};
  setrlimit(RLIMIT_STACK, &borrowed);
  ptrace(PTRACE_PEEKDATA, target(), at, nullptr);
  setrlimit(RLIMIT_STACK, &ours);
}

// Threads that exit mostly do so together, and then none of them holds the lock for long.
bool Tracee::may_be_slow(Address at, std::size_t size, bool writes) const {
  if (at < page_size || size == 0) return false;
  return (!is_exiting_ && group_.is_memory_contended()) ||
         !tracer_.page_map().is_at_hand(tid_, at, size, writes);
}

bool Tracee::read(Address at, std::span<char> into) const {
  if (!may_be_slow(at, into.size(), false)) return read_at_once(at, into);
  const auto bytes = std::make_shared<std::string>(into.size(), '\0');
  if (!strand().call_on_thread([tid = target(), at, bytes] { return read_memory(tid, at, *bytes); }))
    return false;
  bytes->copy(into.data(), into.size());
  return true;
}

bool Tracee::write(Address at, std::string_view bytes) const {
  if (!may_be_slow(at, bytes.size(), true)) return write_at_once(at, bytes);
  return strand().call_on_thread(
      [tid = target(), at, own = std::string(bytes)] { return write_memory(tid, at, own); });
}

bool Tracee::read_at_once(Address at, std::span<char> into) const { return read_memory(target(), at, into); }

bool Tracee::write_at_once(Address at, std::string_view bytes) const {
  return write_memory(target(), at, bytes);
}

}  // namespace vproc::native

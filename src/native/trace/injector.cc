#include "native/trace/injector.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <xxhash.h>

#include <algorithm>

// Runs the RemoteCalls at %rbx until one fails or is getpgrp. The filter traps that, which so ends the run;
// an int3 would reset the program's handler for SIGTRAP.
asm(R"(
  .pushsection .rodata
  .globl vproc_call_loop, vproc_call_loop_end
vproc_call_loop:
  mov (%rbx), %rax
  mov 8(%rbx), %rdi
  mov 16(%rbx), %rsi
  mov 24(%rbx), %rdx
  mov 32(%rbx), %r10
  mov 40(%rbx), %r8
  mov 48(%rbx), %r9
  syscall
  mov %rax, 56(%rbx)
  add $64, %rbx
  cmp $-4096, %rax
  jbe vproc_call_loop
  mov $111, %eax
  syscall
vproc_call_loop_end:
  .popsection
)");
extern "C" const char vproc_call_loop[], vproc_call_loop_end[];

namespace vproc::native {
namespace {

static_assert(sizeof(RemoteCall) == 64 && SYS_getpgrp == 111, "the loop relies on these");

bool is_error(long result) { return result < 0 && result > -4096; }

// The fence's SIGSTOP can be dropped: the tracee runs none of its own code until the agent lets it go.
void refuse_if_faulted(const Tracee& tracee) {
  const Stop& stop = tracee.last_stop();
  if (stop.kind == Stop::Kind::signalled && stop.signal != SIGSTOP) {
    throw Refusal(fmt::format("it got SIG{} while it was being handled", signal_name(stop.signal)));
  }
}

}  // namespace

Address CallTable::put_bytes(std::string_view bytes) {
  const Address at = base_ + data_.size();
  data_.append(bytes);
  data_.resize((data_.size() + 16) & ~std::size_t{15});
  return at;
}

Injector::Injector(const Tracee& tracee, const std::vector<procfs::Mapping>& mappings) {
  const auto vdso = std::ranges::find(mappings, "[vdso]", &procfs::Mapping::name);
  std::string text(vdso == mappings.end() ? 0 : vdso->size(), '\0');
  if (text.empty() || !tracee.read_at_once(vdso->start, text) ||
      (instruction_offset_ = text.find("\x0f\x05")) == text.npos) {
    throw Refusal("its memory cannot be read, or it has no vDSO");
  }
  vdso_ = vdso->start;
  vdso_hash_ = XXH3_64bits(text.data(), text.size());
}

Task Injector::map_scratch(Tracee& tracee, Address where) {
  auto map = RemoteCall::to(
      SYS_mmap, where, scratch_size, PROT_READ | PROT_WRITE | PROT_EXEC,
      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (where != 0 ? MAP_FIXED_NOREPLACE : 0), -1, 0);
  co_await call(tracee, map);
  if (is_error(map.result)) {
    throw Refusal(fmt::format("cannot map memory in it: {}", std::strerror(static_cast<int>(-map.result))));
  }
  scratch_ = map.result;
  tracee.write_at_once(scratch_, {vproc_call_loop, vproc_call_loop_end});
}

Task Injector::unmap_scratch(Tracee& tracee) {
  auto unmap = RemoteCall::to(SYS_munmap, scratch_, scratch_size);
  if (scratch_ != 0 && tracee.last_stop().kind == Stop::Kind::trapped) {
    Registers registers = tracee.registers();  // The call that ended a run becomes this one.
    registers.set_call(unmap.number);
    for (const int i : {0, 1}) registers.set_arg(i, unmap.arguments.at(i));
    tracee.set_registers(registers);
  } else if (scratch_ != 0) {
    co_await call(tracee, unmap);
  }
  scratch_ = 0;
  co_await park(tracee);
}

Task Injector::run(Tracee& tracee, CallTable& table) const {
  table.add("", SYS_getpgrp);
  const Address calls_at = table.base_ + table.data_.size();
  const std::span calls(reinterpret_cast<char*>(table.calls_.data()),
                        table.calls_.size() * sizeof(RemoteCall));
  if (calls_at + calls.size() > spare_pages() || !tracee.write_at_once(table.base_, table.data_) ||
      !tracee.write_at_once(calls_at, {calls.data(), calls.size()})) {
    throw Refusal("it has too many mappings or signals");
  }
  Registers registers = tracee.registers();
  registers.rip = scratch_;
  registers.rbx = calls_at;
  registers.set_call(Registers::no_call);
  tracee.set_registers(registers);
  do {
    tracee.resume();
    co_await tracee.next_stop();
    refuse_if_faulted(tracee);
  } while (tracee.last_stop().kind != Stop::Kind::trapped || tracee.registers().call() != SYS_getpgrp);

  tracee.read_at_once(table.base_, table.data_);
  tracee.read_at_once(calls_at, calls);
  for (std::size_t i = 0; i < table.calls_.size(); ++i) {
    if (!is_error(table.result(i))) continue;
    throw Refusal(
        fmt::format("{}: {}", table.purposes_[i], std::strerror(static_cast<int>(-table.result(i)))));
  }
  for (const auto& [call, size] : table.sizes_) {
    if (std::cmp_not_equal(table.result(call), size))
      throw Refusal(fmt::format("{}: {}", table.purposes_[call], std::strerror(ENOSPC)));
  }
}

Task Injector::call(Tracee& tracee, RemoteCall& call) const {
  if (tracee.last_stop().kind == Stop::Kind::trapped)
    co_await park(tracee);  // Or we would see that call's exit.
  Registers registers = tracee.registers();
  registers.rip = vdso_ + instruction_offset_;
  registers.set_call(Registers::no_call);
  registers.set_result(call.number);
  for (int i = 0; i < std::ssize(call.arguments); ++i) registers.set_arg(i, call.arguments.at(i));
  tracee.set_registers(registers);
  co_await finish_call(tracee);  // Its entry.
  co_await finish_call(tracee);
  call.result = tracee.registers().result();
}

Task Injector::finish_call(Tracee& tracee) {
  using enum Stop::Kind;
  do {
    tracee.resume_to_call_boundary();
    co_await tracee.next_stop();
    refuse_if_faulted(tracee);
  } while (tracee.last_stop().kind != call_boundary && tracee.last_stop().kind != cloned);
}

Task Injector::park(Tracee& tracee) {
  while (tracee.last_stop().kind != Stop::Kind::parked) {
    tracee.interrupt();
    tracee.resume();
    co_await tracee.next_stop();
  }
}

}  // namespace vproc::native

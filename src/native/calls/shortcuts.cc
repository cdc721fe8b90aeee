// A filter cannot tell a proxy from a real descriptor, nor be taken away. So a program that keeps being
// trapped for real descriptors gets a *shortcut*: glibc's read or write first jumps to a routine that asks
// the kernel what the descriptor is, and lets the call by the filter if it cannot be a proxy, or is
// one that has become a conduit. Some kernels
// call a signalfd a regular file, so a program that makes one loses its shortcuts.
//
// Invariant: a descriptor does not change between that look and the call. The process has one thread and its
// own table, and it loses its pass whenever it stops for a signal or a move.
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"

// Runs in place of the function's first instruction, which tests whether the program has only one thread. It
// keeps no state, so a fork or a move needs no help from us. The last three words are filled in for each
// copy.
asm(R"(
  .pushsection .rodata
  .globl vproc_shortcut, vproc_shortcut_end
  .balign 8
vproc_shortcut:
  push %rsi
  push %rdx
  sub $256, %rsp            # A struct statx.
  xor %r9d, %r9d
.Llook:
  mov %edi, %edi
  movabs $0x7670726f00000000, %rax
  or %rax, %rdi             # The pass is taken before the look, so that losing it undoes both.
  mov $1032, %esi           # F_GETPIPE_SZ
  mov $72, %eax             # fcntl
  syscall
  cmp $8192, %rax
  jg .Lpipe
  cmp $4096, %rax
  jge .Ldoubtful            # A proxy that is a pipe holds one page, or two.
  lea .Lno_path(%rip), %rsi
  mov $0x5000, %edx         # AT_EMPTY_PATH | AT_STATX_DONT_SYNC
  mov $1, %r10d             # STATX_TYPE
  mov %rsp, %r8
  mov $332, %eax            # statx
  syscall
  test %rax, %rax
  jnz .Ldoubtful
  movzwl 28(%rsp), %eax     # stx_mode
  shr $12, %eax
  cmp $6, %eax              # A block device.
  je .Lreal
  cmp $12, %eax             # A socket.
  je .Lreal
  cmp $2, %eax              # A character device: /dev/null and its kin have major number 1.
  jne .Lfile
  cmpl $1, 128(%rsp)        # stx_rdev_major
  je .Lreal
.Lfile:
  cmp $8, %eax              # A regular file.
  je .Lreal
.Ldoubtful:
  mov %edi, %edi
.Lreal:
  add $256, %rsp
  pop %rdx
  pop %rsi
  mov .Lflag(%rip), %rax
  cmpb $0, (%rax)
  jmp *.Lback(%rip)
.Lpipe:
  cmp $0x40000, %rax        # It may be a conduit. To wait for a page with its lock held would stop the agent,
  jl .Lreal                 # so the buffer is brought in first.
  test %r9d, %r9d
  jnz .Lreal
  mov %edi, %r9d
  mov 264(%rsp), %rdi
  mov 256(%rsp), %rsi
  cmp .Lmost(%rip), %rsi
  cmova .Lmost(%rip), %rsi
  add %rdi, %rsi
  and $-4096, %rdi
  sub %rdi, %rsi
  mov $22, %edx             # MADV_POPULATE_READ
  mov $28, %eax             # madvise
  syscall
  mov %r9d, %edi
  mov $1, %r9d
  test %rax, %rax
  jz .Llook
  jmp .Ldoubtful
.Lno_path:
  .byte 0
  .balign 8
.Lmost:
  .quad 0
.Lflag:
  .quad 0
.Lback:
  .quad 0
vproc_shortcut_end:
  .popsection
)");
extern "C" const char vproc_shortcut[], vproc_shortcut_end[];

namespace vproc::native::calls {
namespace {

using namespace std::string_view_literals;

static_assert(transfer_pass == 0x7670726f && SYS_fcntl == 72 && SYS_statx == 332 && F_GETPIPE_SZ == 1032 &&
                  SYS_madvise == 28 && Conduit::smallest == 0x40000 && sizeof(struct statx) == 256 &&
                  offsetof(struct statx, stx_mode) == 28 && offsetof(struct statx, stx_rdev_major) == 128,
              "the routine relies on these");

constexpr std::uint32_t traps_worth_a_shortcut = 32;  // They cost about as much as making one.
constexpr std::uint64_t longest_read = Conduit::largest;
constexpr Address reach = Address{1} << 30;  // Half as far as a jump can go.

// How glibc's read and write begin: `cmpb $0, flag(%rip)`, `je` to the path for several threads, the call's
// number, and `syscall`. The other path drops the pass, as it keeps only 32 bits of the descriptor.
constexpr std::size_t test_size = 7, branch_size = 2;
constexpr std::array<std::string_view, 2> call_code{"\x31\xc0\x0f\x05"sv, "\xb8\x01\0\0\0\x0f\x05"sv};

std::size_t size_up_to_call(long number) { return test_size + branch_size + call_code.at(number).size(); }

bool is_known_code(std::string_view code, long number) {
  return code.starts_with("\x80\x3d") && code.substr(test_size - 1).starts_with("\0\x74"sv) &&
         code.ends_with(call_code.at(number));
}

template <class T>
void put(std::string& code, std::size_t at, T value) {
  std::memcpy(&code[at], &value, sizeof value);
}

std::string routine_for(long number, Address entry, std::string_view code) {
  std::int32_t distance = 0;
  code.copy(reinterpret_cast<char*>(&distance), sizeof distance, 2);
  const Address back = entry + test_size;
  std::string routine(vproc_shortcut, vproc_shortcut_end);
  put(routine, routine.size() - 3 * sizeof back, number == SYS_read ? longest_read : UINT32_MAX);
  put(routine, routine.size() - 2 * sizeof back, back + distance);
  put(routine, routine.size() - sizeof back, back);
  return routine;
}

bool may_have_shortcuts(const Process& process) {
  if (process.traits.filters.logs.writable_file && !process.services().far_logs.empty()) return false;
  return process.threads().size() == 1 && !process.lineage.shares_state && !process.lineage.loan &&
         !process.traits.has_own_filter && !process.traits.uses_signalfd && !process.traits.uses_fifo;
}

// And then has the call made again.
Task make_shortcut(Syscall& call, Shortcut& shortcut, Address entry, std::string code) {
  const Address near = ((entry - reach) & ~(page_size - 1)) + call.number() * page_size;
  call.rewrite(
      RemoteCall::to(SYS_mmap, near, page_size, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  co_await call.run();
  const long page = call.result();
  call.restart();
  shortcut.is_tried = true;
  const auto distance = static_cast<std::int64_t>(page - (entry + 5));
  if (page <= 0 || !std::in_range<std::int32_t>(distance) ||
      !call.tracee.write_code(page, routine_for(call.number(), entry, code)))
    co_return;
  if (call.number() == SYS_write) call.process.services().outflow.forget_sole_writer();
  code.resize(sizeof(long));
  shortcut = {.is_tried = true, .entry = entry, .routine = static_cast<Address>(page)};
  std::memcpy(&shortcut.original, code.data(), sizeof shortcut.original);
  code[0] = '\xe9';
  put(code, 1, static_cast<std::int32_t>(distance));
  call.tracee.write_code(entry, code);
}

}  // namespace

Task count_needless_trap(Syscall& call) {
  static_assert(SYS_read == 0 && SYS_write == 1);
  if (call.number() > SYS_write) co_return;
  Shortcut& shortcut = call.process.traits.shortcuts.at(call.number());
  if (shortcut.is_tried || ++shortcut.needless_traps < traps_worth_a_shortcut) co_return;
  std::string code(size_up_to_call(call.number()), '\0');
  const Address entry = call.entry.rip - code.size();
  if (entry <= reach || !may_have_shortcuts(call.process) || !call.tracee.read(entry, code) ||
      !is_known_code(code, call.number())) {
    shortcut.needless_traps = 0;
    co_return;
  }
  if (!call.was_asked()) co_return co_await make_shortcut(call, shortcut, entry, std::move(code));
  call.thread.wants_trap = true;
  call.restart();
}

bool may_use_shortcut(const Syscall& call) {
  const Shortcut& shortcut = call.process.traits.shortcuts.at(call.number());
  return shortcut.original != 0 && call.entry.rip - shortcut.entry == size_up_to_call(call.number());
}

// The routine's page stays, since a signal's handler may have interrupted it.
void remove_shortcuts(Syscall& call) {
  for (Shortcut& shortcut : call.process.traits.shortcuts) {
    if (shortcut.original == 0) continue;
    call.tracee.write_code(shortcut.entry,
                           {reinterpret_cast<char*>(&shortcut.original), sizeof shortcut.original});
    shortcut.original = 0;
  }
}

void take_back_pass(const Process& process, const Tracee& tracee) {
  for (const long number : {SYS_read, SYS_write}) {
    const Shortcut& shortcut = process.traits.shortcuts.at(number);
    if (shortcut.routine == 0) continue;
    Registers registers = tracee.registers();
    const bool is_inside = registers.rip - shortcut.routine < page_size ||
                           registers.rip - shortcut.entry <= size_up_to_call(number);
    if (!is_inside || registers.arg(0) >> 32 != transfer_pass) continue;
    registers.set_arg(0, static_cast<std::uint32_t>(registers.arg(0)));
    tracee.set_registers(registers);
  }
}

// A proxy is known by its size. A program that was promised more room than a stream has could wait for ever.
Task resize_pipe(Syscall& call) {
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
  constexpr long capacity = 64 << 10;
  if (proxy == nullptr || !proxy->path().empty()) co_return;
  call.answer(call.int_arg(2) > capacity ? -EPERM : std::max<long>(call.int_arg(2), page_size));
}

}  // namespace vproc::native::calls

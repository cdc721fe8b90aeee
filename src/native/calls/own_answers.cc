// A program that keeps asking for its own ID, or signalling itself, is given a routine that answers without
// us. Where glibc makes such a call, the instruction before `syscall` becomes a jump to it. The `syscall`
// itself stays, for whatever the routine cannot answer, and for a thread that was interrupted just before it.
//
// Invariant: the routine knows the PID only while no other process has, or is about to get, its page.
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"

// It is entered with a call's number and arguments, and the address after its `syscall` in %rcx.
//
// A signal is delivered as the kernel would: the handler runs under its mask, on a frame with a ucontext and
// a siginfo, and returns to glibc's restorer, by which unwinders know such a frame. The restorer comes back
// here.
asm(R"(
  .pushsection .rodata
  .globl vproc_own_answers, vproc_own_answers_end
  .set .Luc_link, 8
  .set .Luc_stack, 16
  .set .Luc_rax, 144
  .set .Luc_rsp, 160
  .set .Luc_rip, 168
  .set .Luc_flags, 176
  .set .Luc_cs, 184
  .set .Luc_fpstate, 224
  .set .Luc_mask, 296
  .set .Lsiginfo, 304
  .set .Lhandler, 432       # A struct sigaction.
  .set .Lsa_flags, 440
  .set .Lsa_restorer, 448
  .set .Lsa_mask, 456
  .set .Lframe_size, 512
  .set .Lour_mark, 0x76707221
  .balign 8
vproc_own_answers:
  cmp $15, %eax             # rt_sigreturn
  je .Lhandler_returned
  cmpb $0, .Lknows(%rip)
  je .Lto_kernel
  mov .Lpid(%rip), %r11d
  cmp $39, %eax             # getpid
  je .Lgive_id
  cmpb $2, .Lknows(%rip)    # The others only if it has one thread.
  jne .Lto_kernel
  cmp $186, %eax            # gettid
  je .Lgive_id
  cmp %r11d, %edi
  jne .Lto_kernel
  cmp $62, %eax             # kill
  je .Lsignal
  cmp $234, %eax            # tgkill
  jne .Lto_kernel
  cmp %r11d, %esi
  je .Lsignal
.Lto_kernel:
  sub $2, %rcx
  jmp *%rcx
.Lgive_id:
  mov %r11d, %eax
  jmp *%rcx

.Lsignal:
  mov %rsp, %r11
  sub $128 + 512, %rsp      # Past the red zone, and room for fxsave.
  and $-64, %rsp
  sub $.Lframe_size, %rsp
  .set .Lat, 40
  .irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, r11, rcx
  mov %\register, .Lat(%rsp)
  .set .Lat, .Lat + 8
  .endr
  pushfq
  pop .Luc_flags(%rsp)
  mov %edi, %r13d           # The PID.
  mov %esi, %ebx            # The signal,
  xor %r12d, %r12d          # and SI_USER.
  cmp $62, %eax
  je .Lclear
  mov %edx, %ebx
  mov $-6, %r12d            # SI_TKILL
.Lclear:
  lea .Luc_cs(%rsp), %rdi
  mov $(.Lhandler - .Luc_cs) / 8, %ecx
  xor %eax, %eax
  rep stosq
  lea -18(%rbx), %eax       # SIGCONT and the stop signals do more than run a handler.
  cmp $4, %eax
  jbe .Lgive_up
  mov %ebx, %edi
  xor %esi, %esi
  lea .Lhandler(%rsp), %rdx
  mov $8, %r10d
  mov $13, %eax             # rt_sigaction
  syscall
  test %rax, %rax
  jnz .Lgive_up
  cmpq $1, .Lhandler(%rsp)  # SIG_DFL or SIG_IGN
  jbe .Lgive_up
  mov .Lrestorer(%rip), %rax
  test %rax, %rax
  jz .Lgive_up
  cmp %rax, .Lsa_restorer(%rsp)
  jne .Lgive_up
  testl $0x80000000, .Lsa_flags(%rsp)  # SA_RESETHAND
  jnz .Lgive_up
  xor %edi, %edi
  lea .Luc_stack(%rsp), %rsi
  mov $131, %eax            # sigaltstack
  syscall
  testl $0x08000000, .Lsa_flags(%rsp)  # SA_ONSTACK
  jz .Lblock
  testb $3, .Luc_stack + 8(%rsp)       # SS_ONSTACK or SS_DISABLE
  jz .Lgive_up
.Lblock:
  lea -1(%rbx), %r14d
  testl $0x40000000, .Lsa_flags(%rsp)  # SA_NODEFER
  jnz .Lmask
  bts %r14, .Lsa_mask(%rsp)
.Lmask:
  xor %edi, %edi            # SIG_BLOCK
  lea .Lsa_mask(%rsp), %rsi
  lea .Luc_mask(%rsp), %rdx
  mov $14, %eax             # rt_sigprocmask
  syscall
  bt %r14, .Luc_mask(%rsp)
  jnc .Ldeliver
  call .Lset_mask           # It was blocked, and must wait.
.Lgive_up:
  subq $2, .Luc_rip(%rsp)
  jmp .Lrestore

.Ldeliver:
  mov $102, %eax            # getuid
  syscall
  mov %ebx, .Lsiginfo(%rsp)
  mov %r12d, .Lsiginfo + 8(%rsp)
  mov %r13d, .Lsiginfo + 16(%rsp)
  mov %eax, .Lsiginfo + 20(%rsp)
  movq $0, (%rsp)
  movq $.Lour_mark, .Luc_link(%rsp)    # The kernel's frames have 0 there.
  movq $0, .Luc_rax(%rsp)
  mov %cs, .Luc_cs(%rsp)
  lea .Lframe_size(%rsp), %rax
  mov %rax, .Luc_fpstate(%rsp)
  fxsave64 (%rax)
  movl $0, 464(%rax)        # No extended state follows.
  fninit
  ldmxcsr .Lplain_mxcsr(%rip)
  mov %ebx, %edi
  lea .Lsiginfo(%rsp), %rsi
  mov %rsp, %rdx
  xor %eax, %eax
  push .Lsa_restorer(%rdx)
  jmp *.Lhandler(%rdx)

.Lhandler_returned:
  cmpq $.Lour_mark, .Luc_link(%rsp)
  jne .Lto_kernel
  mov .Luc_fpstate(%rsp), %rax
  fxrstor64 (%rax)
  call .Lset_mask
.Lrestore:
  mov %rsp, %rbx
  mov %ss, %eax
  push %rax
  push .Luc_rsp(%rbx)
  push .Luc_flags(%rbx)
  mov %cs, %eax
  push %rax
  push .Luc_rip(%rbx)
  .set .Lat, 40 + 40
  .irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx
  mov .Lat(%rsp), %\register
  .set .Lat, .Lat + 8
  .endr
  iretq

.Lset_mask:
  mov $2, %edi              # SIG_SETMASK
  lea .Luc_mask + 8(%rsp), %rsi
  xor %edx, %edx
  mov $8, %r10d
  mov $14, %eax
  syscall
  ret

.Lplain_mxcsr:
  .long 0x1f80
  .balign 8
.Lknows:
  .quad 0
.Lpid:
  .quad 0
.Lrestorer:
  .quad 0
vproc_own_answers_end:
  .popsection
)");
extern "C" const char vproc_own_answers[], vproc_own_answers_end[];

namespace vproc::native::calls {
namespace {

using Knows = OwnAnswers::Knows;

static_assert(SYS_rt_sigreturn == 15 && SYS_getpid == 39 && SYS_kill == 62 && SYS_gettid == 186 &&
                  SYS_tgkill == 234 && offsetof(ucontext_t, uc_mcontext.gregs[REG_RIP]) == 168 &&
                  offsetof(ucontext_t, uc_sigmask) == 296 &&
                  static_cast<int>(Knows::pid_and_only_thread) == 2,
              "the routine relies on these");

constexpr std::uint32_t traps_worth_it = 64;  // Between two forks.
constexpr Address reach = Address{1} << 30;   // Half as far as a jump can go.
constexpr Address first_stub = 1024, stub_size = 32, jump_size = 5;
constexpr int most_looks = 20;

// The routine's last three words.
enum class Word : std::uint8_t { knows = 3, pid = 2, restorer = 1 };

std::string_view routine() { return {vproc_own_answers, vproc_own_answers_end}; }

template <class T>
std::string bytes_of(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::string jump(Address from, Address to) {
  return '\xe9' + bytes_of(static_cast<std::int32_t>(to - (from + jump_size)));
}

void set(const Syscall& call, Word word, std::uint64_t value) {
  const Address end = call.process.traits.own_answers.page + routine().size();
  call.tracee.write_code(end - static_cast<Address>(word) * sizeof value, bytes_of(value));
}

// Only one byte changes, so another thread sees the old word or the new.
void set_knowledge(const Syscall& call, Knows knows) {
  if (std::exchange(call.process.traits.own_answers.knows, knows) != knows)
    set(call, Word::knows, static_cast<std::uint64_t>(knows));
}

// The instruction before the call's `syscall`, if it is one that may be moved: it gives the call's number, or
// is the last of the function `syscall`.
std::string instruction_before(const Syscall& call) {
  const std::string number = bytes_of(static_cast<std::int32_t>(call.number()));
  std::string code(sizeof(long), '\0');
  if (!call.tracee.read(call.entry.rip - Registers::call_size - code.size(), code)) return {};
  for (const std::string& known :
       {"\x48\xc7\xc0" + number, '\xb8' + number, std::string("\x4c\x8b\x4c\x24\x08")}) {
    if (code.ends_with(known)) return known;
  }
  return {};
}

// Other code may keep vector registers across a call, or be known to unwinders by its bytes.
bool is_in_glibc(const Syscall& call) {
  return std::ranges::any_of(procfs::brief_mappings(call.tracee.tid()), [&](const procfs::Mapping& mapping) {
    return mapping.start <= call.entry.rip && call.entry.rip < mapping.end &&
           mapping.name.ends_with("/libc.so.6");
  });
}

bool may_know_itself(const Syscall& call) {
  const Process& process = call.process;
  return !process.lineage.shares_state && !process.lineage.loan && process.clones_under_way == 0 &&
         !process.traits.has_own_filter;
}

bool has_shadow_stack(const Syscall& call) {
  return procfs::read(call.tracee.tid(), "status").find("x86_Thread_features:\tshstk") != std::string::npos;
}

// None of them is let go until this step is over, so none can then run an instruction that is half written.
bool stop_other_threads(const Syscall& call) {
  const auto& threads = call.process.threads();
  for (const auto& thread : threads) {
    if (!thread->is_in_hand()) thread->hold();
  }
  return std::ranges::all_of(threads, [](const auto& thread) {
    for (int look = 0; look < most_looks; ++look) {
      if (thread->is_in_hand() || procfs::status(thread->tracee.tid()).state != 'R') return true;
    }
    return false;
  });
}

// Each place gets a stub, which runs the instruction that was there and says where the call was.
bool divert(const Syscall& call, const std::string& instruction) {
  OwnAnswers& own = call.process.traits.own_answers;
  const Address place = call.entry.rip - Registers::call_size - instruction.size();
  const Address stub_at = own.page + first_stub + own.stubs * stub_size;
  std::string code(sizeof(long), '\0');
  if (stub_at + stub_size > own.page + page_size ||
      !std::in_range<std::int32_t>(static_cast<std::int64_t>(place - own.page) * 3 / 2) ||
      !call.tracee.read(place, code) || !stop_other_threads(call))
    return false;
  std::string stub = instruction + "\x48\xb9" + bytes_of(call.entry.rip);  // movabs $address, %rcx
  stub += jump(stub_at + stub.size(), own.page);
  code.replace(0, jump_size, jump(place, stub_at));
  ++own.stubs;
  return call.tracee.write_code(stub_at, stub) && call.tracee.write_code(place, code);
}

// And then has the call made again.
Task map_routine(Syscall& call) {
  const Address near = ((call.entry.rip - reach) & ~(page_size - 1)) - page_size;
  call.rewrite(
      RemoteCall::to(SYS_mmap, near, page_size, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  co_await call.run();
  OwnAnswers& own = call.process.traits.own_answers;
  if (call.result() <= 0 || !call.tracee.write_code(call.result(), routine())) {
    own.traps = 0;
  } else if (own.page == 0) {
    own.page = call.result();
  }
  call.restart();
}

}  // namespace

Task count_own_question(Syscall& call) {
  OwnAnswers& own = call.process.traits.own_answers;
  const bool is_alone = call.process.threads().size() == 1;
  if (!is_alone && call.number() != SYS_getpid) co_return;
  own.traps = std::min(own.traps + 1, traps_worth_it);
  if (own.traps < traps_worth_it || !may_know_itself(call)) co_return;
  if (call.was_asked()) {  // Code can be written only through a thread that is stopped.
    call.thread.wants_trap = true;
    co_return call.restart();
  }
  const std::string instruction = instruction_before(call);
  const bool is_suitable =
      !instruction.empty() && call.entry.rip > 2 * reach && is_in_glibc(call) && !has_shadow_stack(call);
  if (is_suitable && own.page == 0) co_return co_await map_routine(call);
  // A call that cannot be diverted, or that the routine has passed on, is looked at only now and then.
  if (!is_suitable || !divert(call, instruction)) own.traps = 0;
  own.has_signalled |= call.number() == SYS_kill || call.number() == SYS_tgkill;
  if (own.page == 0 || !may_know_itself(call)) co_return;
  if (own.knows == Knows::nothing) set(call, Word::pid, call.process.own_pid());
  set_knowledge(call, call.process.threads().size() == 1 ? Knows::pid_and_only_thread : Knows::pid);
}

void divert_restorer(const Syscall& call) {
  OwnAnswers& own = call.process.traits.own_answers;
  if (own.knows != Knows::pid_and_only_thread || !own.has_signalled ||
      std::exchange(own.has_tried_restorer, true))
    return;
  const std::string instruction = instruction_before(call);
  if (!instruction.empty() && is_in_glibc(call) && divert(call, instruction))
    set(call, Word::restorer, call.entry.rip - Registers::call_size - instruction.size());
}

void forget_own_id(const Syscall& call) {
  call.process.traits.own_answers.traps = 0;
  set_knowledge(call, Knows::nothing);
}

}  // namespace vproc::native::calls

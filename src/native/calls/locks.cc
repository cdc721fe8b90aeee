// Mutexes whose word holds the ID of the thread that owns them. The kernel knows only real IDs, so it cannot
// be left to hand over a priority-inheritance mutex, or to notice the death of a robust one's owner.
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/robust_list.h"

// The priority-inheritance operations, made of atomic instructions and plain futex calls. The program runs
// this in place of its own call: with that call's arguments, its thread's ID in %eax and the address to
// return to in %rcx. All the state is in the mutex and the thread, so stops, signals, forks and moves need no
// help from us.
//
// A thread that takes a mutex here marks it as awaited, since it cannot know whether others still wait. So
// its unlock comes here too, and wakes the next.
asm(R"(
  .pushsection .rodata
  .globl vproc_pi_futex, vproc_abandon_mutex, vproc_pi_futex_end
  .set .Lwaiters, 0x80000000
  .set .Lowner, 0x3fffffff
  .set .Lfutex, 202
vproc_pi_futex:
  lea -128(%rsp), %rsp      # Past the red zone.
  .irp register, rcx, rdi, rsi, rdx, r9, r10, rbx, rbp
  push %\register
  .endr
  mov %eax, %ebx            # The thread's ID.
  mov %esi, %ebp
  and $0x7f, %ebp           # The operation.
  and $0x180, %esi          # FUTEX_PRIVATE_FLAG and FUTEX_CLOCK_REALTIME.
  cmp $7, %ebp              # FUTEX_UNLOCK_PI
  je .Lunlock
  cmp $12, %ebp             # FUTEX_CMP_REQUEUE_PI
  je .Lrequeue
  or $9, %esi               # FUTEX_WAIT_BITSET takes a deadline, as the other operations do.
  mov $-1, %r9d
  cmp $11, %ebp             # FUTEX_WAIT_REQUEUE_PI
  je .Lawait_requeue
  cmp $6, %ebp              # FUTEX_LOCK_PI goes by the wall clock.
  jne .Llock
  or $0x100, %esi

.Llock:
  mov (%rdi), %eax
  mov %eax, %edx
  or $.Lwaiters, %edx
  mov %eax, %ecx
  and $.Lowner, %ecx
  jnz .Lheld
  or %ebx, %edx
  lock cmpxchg %edx, (%rdi)
  jne .Llock
  jmp .Lsucceed
.Lheld:
  cmp %ebx, %ecx
  je .Ldeadlock
  cmp $8, %ebp              # FUTEX_TRYLOCK_PI
  je .Lbusy
  lock cmpxchg %edx, (%rdi)
  jne .Llock
  mov $.Lfutex, %eax
  syscall
  test %rax, %rax
  jz .Llock
  cmp $-11, %rax            # EAGAIN
  je .Llock
  cmp $-4, %rax             # EINTR
  je .Llock
  jmp .Lreturn
.Ldeadlock:
  mov $-35, %rax            # EDEADLK
  jmp .Lreturn
.Lbusy:
  mov $-11, %rax            # EAGAIN
  jmp .Lreturn

.Lawait_requeue:
  mov $.Lfutex, %eax
  syscall
  cmp $-4, %rax
  je .Lawait_requeue
  test %rax, %rax
  jnz .Lreturn
  mov %r8, %rdi
  jmp .Llock

.Lrequeue:                  # Wakes all those that the kernel would move. Each then locks for itself.
  or $4, %esi               # FUTEX_CMP_REQUEUE
  mov %r10d, %edx
  cmp $0x7fffffff, %edx
  adc $0, %edx              # One more, unless that would overflow.
  xor %r10d, %r10d
  mov $.Lfutex, %eax
  syscall
  jmp .Lreturn

.Lunlock:
  xor %eax, %eax
  xchg %eax, (%rdi)
  or $1, %esi               # FUTEX_WAKE
  mov $1, %edx
  mov $.Lfutex, %eax
  syscall
.Lsucceed:
  xor %eax, %eax
.Lreturn:
  .irp register, rbp, rbx, r10, r9, rdx, rsi, rdi, rcx
  pop %\register
  .endr
  lea 128(%rsp), %rsp
  jmp *%rcx

vproc_abandon_mutex:        # In place of a futex wait, whose word names a dead owner.
  mov %edx, %eax
  mov $0xc0000000, %r11d    # FUTEX_WAITERS | FUTEX_OWNER_DIED
  lock cmpxchg %r11d, (%rdi)
  xor %eax, %eax
  jmp *%rcx
vproc_pi_futex_end:
  .popsection
)");
extern "C" const char vproc_pi_futex[], vproc_abandon_mutex[], vproc_pi_futex_end[];

namespace vproc::native::calls {
namespace {

static_assert(SYS_futex == 202 && FUTEX_TID_MASK == 0x3fffffff && EDEADLK == 35,
              "the routine relies on these");

constexpr Duration owner_patience = 250ms;

std::string_view routine() { return {vproc_pi_futex, vproc_pi_futex_end}; }

// An exec, or the program itself, may have unmapped it.
bool has_routine(const Syscall& call) {
  std::string found(routine().size(), '\0');
  return call.tracee.read(call.process.traits.pi_routine, found) && found == routine();
}

// Gives the program a page with the routine, and has the call made again.
Task map_routine(Syscall& call) {
  call.rewrite(
      RemoteCall::to(SYS_mmap, 0, page_size, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  co_await call.run();
  if (call.result() < 0) co_return;
  const Address page = call.result();
  if (!call.tracee.write_code(page, routine())) co_return call.fail(ENOMEM);
  call.process.traits.pi_routine = page;
  call.restart();
}

bool runs_here(const Syscall& call, std::uint32_t pid) {
  return std::ranges::any_of(call.process.services().processes, [pid](const auto& entry) {
    return entry.first->pid().number == pid && entry.second->is_running();
  });
}

// We mark a dying owner's robust mutexes ourselves, but it may die with its agent, or skip its last stop. So
// a waiter looks now and then whether the owner lives. Any futex wait may return early. An owner that is not
// a first thread has its real ID, and the kernel looks after it.
Task await_owner(Syscall& call) {
  const std::uint32_t owner = call.int_arg(2) & FUTEX_TID_MASK;
  if (!is_cluster_pid(owner) || !RobustList::is_taking(call.tracee, call.arg(0))) co_return;
  if (!has_routine(call)) co_return co_await map_routine(call);
  const Timers& timers = call.process.services().timers;
  const Instant until = timers.now() + owner_patience;
  for (call.start(); call.is_running(); co_await call.changed()) {
    if (timers.now() < until) {
      call.process.wake_within(until - timers.now());
    } else {
      call.tracee.interrupt();
    }
  }
  const long result = is_restart(call.result()) ? 0 : call.result();
  Vproc::CallResult found;
  if ((result == -ETIMEDOUT || timers.now() >= until) && !runs_here(call, owner))
    co_await call.ask([&] { call.self.inspect(owner); }, &found);
  if (found.error != Error::no_such_process && !found.is_zombie) co_return call.answer(result);
  Registers registers = call.entry;
  registers.set_call(Registers::no_call);
  registers.rcx = call.entry.rip;
  registers.rip = call.process.traits.pi_routine + (vproc_abandon_mutex - vproc_pi_futex);
  call.tracee.set_registers(registers);
  call.keep_registers();
}

}  // namespace

Task futex(Syscall& call) {
  const int operation = call.int_arg(1) & FUTEX_CMD_MASK;
  if (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET) co_return co_await await_owner(call);
  if (call.arg(0) % sizeof(std::uint32_t) != 0) co_return call.fail(EINVAL);
  const auto word = call.tracee.load<std::uint32_t>(call.arg(0));
  if (!word) co_return call.fail(EFAULT);
  if (operation == FUTEX_UNLOCK_PI && (*word & FUTEX_TID_MASK) != call.thread.id) co_return call.fail(EPERM);
  if (!has_routine(call)) co_return co_await map_routine(call);

  Registers registers = call.entry;
  registers.set_call(Registers::no_call);
  registers.rax = call.thread.id;
  registers.rcx = call.entry.rip;
  registers.rip = call.process.traits.pi_routine;
  call.tracee.set_registers(registers);
}

// Another process may come to wait for a robust mutex in this memory.
Task share_memory(Syscall& call) {
  call.tracee.watch_exit(true);
  if (call.number() != SYS_mmap || (call.int_arg(3) & MAP_ANONYMOUS) != 0) co_return;
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(4));
  if (!file || file->type != S_IFREG) co_return;
  call.process.testator.add_file(
      {procfs::read_link(call.tracee.tid(), "fd/" + std::to_string(call.int_arg(4))), file->number});
  call.process.revise_will();
}

// An exec gives up a thread's robust mutexes as its death would, but only if it succeeds.
Task exec(Syscall& call) {
  if (call.process.lineage.missing_program.empty()) co_await hand_on_bare_script(call);
  if (call.is_answered()) co_return;
  note_execve(call);
  // After the exec, a parent that feeds it may have closed its end already.
  if (call.process.lineage.is_forked) call.process.seats.look_at_input();
  const RobustList held(call.tracee, call.thread.id);
  call.thread.may_be_executing = true;
  if (held.is_empty() && call.rewritten.arg(0) == call.arg(0)) co_return;
  held.show_to_kernel();
  co_await call.run();
  held.take_back();
}

}  // namespace vproc::native::calls

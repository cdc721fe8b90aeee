// Calls that keep a process on its node (trace/pins.h), and those that show a moved one its device numbers.
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {

Task pin(Syscall& call, PinScope scope, std::string_view why) {
  co_await call.run();
  if (call.result() < 0) co_return;
  call.process.traits.pins[scope] = why;
  if (scope == PinScope::right) call.process.services().directory.confine(call.process.real_pid());
}

// The end of the original would undo its operations. One that waits is noted too, since it is not seen to
// end.
void note_semaphore_undo(const Syscall& call) {
  constexpr std::uint32_t most_operations = 32'768;
  std::vector<sembuf> operations(std::min<std::uint32_t>(call.arg(2), most_operations));
  const std::span bytes(reinterpret_cast<char*>(operations.data()), operations.size() * sizeof(sembuf));
  const auto is_undone = [](const sembuf& operation) { return (operation.sem_flg & SEM_UNDO) != 0; };
  if (call.tracee.read(call.arg(1), bytes) && std::ranges::any_of(operations, is_undone))
    call.process.traits.pins[PinScope::process] = "it has used a System V semaphore with SEM_UNDO";
}

Task with_known_device(Syscall& call, Task handler) {
  co_await handler;
  DeviceNumbers& devices = call.process.traits.devices;
  if (!call.is_answered()) co_await call.run();
  if (call.result() != 0) co_return;
  if (call.number() == SYS_statx) {
    const Address at = call.arg(4) + offsetof(struct statx, stx_dev_major);
    const auto real = call.tracee.load<std::array<std::uint32_t, 2>>(at);
    if (!real) co_return;
    const std::uint64_t shown = devices.show(makedev(real->front(), real->back()), call.tracee.tid());
    call.tracee.store(at, std::array<std::uint32_t, 2>{major(shown), minor(shown)});
    co_return;
  }
  const Address at = call.arg(call.number() == SYS_newfstatat ? 2 : 1) + offsetof(struct stat, st_dev);
  if (const auto real = call.tracee.load<std::uint64_t>(at))
    call.tracee.store(at, devices.show(*real, call.tracee.tid()));
}

}  // namespace vproc::native::calls

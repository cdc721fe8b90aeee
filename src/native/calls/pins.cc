// Calls that keep a process on its node (trace/pins.h), and those whose results a move would change.
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "native/calls/calls.h"
#include "native/move/nameless_files.h"
#include "native/process/process.h"

namespace vproc::native::calls {

Task pin(Syscall& call, PinScope scope, std::string_view why) {
  co_await call.run();
  if (call.result() < 0) co_return;
  call.process.traits.pins[scope] = why;
  // A process that has no session keyring gets one by this.
  if (call.number() == SYS_add_key && call.int_arg(4) == KEY_SPEC_SESSION_KEYRING)
    call.process.traits.pins[PinScope::keyring] = pins::own_session_keyring;
  if (scope == PinScope::right) call.process.services().directory.confine(call.process.real_pid());
  if (scope != PinScope::lineage || call.number() != SYS_prctl) co_return;
  if (call.int_arg(0) == PR_SCHED_CORE && (call.int_arg(1) != PR_SCHED_CORE_CREATE || call.int_arg(2) != 0))
    co_return;
  auto& options = call.process.traits.choices.options;
  std::erase_if(options, [&](const auto& earlier) {
    return earlier[0] == call.arg(0) &&
           (call.int_arg(0) != PR_SET_SPECULATION_CTRL || earlier[1] == call.arg(1));
  });
  options.push_back({call.arg(0), call.arg(1), call.arg(2), call.arg(3), call.arg(4)});
}

Task set_memory_policy(Syscall& call) {
  co_await call.run();
  if (call.result() != 0) co_return;
  std::vector<MemoryPolicy>& chosen = call.process.traits.choices.memory_policy;
  chosen.clear();
  if (call.int_arg(0) == 0) co_return;  // MPOL_DEFAULT
  MemoryPolicy& policy = chosen.emplace_back(MemoryPolicy{call.int_arg(0)});
  const std::uint64_t count = call.arg(1) != 0 ? std::min(call.arg(2) - 1, MemoryPolicy::most_nodes) : 0;
  for (std::uint64_t first = 0; first < count; first += 64) {
    const auto word = call.tracee.load<std::uint64_t>(call.arg(1) + first / 8).value_or(0);
    policy.nodes.at(first / 64) =
        count - first < 64 ? word & ((std::uint64_t{1} << (count - first)) - 1) : word;
  }
}

Task set_scheduling_class(Syscall& call) {
  call.process.traits.choices.has_class |=
      call.int_arg(0) == 0 || call.process.find_thread(call.int_arg(0)) != nullptr;
  return with_pid(call, 0);
}

Task protection_key(Syscall& call) {
  const int freed = call.int_arg(0);
  co_await call.run();
  if (call.result() < 0) co_return;
  std::uint32_t& keys = call.process.traits.protection_keys;
  keys = call.number() == SYS_pkey_alloc ? keys | 1U << call.result() : keys & ~(1U << freed);
}

// A program seldom looks at this call's result.
Task drop_pages(Syscall& call) {
  const std::set<Address>& overwritten = call.process.traits.overwritten_library_pages;
  const auto any_between = [&](Address from, Address to) {
    const auto page = overwritten.lower_bound(from);
    return page != overwritten.end() && *page < to;
  };
  const Address start = call.arg(0), end = start + call.arg(1);
  if (!any_between(start, end)) co_return;
  for (const procfs::Mapping& mapping : procfs::brief_mappings(call.tracee.tid())) {
    if (mapping.shared || !is_copy_of_library(mapping.name)) continue;
    if (!any_between(std::max(start, mapping.start), std::min(end, mapping.end))) continue;
    call.self.add_notice(
        {"a program gave up pages of a library that had been removed before the program was moved, "
         "and cannot have them back: run it again"});
    co_return call.fail(EINVAL);
  }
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

bool shows_other_devices(const Syscall& call) {
  return call.process.traits.devices.differ() || call.process.services().proxies.may_have_guessed_wrong();
}

Task with_known_device(Syscall& call, Task handler) {
  co_await handler;
  const auto show = [&call](DeviceNumbers::File real, bool has_name) {
    real.device = call.process.services().proxies.device_as_shown(real.device, real.inode);
    DeviceNumbers& devices = call.process.traits.devices;
    return devices.differ() ? devices.show(real, has_name, call.tracee.tid()) : real;
  };
  if (!call.is_answered()) co_await call.run();
  if (call.result() != 0) co_return;
  if (call.number() == SYS_statx) {
    auto status = call.tracee.load<struct statx>(call.arg(4));
    if (!status) co_return;
    const auto [device, inode] = show(
        {makedev(status->stx_dev_major, status->stx_dev_minor), status->stx_ino}, status->stx_nlink != 0);
    status->stx_dev_major = major(device);
    status->stx_dev_minor = minor(device);
    status->stx_ino = inode;
    call.tracee.store(call.arg(4), *status);
    co_return;
  }
  const Address at = call.arg(call.number() == SYS_newfstatat ? 2 : 1);
  auto status = call.tracee.load<struct stat>(at);
  if (!status) co_return;
  const auto [device, inode] = show({status->st_dev, status->st_ino}, status->st_nlink != 0);
  status->st_dev = device;
  status->st_ino = inode;
  call.tracee.store(at, *status);
}

}  // namespace vproc::native::calls

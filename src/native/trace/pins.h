// Calls that give a process something which /proc does not show and no image carries. Once one has succeeded,
// the process is *pinned*: it stays on its node for as long as it has that thing.
#pragma once

#include <linux/keyctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cstdint>
#include <string_view>

namespace vproc::native {

enum class PinScope : std::uint8_t {
  right,    // It has given something up, for good and for its descendants. No managed shell may replace it.
  keyring,  // It has a session keyring of its own, which no managed shell could pass on.
  lineage,  // Its descendants have the thing too.
  process,  // It keeps the thing through an exec, but its children do not have it.
  program,  // An exec ends it.
};

struct PinningCall {
  int call = 0;
  std::uint32_t mask = 0, value = 0;  // What the first argument must be, under the mask.
  PinScope scope = PinScope::lineage;
  std::string_view why;

  bool matches(long number, std::uint64_t first) const { return number == call && (first & mask) == value; }
};

namespace pins {

// Debian 12's headers lack some of these.
inline constexpr int mseal = 462;
inline constexpr std::uint32_t set_mdwe = 65;
inline constexpr std::uint32_t set_cpuid = 0x1012, request_registers = 0x1023, enable_shadow_stack = 0x5001;
inline constexpr std::uint32_t all = ~0U;
inline constexpr std::string_view own_session_keyring =
    "it uses the kernel's keyrings, and has its own for its session";

constexpr PinningCall option(std::uint32_t value, PinScope scope, std::string_view why) {
  return {SYS_prctl, all, value, scope, why};
}

using enum PinScope;
inline constexpr std::array calls{
    PinningCall{SYS_landlock_restrict_self, 0, 0, right, "it has restricted itself with Landlock"},
    option(set_mdwe, right, "it has given up writable code"),
    option(PR_SET_SECUREBITS, right, "it has set its secure bits"),
    option(PR_SET_SPECULATION_CTRL, lineage, "it has set how the processor may speculate"),
    option(PR_SET_TIMERSLACK, lineage, "it has set its timers' slack"),
    option(PR_SET_TSC, lineage, "it has set its access to the time-stamp counter"),
    option(PR_MCE_KILL, lineage, "it has set what a fault of memory does to it"),
    option(PR_SET_IO_FLUSHER, lineage, "it has declared itself a flusher of writes"),
    option(PR_SCHED_CORE, lineage, "it uses core scheduling"),
    option(PR_SET_KEEPCAPS, program, "it has asked to keep its capabilities"),
    option(PR_SET_SYSCALL_USER_DISPATCH, program, "it handles system calls itself"),
    PinningCall{SYS_arch_prctl, all, set_cpuid, program, "it has set its access to CPUID"},
    PinningCall{SYS_arch_prctl, all, request_registers, program, "it has asked for the AMX registers"},
    PinningCall{SYS_arch_prctl, all, enable_shadow_stack, program, "it has a shadow stack"},
    PinningCall{SYS_modify_ldt, 1, 1, program, "it has segments of its own"},
    PinningCall{mseal, 0, 0, program, "it has sealed memory"},
    PinningCall{SYS_io_setup, 0, 0, program, "it has shared memory (a ring for asynchronous I/O)"},
    PinningCall{SYS_mbind, 0, 0, program, "some of its memory has a policy of its own"},
    PinningCall{SYS_pkey_mprotect, 0, 0, program, "some of its memory has a protection key"},
    PinningCall{SYS_mlockall, MCL_FUTURE, MCL_FUTURE, program, "it has locked all its future memory"},
    PinningCall{SYS_add_key, 0, 0, lineage, "it uses the kernel's keyrings"},
    PinningCall{SYS_request_key, 0, 0, lineage, "it uses the kernel's keyrings"},
    PinningCall{SYS_keyctl, all, KEYCTL_JOIN_SESSION_KEYRING, keyring, own_session_keyring},
    PinningCall{SYS_keyctl, all, KEYCTL_LINK, lineage, "it uses the kernel's keyrings"},
};

}  // namespace pins
}  // namespace vproc::native

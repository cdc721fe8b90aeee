// A thread's registers, as a system call uses them.
#pragma once

#include <sys/user.h>

#include <cstdint>

namespace vproc::native {

using Address = std::uint64_t;  // In a tracee's memory.
inline constexpr Address page_size = 4096;

// What an interrupted call returns inside the kernel, which then restarts it or turns it into EINTR.
inline constexpr long restart_if_asked = -512;        // ERESTARTSYS
inline constexpr long restart_always = -513;          // ERESTARTNOINTR
inline constexpr long restart_unless_handled = -514;  // ERESTARTNOHAND
inline constexpr long restart_where_left = -516;      // ERESTART_RESTARTBLOCK
constexpr bool is_restart(long result) { return result <= restart_if_asked && result >= restart_where_left; }

struct Registers : user_regs_struct {
  static constexpr long no_call = -1;
  static constexpr Address call_size = 2;  // Of the `syscall` instruction.

  bool is_64_bit() const { return cs != 0x23; }  // The selector of 32-bit code.
  long call() const { return static_cast<long>(orig_rax); }
  long result() const { return static_cast<long>(rax); }
  void set_call(long number) { orig_rax = number; }
  void set_result(long value) { rax = value; }
  Address arg(int index) const { return this->*arguments[index]; }
  int int_arg(int index) const { return static_cast<int>(arg(index)); }
  void set_arg(int index, std::uint64_t value) { this->*arguments[index] = value; }

 private:
  static constexpr unsigned long long user_regs_struct::*arguments[] = {
      &Registers::rdi, &Registers::rsi, &Registers::rdx, &Registers::r10, &Registers::r8, &Registers::r9};
};

}  // namespace vproc::native

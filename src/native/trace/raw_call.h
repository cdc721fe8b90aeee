// System calls that leave errno alone, for a process that shares its memory, and so its errno, with others.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <type_traits>

namespace vproc::native {

// As a call's sixth argument, it lets the call by the filter that a child inherits from its zygote.
// Only a zygote sets it, before its first child.
inline std::uint64_t setup_pass = 0;

// Gives the call's result, or an errno negated. Arguments that are left out are zero, but for the pass.
template <class... Arguments>
long raw_call(long number, Arguments... arguments) {
  [[maybe_unused]] const auto word = []<class T>(T argument) {
    if constexpr (std::is_pointer_v<T>) {
      return reinterpret_cast<long>(argument);
    } else {
      return static_cast<long>(argument);
    }
  };
  const std::array<long, 5> words{word(arguments)...};
  asm volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
               : "+a"(number)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "g"(words[3]), "g"(words[4]), "r"(setup_pass)
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

// The same for clone. The new thread or process calls `argument->*Run`, which must not return, on `stack`.
template <auto Run, class T>
long raw_clone(long flags, void* stack, T* argument, void* cleared_at_exit) {
  void (*const enter)(T*) = [](T* object) { (object->*Run)(); };
  long result = SYS_clone;
  asm volatile(
      "mov %3, %%r10; mov %4, %%r9; syscall\n"
      "test %%rax, %%rax; jnz 1f\n"
      "mov %%rdx, %%rdi; call *%%rbx\n"
      "1:"
      : "+a"(result)
      : "D"(flags), "S"(stack), "r"(cleared_at_exit), "r"(setup_pass), "d"(argument), "b"(enter)
      : "rcx", "r9", "r10", "r11", "memory", "cc");
  return result;
}

}  // namespace vproc::native

// System calls that leave errno alone, for a process that shares its memory, and so its errno, with others.
#pragma once

#include <array>
#include <type_traits>

namespace vproc::native {

// Gives the call's result, or an errno negated. Arguments that are left out are zero.
template <class... Arguments>
long raw_call(long number, Arguments... arguments) {
  [[maybe_unused]] const auto word = []<class T>(T argument) {
    if constexpr (std::is_pointer_v<T>) {
      return reinterpret_cast<long>(argument);
    } else {
      return static_cast<long>(argument);
    }
  };
  const std::array<long, 6> words{word(arguments)...};
  asm volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
               : "+a"(number)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "g"(words[3]), "g"(words[4]), "g"(words[5])
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

}  // namespace vproc::native

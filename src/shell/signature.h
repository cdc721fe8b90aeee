// How a shell knows the program vsh under any name, such as a link or a copy called `sh`.
#pragma once

#include <cstddef>
#include <string_view>

namespace vproc::shell {

// vsh carries this in an ELF note, which linkers put within the first `signature_reach` bytes of the file.
inline constexpr std::string_view vsh_signature = "vproc's own vsh";
inline constexpr std::size_t signature_reach = 2048;

constexpr bool is_start_of_vsh(std::string_view start_of_file) {
  return start_of_file.starts_with("\177ELF") && start_of_file.find(vsh_signature) != std::string_view::npos;
}

}  // namespace vproc::shell

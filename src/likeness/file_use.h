// A call's use of a path, as far as machines are compared for it.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace vproc::likeness {

struct FileUse {
  enum class Kind : std::uint8_t {
    read,  // Or test.
    list,
    change,
    run,
  };
  std::string path;  // Absolute, and with its links still in it.
  Kind kind = Kind::read;
  bool follows_last = true;
  bool is_opened =
      false;  // Then even a large file is compared by its bytes. It may be left out for a small one.

  auto operator<=>(const FileUse&) const = default;
};

}  // namespace vproc::likeness

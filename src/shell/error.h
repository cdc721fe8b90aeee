// What POSIX calls a shell error: it ends a script, or returns an interactive shell to its prompt.
#pragma once

#include <fmt/core.h>

#include <string>

#include "base/errnos.h"
#include "base/result.h"

namespace vproc::shell {

struct ShellError {
  std::string message;  // Whoever catches it adds the file and line.
  int status = 2;
  bool is_fatal = false;  // Even in a builtin that is not special.
  int cause = 0;          // The errno, if the trouble is the machine's. See Room::put_back.
};

// The status of a command that the core has failed. 75 is EX_TEMPFAIL.
constexpr int status_of(Error error) { return is_retryable(error) ? 75 : 1; }

template <class... Arguments>
[[noreturn]] void raise_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw ShellError{fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// A script must not go on as if a file were missing, or at its end, when a shortage or a fault left that
// unknown.
inline void require_answer(int error) {
  if (!is_no_answer(error)) [[likely]]
    return;
  const int status = status_of(error == wrong_user ? Error::not_permitted : Error::unavailable);
  throw ShellError{fmt::format("cannot use files: {}", describe_errno(error)), status, /*is_fatal=*/true,
                   error};
}

// A well-formed image may still pair a position with stacks that do not fit it. That process alone fails.
inline void require_intact(bool condition) {
  if (!condition) [[unlikely]]
    throw ShellError{"the state of this process is damaged"};
}

}  // namespace vproc::shell

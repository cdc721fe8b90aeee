// The system calls that take a path, and where each has it. On a farm the filter traps all of these. Those
// that administer the machine, such as mount and swapon, are left out.
#pragma once

#include <linux/openat2.h>

#include <array>
#include <span>

#include "files/walk.h"
#include "likeness/file_use.h"
#include "native/trace/registers.h"

namespace vproc::native {

inline constexpr int no_argument = -1;

// The numbers are places among the call's arguments.
struct PathArgument {
  int folder = no_argument, path = no_argument;
  files::Route::Aim aim = files::Route::Aim::look;
  bool follows_last = true;
  int flags = no_argument;
  unsigned reversing_flag = 0;  // With that among them, `follows_last` is the other way.
};

struct PathCall {
  long number = 0;
  std::array<PathArgument, 2> arguments;

  std::span<const PathArgument> paths() const {
    return std::span(arguments).first(arguments[1].path == no_argument ? 1 : 2);
  }
};

std::span<const PathCall> path_calls();
const PathCall* find_path_call(long number);

// Empty unless the call opens a path, and has its flags in a register.
std::optional<open_how> opening_in(const Registers& call);
files::Route route_in(const Registers& call, pid_t tid, const PathArgument& given, std::string path,
                      const std::optional<open_how>& how);
likeness::FileUse::Kind kind_of_use(const Registers& call, const files::Route& route,
                                    const std::optional<open_how>& how);

}  // namespace vproc::native

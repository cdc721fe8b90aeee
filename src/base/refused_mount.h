// The error of a call on a shared mount that could show stale files. It says nothing about the file that was
// asked for, but unlike those of errnos.h it does not pass.
#pragma once

#include <cerrno>

namespace vproc {

inline constexpr int refused_mount = EMEDIUMTYPE;

}  // namespace vproc

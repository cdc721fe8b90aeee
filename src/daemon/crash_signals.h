// The cluster survives a daemon's crash, so without last words nothing would tell it from a loss of power.
#pragma once

#include <array>
#include <csignal>

namespace vproc {

inline constexpr std::array crash_signals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS};

// From now on each of those logs its name and a backtrace, before it ends the process.
void announce_crashes();

}  // namespace vproc

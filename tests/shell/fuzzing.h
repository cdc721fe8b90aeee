// What the shell's fuzzers share.
#pragma once

#include "shell/host.h"

namespace vproc {

// Small enough that a fuzzer reaches each of them quickly.
inline const ShellOptions tight_limits{
    .max_depth = 100, .max_process_bytes = 1 << 18, .max_job_bytes = 1 << 20};
inline constexpr std::uint32_t few_processes = 12;

}  // namespace vproc

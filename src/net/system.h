// Small helpers over descriptors and files. Failures are sentences for the user.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

#include "base/timers.h"
#include "os/fd.h"

namespace vproc::net {

template <class T = void>
using Outcome = tl::expected<T, std::string>;

inline tl::unexpected<std::string> failure(std::string why) { return tl::unexpected(std::move(why)); }
// "what: " and then the meaning of errno.
tl::unexpected<std::string> system_failure(std::string_view what);

using os::Fd;

// Runs on while the machine is suspended, so that a lease cannot outlast a sleep.
Instant now();

Outcome<std::string> read_file(const std::filesystem::path& path);
// Replaces the file in one step, with exactly that mode.
Outcome<> write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode);

}  // namespace vproc::net

// Starting this same binary again, to play another part.
#pragma once

#include <boost/asio/io_context.hpp>
#include <chrono>
#include <string_view>
#include <vector>

#include "base/errnos.h"
#include "os/fd.h"

namespace vproc::os {

// The child has `name` as its only argument, and `descriptors` from 3 on, with /dev/null for any that is
// negative. Its environment has only what the binary needs in order to run. `loop` reaps it when it ends.
// The result is a pidfd of the child, unless none could be made.
OrErrno<Fd> execute_self(boost::asio::io_context& loop, std::string_view name,
                         const std::vector<int>& descriptors);

std::chrono::nanoseconds processor_time_of_thread();
std::chrono::nanoseconds boot_time();  // By CLOCK_BOOTTIME, as leases are.

}  // namespace vproc::os

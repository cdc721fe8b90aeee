// The counts of the preset `coverage`. gcov writes them when main returns, but our programs end by _exit or
// are killed. In any other build these functions do nothing.
#pragma once

#include <boost/asio/io_context.hpp>

namespace vproc::os {

void save_coverage();
// For a daemon or an agent. An agent is killed only once it has been idle for longer than the period.
void keep_saving_coverage(boost::asio::io_context& loop);
// Before daemons are killed.
void await_saving_of_coverage();

}  // namespace vproc::os

// A wait whose end proves something. Asio's own does not: an event that was queued for a descriptor which has
// since been closed goes to the next one that is opened. That is harmless only to those who then try to read
// or write.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "base/lifetime.h"

namespace vproc::os {

// Calls `then` once `descriptor` is ready, unless it is closed first. It must last as long as `owner`.
void when_ready(boost::asio::posix::stream_descriptor& descriptor,
                boost::asio::posix::stream_descriptor::wait_type how, const Lifetime& owner,
                std::function<void()> then);

}  // namespace vproc::os

// The logs that real programs append to through descriptors of their own, of which the daemon knows nothing.
#pragma once

#include "native/bridge/messages.h"

namespace vproc::native {

struct Services;

void describe_log(Services& services, const bridge::DescribeLog& question);  // It answers later.

}  // namespace vproc::native

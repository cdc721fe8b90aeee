// Hands a request that has reached its process to the protocol that serves it.
#pragma once

#include "vproc/routing/courier.h"

namespace vproc {

// False if neither the process nor its zombie is here.
bool dispatch_request(Core& core, Pid target, const request::Any& request, ReturnAddress back);

}  // namespace vproc

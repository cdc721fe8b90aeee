// The daemon's log, on stderr: lines for people, or one JSON object a line.
#pragma once

#include "daemon/config.h"

namespace vproc {

void open_log(const Config& config);

}  // namespace vproc

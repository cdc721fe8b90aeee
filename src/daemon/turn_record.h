// Tells the flight recorder how long turns take, and whether a slow one was work or the want of a processor.
#pragma once

#include "link/recorder.h"

namespace vproc {

void record_turn(Recorder& recorder, Instant began, Instant ended);

}  // namespace vproc

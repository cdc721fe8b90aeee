// How a process appears in a listing.
#pragma once

#include "vproc/process/resident.h"

namespace vproc {

ProcessRow row_of(const Core& core, const Resident& process);
ProcessRow row_of(const Core& core, const Resident& parent, const Child& zombie);

}  // namespace vproc

// Reads a job's record as the store has it. A farm that is upgraded as a whole keeps its store, and with it
// the statuses of its jobs, so the layout of the previous release is read too.
#pragma once

#include <optional>
#include <string_view>

#include "jobs/job_record.h"

namespace vproc::ledger {

std::optional<JobRecord> decode_stored_record(std::string_view bytes);

}  // namespace vproc::ledger

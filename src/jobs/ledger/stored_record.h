// A job's record as the store has it.
#pragma once

#include <optional>
#include <string_view>

#include "jobs/job_record.h"

namespace vproc::ledger {

inline constexpr std::string_view records_folder = "jobs/";
std::string key_of(JobId job);
std::optional<JobId> job_with_key(std::string_view key);

std::string encode_stored_record(const JobRecord& record);
std::optional<JobRecord> decode_stored_record(std::string_view bytes);
// Keeps a job listed, and its ID reserved, though its record cannot be read. It can never give status 0.
JobRecord in_place_of_unreadable(JobId job);

}  // namespace vproc::ledger

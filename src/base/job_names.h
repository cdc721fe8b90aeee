// A job's ID as part of a file's name.
#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/numbers.h"

namespace vproc {

inline std::string file_name_of(JobId job) { return fmt::format("{}.{}", job.number, job.birth); }

inline std::optional<JobId> job_named(std::string_view name) {
  const auto number = parse_number<std::uint32_t>(name.substr(0, name.find('.')));
  const auto birth = parse_number<std::uint32_t>(name.substr(name.find('.') + 1));
  return number && birth ? std::optional(JobId{*number, *birth}) : std::nullopt;
}

}  // namespace vproc

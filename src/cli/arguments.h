// Options that several commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/timers.h"
#include "cli/table.h"
#include "client/protocol.h"

namespace vproc::cli {

// The number of a process, group, session or job, as a user types it: decimal and positive.
std::optional<Pid> parse_id(std::string_view text);
// `id` stays as it is unless the option is given.
CLI::Option* add_id(CLI::App& app, const std::string& name, std::optional<Pid>& id, const std::string& help);
// As `add_id`, for a job's ID or name. Once all options are parsed, a name is turned into the ID of the job's
// latest attempt, or of its first. It takes the app's `callback` for that, and may throw UnknownJob.
enum class NamedAttempt : std::uint8_t { first, latest };
CLI::Option* add_job(CLI::App& app, const std::string& name, std::optional<Pid>& id,
                     const std::string& help = "The job's ID or name",
                     NamedAttempt attempt = NamedAttempt::latest);
struct UnknownJob {
  std::string name;
  client::Failure failure;
};
// For a word that may be either. It throws as those do.
Pid job_meant_by(const std::string& option, const std::string& word,
                 NamedAttempt attempt = NamedAttempt::latest);
CLI::Option* add_seconds(CLI::App& app, const std::string& name, Duration& span, const std::string& help);
// A decimal number in that range. For anything else it throws the option's usage error.
std::int64_t whole_number(const std::string& name, std::string_view text, std::int64_t least,
                          std::int64_t most);
// For CLI::Option::check, of the name of an account or of something counted.
std::string objection_to_label(const std::string& name);
void read_numbers_as_decimal(CLI::App& app);  // CLI11 takes 010 for eight.
// CLI11 takes `--name=` for `--name`, and the next word for its value. This makes it `--name ''`.
void part_empty_values(const CLI::App& app, std::vector<std::string>& words);
void add_json(CLI::App& app, bool& json);

// Adds --json and -o.
void add_layout(CLI::App& app, Layout& layout, const Columns& columns);

// The user's name, or the number if this machine knows no name. The view lasts.
std::string_view user_name(Uid uid);

}  // namespace vproc::cli

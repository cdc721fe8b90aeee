// The care that a job needs when its first process will not run on its client's machine.
#pragma once

#include "client/job_requests.h"
#include "shell/briefing.h"
#include "ties/places.h"

namespace vproc {

// Of the machine that this node runs on.
struct HostFacts {
  std::string name;
  ties::Places places;
};

// For a client on another machine: why its job cannot run here, if it names a file of that machine's own.
// A job that `may_run_again` is refused for any mention of one, since its later attempts are not watched.
std::optional<std::string> object_to_paths(const client::Launch& launch, const HostFacts& here, bool has_home,
                                           bool may_run_again = false);
// For such a job that is not refused: see Job::names_at_client. The client's machine has none of them.
std::vector<std::string> names_at_client(const client::Launch& launch, const HostFacts& here);

// Makes the first process check its directory wherever it starts, and open a detached job's output file. If
// it cannot, it leaves a notice and exits with 126. Otherwise it becomes the shell that was asked for.
// A file that the user has not named is opened with care, since others can foresee its name.
// It also does so if its home has a match for one of `names_at_client`, which the job would take for the
// client's.
void add_prologue(client::StartJob& request, bool has_default_output,
                  const std::vector<std::string>& names_at_client);

// What the client has found out for the first process. One with a prologue may start on another machine.
Briefing take_briefing(client::Launch& launch, bool has_prologue);
OutputFile take_output_file(client::Launch& launch);  // After take_briefing.
// Takes the last entry of the environment if it begins with `variable`, and gives its number. Otherwise 0.
std::uint64_t take_number(client::Launch& launch, std::string_view variable);

// The job's directory with no links in its path, since those may be pointed elsewhere while the job runs.
const std::string& physical_directory(const client::Launch& launch);

}  // namespace vproc

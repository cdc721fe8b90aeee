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
  bool can_see_farms_tmp = false;  // This node's agents can.
};

// Why the job cannot run, if it names a file of its client's machine that it would not see: one in /tmp, or
// for a client that `is_from_afar`, one in any local place.
std::optional<std::string> object_to_paths(const client::Launch& launch, const HostFacts& here,
                                           bool is_from_afar);
// The same, for one path of that host's.
std::optional<std::string> object_to_path(const std::string& path, const std::string& host,
                                          const HostFacts& here, bool is_from_afar);
// Why the job must start on this machine, if it must: an argument is a file in a local place.
std::string reason_to_start_here(const client::Launch& launch, const HostFacts& here);
std::string local_file_given(const client::Launch& launch, const HostFacts& here);  // Or empty.
bool names_clients_tmp(std::string_view variable);  // As a stand-in for TMPDIR.
std::vector<std::string> take_names_in_tmp(client::Launch& launch, const HostFacts& here);

// Makes the first process check its directory wherever it starts, and open a detached job's output file. If
// it cannot, it leaves a notice and exits with 126. Otherwise it becomes the shell that was asked for.
// A file that the user has not named is opened with care, since others can foresee its name.
void add_prologue(client::StartJob& request, bool has_default_output, bool awaits_directory);

// What the client has found out for the first process. One with a prologue may start on another machine.
Briefing take_briefing(client::Launch& launch, bool has_prologue);
// Takes the last entry of the environment if it begins with `variable`, and gives its number. Otherwise 0.
std::uint64_t take_number(client::Launch& launch, std::string_view variable);

// The job's directory with no links in its path, since those may be pointed elsewhere while the job runs.
const std::string& physical_directory(const client::Launch& launch);

}  // namespace vproc

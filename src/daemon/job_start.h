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
// for a client that `is_from_afar`, one in /run or the like, or its directory in `local_places`.
std::optional<std::string> object_to_paths(const client::Launch& launch, const HostFacts& here,
                                           bool is_from_afar);
// The same, for one path of that host's.
std::optional<std::string> object_to_path(const std::string& path, const std::string& host,
                                          const HostFacts& here, bool is_from_afar);
// Why the job must start on this machine, if it must: an argument is a file in /run or the like. No walk can
// tell that from another machine's, as it can in `local_places`.
std::string reason_to_start_here(const client::Launch& launch, const HostFacts& here);
std::string local_file_given(const client::Launch& launch, const HostFacts& here);  // Or empty.
// For JobRecord::output_host: "machine NAME" for a file in `local_places`, since host names may repeat. For
// one in another place that machines do not share, the client's host name.
std::string owner_of_output(const std::string& path, const client::Launch& launch, const Job& job,
                            const HostFacts& here);
bool names_clients_tmp(std::string_view variable);  // As a stand-in for TMPDIR.
// A login's folder in /run/user is only on its own machine, and only until it ends. The job's TMPDIR stands
// in.
void replace_runtime_folder(std::vector<std::string>& environment, const std::string& tmpdir);
Box<Job::Submitted> as_submitted(const client::Launch& launch, const HostFacts& here);
std::vector<std::string> take_names_in_tmp(client::Launch& launch, const HostFacts& here);

// Makes the first process check its directory wherever it starts, and open a detached job's output file. If
// it cannot, it leaves a notice and exits with 126. Otherwise it becomes the shell that was asked for.
// A file that the user has not named is opened with care, since others can foresee its name.
struct Prologue {
  bool has_default_output = false, has_input = false;
  bool awaits_directory = false;
  bool copies_script = false;
  std::vector<NodeId> other_seats;  // Where it looks for its directory.
};
void add_prologue(client::StartJob& request, const Prologue& steps);

// What the client has found out for the first process. One with a prologue may start on another machine.
Briefing take_briefing(client::Launch& launch, bool has_prologue);
// Takes the last entry of the environment if it begins with `variable`, and gives its number. Otherwise 0.
std::uint64_t take_number(client::Launch& launch, std::string_view variable);

// The job's directory with no links in its path, since those may be pointed elsewhere while the job runs.
const std::string& physical_directory(const client::Launch& launch);

}  // namespace vproc

// What a job's command may mean in the /tmp of the machine where it was typed, which a farm's job cannot see.
// All of it goes by what exists, and no command is parsed. Here "/tmp" means any of ties::replaced_places.
#pragma once

#include "client/job_requests.h"

namespace vproc::cli {

// Fills in Launch::own_paths, for the node to judge. `script` is the file that the
// job will run, if any.
void describe_own_files(client::Launch& launch, const std::string& script);

}  // namespace vproc::cli

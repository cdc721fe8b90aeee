// `vp requeue J NAMES`, `vp skip` and the names of `vp resume --redo`. Each call blocks.
#pragma once

#include "client/client.h"
#include "vproc/types.h"

namespace vproc::cli {

client::Answer<void> requeue_named(client::Client& cluster, JobId job, const std::vector<std::string>& names);
// It returns once they have ended.
client::Answer<void> skip_named(client::Client& cluster, JobId job, const std::vector<std::string>& names);
client::Answer<std::vector<Redo>> find_redos(JobId job, const std::vector<std::string>& names);

}  // namespace vproc::cli

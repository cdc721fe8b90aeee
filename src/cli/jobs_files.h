// Where this machine has the files that a job or its frames have written, for `vp logs` and `vp web`.
#pragma once

#include <string>

#include "annals/frame.h"
#include "cli/output_file.h"
#include "client/job_requests.h"
#include "client/node_requests.h"

namespace vproc::cli {

// Of a detached job. Both fail if the file is another machine's own.
net::Outcome<OutputFile> output_of(const JobRecord& job);
// `path` is as the frame knew it, and `found` is a node's answer to FindJobsFile for that.
net::Outcome<OutputFile> file_of(const annals::Frame& frame, const std::string& path,
                                 const client::FindJobsFile::Reply& found);

}  // namespace vproc::cli

#include "cli/jobs_files.h"

#include <fmt/core.h>

#include "cli/table.h"
#include "net/directory.h"

namespace vproc::cli {

net::Outcome<OutputFile> output_of(const JobRecord& job) {
  if (const auto objection = objection_to_reading(job.output, job.output_host))
    return net::failure(*objection);
  return OutputFile(job.output, job.uid, job.output_as_named.or_blank());
}

net::Outcome<OutputFile> file_of(const annals::Frame& frame, const std::string& path,
                                 const client::FindJobsFile::Reply& found) {
  const bool ran_here = frame.node && net::Directory::for_client().find(NodeId(*frame.node));
  if (!found.path.empty() && (ran_here || !found.is_machines_own))
    return OutputFile(found.path, Uid(frame.uid));
  const std::string owner = frame.machine.empty() ? "its machine" : frame.machine;
  return net::failure(printable(fmt::format("{} is {}'s own, and cannot be read from here", path, owner)));
}

}  // namespace vproc::cli

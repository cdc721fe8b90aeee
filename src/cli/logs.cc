// vp logs
#include <fmt/core.h>

#include <boost/asio/io_context.hpp>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/output_file.h"
#include "cli/table.h"
#include "client/job_list.h"

namespace vproc::cli {
namespace {

struct Options {
  std::optional<Pid> job;
  bool follow = false;
};

// Returns once the job has ended.
int follow(client::Client& cluster, JobRecord& job, OutputFile& output) {
  std::optional<client::Answer<JobRecord>> end;
  cluster.start(client::WaitJob{job.id}, [&](client::Answer<JobRecord> given) { end = std::move(given); });
  while (!end) {
    if (const auto copied = output.copy(OutputFile::Pace::whole); !copied)
      return complain(final_no, copied.error());
    cluster.loop().run_one_for(OutputFile::poll_period);
  }
  if (!*end) return report(end->error(), std::to_string(job.id.number));
  job = **end;
  return success;
}

int print_log(const Options& options) {
  const auto cluster = client::Client::connect({.outwait_stalls = options.follow});
  if (!cluster) return report(cluster.error());
  const auto listed = (*cluster)->call(client::ListJobs{job_led_by(*options.job)});
  if (!listed) return report(listed.error(), std::to_string(options.job->number));
  JobRecord job = listed->rows.at(0).record;
  if (job.output.empty()) {
    return complain(
        final_no,
        fmt::format("job {} was not started with --detach, so its output went to its client", job.id.number));
  }

  if (const auto objection = objection_to_reading(job.output, job.output_host)) {
    report(job.notices);
    return complain(final_no, *objection);
  }

  OutputFile output(job.output, job.uid);
  const int status = options.follow ? follow(**cluster, job, output) : success;
  if (status != success) return status;
  if (const auto copied = output.copy(OutputFile::Pace::whole); !copied)
    return complain(final_no, copied.error());
  report(job.notices);
  if (output.was_found()) return success;
  return complain(final_no,
                  fmt::format("{} has been removed, or is not on this machine", printable(job.output)));
}

const Command logs("logs", "Print a detached job's output", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_id(app, "JOB", options->job, "The job's ID")->required();
  app.add_flag("-f,--follow", options->follow, "Go on printing until the job has ended");
  app.footer("It reads the file that 'vp jobs' names as the job's output, with your own rights.");
  return [options] { return print_log(*options); };
});

}  // namespace
}  // namespace vproc::cli

// vp jobs and vp wait
#include <fmt/chrono.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/table.h"
#include "client/job_list.h"

namespace vproc::cli {
namespace {

struct Options {
  std::optional<Pid> job;
  bool json = false;
};

Cell unless_empty(std::string_view text) { return text.empty() ? Cell() : Cell(text); }

std::string time_of(WallTime time, bool json) {
  const std::time_t seconds = std::chrono::duration_cast<std::chrono::seconds>(time).count();
  return json ? fmt::format("{:%FT%TZ}", fmt::gmtime(seconds))
              : fmt::format("{:%m-%d %T}", fmt::localtime(seconds));
}

void print_jobs(const std::vector<client::JobRow>& rows, bool json) {
  Table table({"job", "name", "user", "state", "status", "reason", "client", "started", "ended", "command",
               "waiting_for", "notices", "output"},
              json);
  for (const auto& [job, waiting_for] : rows) {
    const bool attached = !job.ended && !job.client.is_detached();
    table.add(
        {job.id.number, unless_empty(job.name), user_name(job.uid), job.ended ? "finished" : "running",
         job.ended ? Cell(job.exit_code()) : Cell(), unless_empty(job.ended ? job.status->reason() : ""),
         attached ? Cell(number_of(job.client.node.node)) : Cell(), time_of(job.started, json),
         unless_empty(job.ended ? time_of(*job.ended, json) : ""),
         json ? job.command : shortened(job.command, 40), unless_empty(waiting_for),
         unless_empty(fmt::to_string(fmt::join(job.notices.describe(), "; "))), unless_empty(job.output)});
  }
  table.print();
}

int list_jobs(const Options& options) {
  const auto cluster = client::Client::connect();
  if (!cluster) return report(cluster.error());
  std::optional<client::Answer<std::vector<client::JobRow>>> rows;
  client::list_jobs(**cluster, options.job ? std::optional(job_led_by(*options.job)) : std::nullopt,
                    [&](auto given) { rows = std::move(given); });
  while (!rows) (*cluster)->wait();
  if (!*rows) return report(rows->error());
  print_jobs(**rows, options.json);
  return success;
}

int wait_for_job(const Options& options) {
  const auto job = client::ask(client::WaitJob{job_led_by(*options.job)}, {.outwait_stalls = true});
  if (!job) return report(job.error(), std::to_string(options.job->number));
  if (options.json) print_jobs({{*job}}, true);
  if (job->status->kind == Status::Kind::node_failure) warn(first_process_lost);
  report(job->notices);
  return job->exit_code();
}

const Command jobs("jobs", "List running and finished jobs", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_id(app, "JOB", options->job, "Only this job");
  add_json(app, options->json);
  app.footer(
      "CLIENT is the node through which the job is attached. WAITING_FOR says why a job is stuck.\n"
      "NOTICES are what its status may not show, such as processes killed by node failure.");
  return [options] { return list_jobs(*options); };
});

const Command wait("wait", "Wait for a job to end, and exit with its status", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_id(app, "JOB", options->job, "The job's ID")->required();
  app.add_flag("--json", options->json, "Print the finished job, as 'vp jobs --json' does");
  app.footer(
      "A job may itself end with 1, 2 or 75. With --json, a job was waited for only if it is printed.");
  return [options] { return wait_for_job(*options); };
});

}  // namespace
}  // namespace vproc::cli

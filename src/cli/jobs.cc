// vp jobs, vp wait and vp resume
#include <fmt/chrono.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/requeue.h"
#include "cli/table.h"
#include "client/job_list.h"
#include "room/shares.h"

namespace vproc::cli {
namespace {

struct Options {
  std::vector<std::string> redo;
  std::optional<Pid> job;
  Layout layout;
  bool no_hang = false;
};

std::string time_of(WallTime time, bool json) {
  const std::time_t seconds = std::chrono::duration_cast<std::chrono::seconds>(time).count();
  return json ? fmt::format("{:%FT%TZ}", fmt::gmtime(seconds)) : local_time(time);
}

Cell number(std::uint64_t count) { return static_cast<std::int64_t>(count); }

const Columns job_columns{
    {"job",         "name",         "user",    "state",       "status",  "reason",      "queued",  "done",
     "failed",      "exact",        "lost",    "cpu_seconds", "memory",  "client",      "account", "priority",
     "cores_limit", "memory_limit", "started", "ended",       "command", "waiting_for", "notices", "output"},
    {"job", "name", "user", "state", "status", "queued", "done", "failed", "command"}};

void print_jobs(const std::vector<client::JobRow>& rows, const Layout& layout) {
  const bool json = layout.json;
  Table table(job_columns, layout);
  for (const auto& [job, waiting_for, activity] : rows) {
    const bool attached = !job.ended && !job.client.is_detached();
    const Tally total = job.progress.or_blank().counts().but_evictions();
    const std::optional<bool> has_lost = job.has_lost_processes();
    table.add({job.id.number,
               unless_empty(job.name),
               user_name(job.uid),
               job.state_name(),
               job.is_settled() ? Cell(job.exit_code()) : Cell(),
               unless_empty(job.is_settled() ? job.status->reason() : ""),
               activity ? number(activity->queued) : Cell(),
               number(total.done),
               number(total.failed),
               Flag{activity && job.has_exact_counts()},
               has_lost ? Cell(Flag{*has_lost}) : Cell(),
               seconds_in(total.cpu_us),
               activity ? Cell(Bytes{activity->memory}) : Cell(),
               attached ? Cell(number_of(job.client.node.node)) : Cell(),
               room::account_name(job.account),
               std::int64_t{job.settings.priority.value},
               job.settings.cores.value ? Cell(*job.settings.cores.value) : Cell(),
               job.settings.memory.value ? Cell(Bytes{*job.settings.memory.value}) : Cell(),
               time_of(job.started, json),
               unless_empty(job.ended ? time_of(*job.ended, json) : ""),
               json || !layout.fields.empty() ? job.command : shortened(job.command, 40),
               unless_empty(waiting_for),
               unless_empty(fmt::to_string(fmt::join(describe(job.notices), "; "))),
               unless_empty(job.output)});
    table.remark("waiting for ", waiting_for);
    for (const std::string& notice : describe(job.notices)) table.remark("", notice);
  }
  table.print();
}

client::Answer<std::vector<client::JobRow>> fetch_jobs(std::optional<JobId> job) {
  return client::Client::connect().and_then(
      [&](const auto& cluster) { return client::list_jobs(*cluster, job); });
}

int list_jobs(const Options& options) {
  const auto rows = fetch_jobs(options.job ? std::optional(job_led_by(*options.job)) : std::nullopt);
  if (!rows) return report(rows.error());
  print_jobs(*rows, options.layout);
  return success;
}

client::Answer<bool> has_ended_for_good(JobId job) {
  return client::ask(client::FindLatestAttempt{job})
      .and_then([](JobId latest) { return client::ask(client::ListJobs{latest}); })
      .map([](const client::ListJobs::Reply& listed) {
        return listed.rows.at(0).record.state() == JobState::finished;
      });
}

int wait_for_job(const Options& options) {
  if (options.no_hang) {
    const client::Answer<bool> has_ended = has_ended_for_good(job_led_by(*options.job));
    if (!has_ended) return report(has_ended.error(), std::to_string(options.job->number));
    if (!*has_ended) return complain(try_again, fmt::format("job {} has not ended", options.job->number));
  }
  const auto job = client::ask(client::WaitJob{job_led_by(*options.job)}, {.outwait_stalls = true});
  if (!job) return report(job.error(), std::to_string(options.job->number));
  // A listing has the latest progress.
  if (options.layout.json)
    print_jobs(fetch_jobs(job->id).value_or(std::vector<client::JobRow>{{*job, "", std::nullopt}}),
               options.layout);
  if (job->status->kind == Status::Kind::node_failure) warn(first_process_lost);
  report(job->notices);
  return job->exit_code();
}

int resume_job(const Options& options) {
  // Only a request that names one attempt can be repeated safely, as it is after a node's failure.
  const client::ClientOptions patient{.outwait_stalls = true};
  const auto latest = client::ask(client::FindLatestAttempt{job_led_by(*options.job)}, patient);
  const auto next = latest.and_then([&](JobId job) { return find_redos(job, options.redo); })
                        .and_then([&](std::vector<Redo> redos) {
                          return client::ask(client::RunJobAgain{*latest, std::move(redos)}, patient);
                        });
  if (!next) return report(next.error(), std::to_string(options.job->number));
  fmt::print("{}\n", next->number);
  return success;
}

const Command jobs("jobs", "List running and finished jobs", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_job(app, "JOB", options->job, "Only this job");
  add_layout(app, options->layout, job_columns);
  app.footer(
      "A terminal gets the main columns, and a pipe all of them.\n"
      "QUEUED, DONE and FAILED count attempts of the job's 'need' commands, and 'vp failures' lists the "
      "failed\n"
      "ones. An eviction is no failure. 'vp status' counts each need once, by how it has ended.\n"
      "Unless EXACT, a node has failed, and a need that was lost with its parent may be miscounted.\n"
      "LOST says whether node failure has killed any of its processes, and is empty if nobody can tell.\n"
      "CPU_SECONDS and MEMORY are those of its real programs.\n"
      "CLIENT is the node through which the job is attached. WAITING_FOR says what holds it back.\n"
      "NOTICES are what its status may not show, such as processes killed by node failure.");
  return [options] { return list_jobs(*options); };
});

const Command wait("wait", "Wait for a job to end, and exit with its status", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_job(app, "JOB", options->job)->required();
  app.add_flag("--json", options->layout.json, "Print the finished job, as 'vp jobs --json' does");
  app.add_flag("--no-hang", options->no_hang, "Give 75 at once if the job has not ended");
  app.footer(
      "A job may itself end with 1, 2 or 75. With --json, a job was waited for only if it is printed.");
  return [options] { return wait_for_job(*options); };
});

const Command resume(
    "resume", "Run an ended job again as its next attempt, and print the new ID",
    [](CLI::App& app) -> Action {
      const auto options = std::make_shared<Options>();
      add_job(app, "JOB", options->job, "A job that was started with --detach")->required();
      app.add_option("--redo", options->redo, "Also render these again, though they are done or skipped")
          ->type_name("NAMES");
      app.footer(
          "It has the same command, directory, environment, output file and number of retries. A 'need -o'\n"
          "that had succeeded gives 0 at once, unless its files have changed. The ID of any of\n"
          "the job's attempts will do, and the latest must have ended.");
      return [options] { return resume_job(*options); };
    });

}  // namespace
}  // namespace vproc::cli

// vp logs
#include <fmt/core.h>

#include <boost/asio/io_context.hpp>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/history/shot.h"
#include "cli/jobs_files.h"
#include "cli/table.h"
#include "client/job_list.h"
#include "client/process_requests.h"

namespace vproc::cli {
namespace {

struct Options {
  std::optional<Pid> job;
  std::optional<std::string> name;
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

// Several needs will do if they have one log.
client::Answer<const ShotNeed*> find_logged_need(const Shot& shot, const std::string& name) {
  auto needs = shot.select({name});
  if (!needs) return tl::unexpected(needs.error());
  const auto is_named_so = [&](const ShotNeed* need) { return need->name() == name; };
  if (std::ranges::any_of(*needs, is_named_so)) std::erase_if(*needs, std::not_fn(is_named_so));
  const ShotNeed* first = needs->front();
  const auto other =
      std::ranges::find_if(*needs, [&](const ShotNeed* need) { return need->last.log != first->last.log; });
  if (other != needs->end())
    return client::failure(Error::refused, fmt::format("'{}' means {} needs, such as {} and {}: name one",
                                                       name, needs->size(), first->name(), (*other)->name()));
  if (first->last.log.empty())
    return client::failure(
        Error::refused,
        fmt::format("{} has no --log, so its output went where its script's does", first->name()));
  return std::ranges::min(*needs, {}, &ShotNeed::is_over);
}

bool is_alive(client::Client& cluster, Pid process) {
  bool is_listed = false;
  const auto note = [&](const std::vector<ProcessRow>& rows) {
    is_listed |= !rows.empty() && rows.front().state != RunState::zombie;
  };
  return process != Pid() && (!cluster.call(client::ListProcesses{Scope::of(process)}, note) || is_listed);
}

// Whether the job, or an attempt that is to follow, may yet run a need that it has not finished.
bool may_yet_run(const ShotNeed& need, const JobRecord& job) {
  if (need.is_finished() || job.is_settled()) return false;
  return !need.is_over() || need.is_earlier || job.awaits_successor() ||
         (job.has_retries() && !job.allows_loss && job.notices.tell_of_lost_work());
}

// One look at a need, and at where its log is.
struct Sighting {
  client::Answer<ShotNeed> need;
  net::Outcome<OutputFile> log = net::failure("");
  bool may_change = false;
};

// An attempt that has just begun may have yet to queue a need that `was_seen`.
Sighting look_for_log(client::Client& cluster, const Options& options, bool was_seen) {
  const auto failure = [](const client::Failure& cause, bool may_change) {
    return Sighting{.need = tl::unexpected(cause), .may_change = may_change || is_retryable(cause.error)};
  };
  const auto shot = read_shot_in_detail(cluster, job_led_by(*options.job));
  if (!shot) return failure(shot.error(), false);
  const JobRecord& job = shot->latest.record;
  const auto need = find_logged_need(*shot, *options.name);
  if (!need) {
    const bool may_be_missing = was_seen || std::ranges::any_of(shot->gaps, &Gap::forbids_success);
    return failure(need.error(), may_be_missing && !job.is_settled() && !shot->select({*options.name}));
  }
  const annals::Frame& last = (*need)->last;
  const auto found = cluster.call(client::FindJobsFile{last.log});
  if (!found) return failure(found.error(), false);
  return {**need, file_of(last, last.log, *found), may_yet_run(**need, job)};
}

// The whole shot is read again only once the need's process has gone. A later attempt may have another log.
int print_needs_log(client::Client& cluster, const Options& options) {
  constexpr int polls_per_look = 5;
  std::optional<OutputFile> output;
  for (bool was_seen = false;;) {
    const auto [need, log, may_change] = look_for_log(cluster, options, was_seen);
    const bool is_awaited = options.follow && may_change;
    was_seen |= need.has_value();
    if (!need && !is_awaited) return report(need.error(), std::to_string(options.job->number));
    const bool has_begun = need && need->last.state != ShotNeed::State::enrolled && need->last.node;
    if (need && !log && (has_begun || !is_awaited)) return complain(final_no, log.error());
    if (log && (!output || output->path() != log->path())) {
      if (output) std::ignore = output->copy(OutputFile::Pace::whole);  // The earlier log's last lines.
      output = *log;
    }
    for (int polls = 1;; ++polls) {
      if (const auto copied = output ? output->copy(OutputFile::Pace::whole) : net::Outcome<>(); !copied)
        return complain(final_no, copied.error());
      if (!is_awaited || (polls % polls_per_look == 0 && !(log && is_alive(cluster, need->process)))) break;
      cluster.loop().run_for(OutputFile::poll_period);
    }
    if (is_awaited) continue;
    if (output->was_found()) return success;
    if (need->last.state == ShotNeed::State::enrolled || need->last.state == ShotNeed::State::queued)
      return complain(final_no, fmt::format("{} has no log yet, since it has not begun", need->name()));
    if (need->last.state == ShotNeed::State::skipped && !has_begun)
      return complain(final_no, fmt::format("{} has no log, since it was skipped", need->name()));
    return complain(final_no, fmt::format("{} has been removed, or is not on this machine", need->last.log));
  }
}

int print_log(const Options& options) {
  const auto cluster = client::Client::connect({.outwait_stalls = options.follow});
  if (!cluster) return report(cluster.error());
  if (options.name) return print_needs_log(**cluster, options);
  const auto listed =
      (*cluster)->call(client::FindLatestAttempt{job_led_by(*options.job)}).and_then([&](JobId latest) {
        return (*cluster)->call(client::ListJobs{latest});
      });
  if (!listed) return report(listed.error(), std::to_string(options.job->number));
  JobRecord job = listed->rows.at(0).record;
  if (job.output.empty()) {
    return complain(
        final_no,
        fmt::format("job {} was not started with --detach, so its output went to its client", job.id.number));
  }

  net::Outcome<OutputFile> found = output_of(job);
  if (!found) {
    report(job.notices);
    return complain(final_no, found.error());
  }

  OutputFile& output = *found;
  const int status = options.follow ? follow(**cluster, job, output) : success;
  if (status != success) return status;
  if (const auto copied = output.copy(OutputFile::Pace::whole); !copied)
    return complain(final_no, copied.error());
  report(job.notices);
  if (output.was_found()) return success;
  return complain(final_no,
                  fmt::format("{} has been removed, or is not on this machine", printable(job.output)));
}

const Command logs("logs", "Print a detached job's output, or a frame's log", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_job(app, "JOB", options->job)->required();
  app.add_option_function<std::string>(
      "NAME", [options](const std::string& name) { options->name = name; },
      "One of its needs, such as beauty.57");
  app.add_flag("-f,--follow", options->follow, "Go on printing until the job or the frame has ended");
  app.footer("It reads the job's output file, or that need's --log, with your own rights.");
  return [options] { return print_log(*options); };
});

}  // namespace
}  // namespace vproc::cli

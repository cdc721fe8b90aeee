// vp status
#include <fmt/core.h>

#include <cmath>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/history/shot.h"
#include "cli/table.h"

namespace vproc::cli {
namespace {

struct StatusOptions {
  std::optional<Pid> job;
  bool json = false;
};

std::string describe_span(std::int64_t seconds) {
  if (seconds < 60) return fmt::format("{}s", seconds);
  if (seconds < 3600) return fmt::format("{}m{:02}s", seconds / 60, seconds % 60);
  return fmt::format("{}h{:02}m", seconds / 3600, seconds / 60 % 60);
}

void print_headline(const Shot& shot) {
  const JobRecord& job = shot.latest.record;
  fmt::print("job {}{} of {}: {}", shot.first.number,
             job.name.empty() ? "" : fmt::format(" ({})", shortened(printable(job.name), 24)),
             user_name(job.uid), job.state_name());
  if (job.is_settled()) fmt::print(" with status {}", job.exit_code());
  if (job.id != shot.first) fmt::print(", as job {} (attempt {})", job.id.number, job.attempt);
  fmt::print("\n");
}

bool is_told_by_lists(std::string_view notice) { return notice.find("'vp status'") != notice.npos; }

void print_details(const Shot& shot) {
  using enum ShotNeed::State;
  constexpr std::size_t longest_list = 250;
  const auto say = [](std::string_view label, std::string_view text) {
    print_folded(fmt::format("{:<13}", fmt::format("{}:", label)), text, terminal_width());
  };
  say("waiting for", shot.latest.waiting_for);
  for (const ShotNeed::State state : {failed, held, skipped, running, queued})
    say(annals::name_of(state), shortened(describe_names(shot.needs, state), longest_list));
  for (const std::string& notice : describe(shot.latest.record.notices)) {
    if (!is_told_by_lists(notice)) say("notice", notice);
  }
}

void print_status(const Shot& shot, bool json) {
  const JobRecord& job = shot.latest.record;
  const bool has_ended = job.is_settled();
  std::array<std::int64_t, ShotNeed::state_names.size()> counts{};
  std::vector<std::string> unfinished;
  for (const ShotNeed& need : shot.needs) {
    ++counts.at(static_cast<std::size_t>(need.state));
    if (!need.is_finished()) unfinished.push_back(need.name_or_command());
  }
  const std::optional<double> left = has_ended ? 0 : estimate_seconds_left(shot.needs);
  const auto seconds = static_cast<std::int64_t>(std::ceil(left.value_or(0)));
  const std::string span = left && !has_ended ? describe_span(seconds) : "";
  const auto [queued, running, held, done, skipped, failed] = counts;
  Table table({"job", "latest", "name", "user", "state", "status", "frames", "queued", "running", "held",
               "done", "skipped", "failed", json ? "eta_seconds" : "eta", "waiting_for", "unfinished"},
              json);
  table.show_only({"frames", "queued", "running", "held", "done", "skipped", "failed", "eta"});
  table.add({shot.first.number, job.id.number, unless_empty(job.name), user_name(job.uid), job.state_name(),
             has_ended ? Cell(job.exit_code()) : Cell(), std::ssize(shot.needs), queued, running, held, done,
             skipped, failed, json && left ? Cell(seconds) : unless_empty(span),
             unless_empty(shot.latest.waiting_for), Texts{unfinished}});
  if (!json) print_headline(shot);
  table.print();
  if (!json) print_details(shot);
}

int show_status(const StatusOptions& options) {
  const auto shot = client::Client::connect().and_then(
      [&](const auto& cluster) { return read_shot(*cluster, job_led_by(*options.job)); });
  if (!shot) return report(shot.error(), std::to_string(options.job->number));
  print_status(*shot, options.json);
  std::fflush(stdout);
  return shot->report_gaps();
}

const Command status_command(
    "status", "Show how far a shot has got, over all its job's attempts", [](CLI::App& app) -> Action {
      const auto options = std::make_shared<StatusOptions>();
      add_job(app, "JOB", options->job, "The job's name, or the ID of any of its attempts")->required();
      add_json(app, options->json);
      app.footer(
          "Each 'need' counts once, by its latest state. One that gave 0 by its receipt is done, and one "
          "that was\n"
          "killed unfinished has failed. ETA is the time until none is queued or running, at the present "
          "pace.\n"
          "If needs may be missing, it says so, and the status is 1. 'vp frames JOB --latest' lists them.");
      return [options] { return show_status(*options); };
    });

}  // namespace
}  // namespace vproc::cli

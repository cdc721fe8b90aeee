// vp frames and vp failures
#include <fmt/core.h>

#include "annals/json_text.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/history/inquiry.h"
#include "cli/table.h"

namespace vproc::cli {
namespace {

using annals::Frame;

struct Options {
  std::optional<Pid> job;
  std::string state;
  bool json = false;
};

Cell number(std::optional<std::uint64_t> count) {
  return count ? Cell(static_cast<std::int64_t>(*count)) : Cell();
}

Cell unless_zero(std::uint64_t count) { return count != 0 ? number(count) : Cell(); }

void print(const std::vector<Frame>& frames, const Options& options) {
  Table table(
      {"pid", "name", "attempt", "state", "node", "machine", "queued", "started", "ended", "seconds",
       "status", "reason", "exact", "cores", "memory", "peak_memory", "cpu_seconds", "log", "command"},
      options.json);
  const auto time_of = [&](const std::string& text) {
    const std::optional<WallTime> time = options.json ? std::nullopt : annals::time_in(text);
    return time ? local_time(*time) : text;
  };
  for (const Frame& frame : frames) {
    if (!options.state.empty() && frame.state != options.state) continue;
    const auto once_begun = [&](Cell cell) { return frame.started.empty() ? Cell() : cell; };
    table.add({number(frame.pid), unless_empty(frame.name), unless_zero(frame.attempt), frame.state,
               number(frame.node), unless_empty(frame.machine), unless_empty(time_of(frame.queued)),
               unless_empty(time_of(frame.started)), unless_empty(time_of(frame.ended)),
               once_begun(Fine{frame.seconds}), number(frame.status), unless_empty(frame.reason),
               Flag{frame.exact}, unless_zero(frame.cores),
               frame.memory ? Cell(Bytes{*frame.memory}) : Cell(), once_begun(Bytes{frame.peak_memory}),
               once_begun(Fine{frame.cpu_seconds}), unless_empty(frame.log), frame.command});
    table.annex("log_hex", annals::hex_unless_utf8(frame.log));
  }
  table.print();
}

int list_frames(const Options& options) {
  const bool with_queued = options.state.empty() || options.state == "queued";
  const auto found = client::Client::connect().and_then(
      [&](const auto& cluster) { return frames_of(*cluster, job_led_by(*options.job), with_queued); });
  if (!found) return report(found.error(), std::to_string(options.job->number));
  print(found->frames, options);
  const bool is_whole = options.state == "failed" && found->has_every_failure;
  for (const Gap& gap : found->gaps) {
    if (!is_whole || gap.kind == Gap::Kind::sequel)
      warn(fmt::format("job {}: {}", options.job->number, gap.text));
  }
  return is_whole || std::ranges::none_of(found->gaps, &Gap::forbids_success) ? success : final_no;
}

std::shared_ptr<Options> add_options(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_id(app, "JOB", options->job, "The job's ID")->required();
  add_json(app, options->json);
  return options;
}

const Command frames("frames", "List every attempt of a job's 'need' commands", [](CLI::App& app) -> Action {
  const auto options = add_options(app);
  app.add_option("--state", options->state, "Only those in this state")
      ->check(CLI::IsMember({"queued", "running", "done", "failed"}));
  app.footer(
      "It reads the farm's history, and so also answers for a job that 'vp jobs' no longer lists.\n"
      "CORES and MEMORY are what the attempt held. PEAK_MEMORY and CPU_SECONDS are what its real programs "
      "used.\n"
      "Unless EXACT, it was lost with its node, and its end and its use are estimates.\n"
      "If attempts are missing from the history, it says so, and the status is 1.");
  return [options] { return list_frames(*options); };
});

const Command failures("failures", "List a job's failed 'need' commands", [](CLI::App& app) -> Action {
  const auto options = add_options(app);
  options->state = "failed";
  app.footer("It is 'vp frames --state failed'. Each attempt of 'need --retry' counts by itself.");
  return [options] { return list_frames(*options); };
});

}  // namespace
}  // namespace vproc::cli

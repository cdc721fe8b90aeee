// vp frames and vp failures
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <functional>
#include <set>

#include "annals/json_text.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/history/shot.h"
#include "cli/table.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "client/process_requests.h"

namespace vproc::cli {
namespace {

using annals::Frame;
using State = annals::FrameState;

struct Options {
  std::optional<Pid> job;
  std::optional<State> state;
  std::string machine;
  Layout layout;
  bool latest = false;
  bool is_named = false;  // So all its attempts are meant.
  bool only_failures = false;
};

Cell number(std::optional<std::uint64_t> count) {
  return count ? Cell(static_cast<std::int64_t>(*count)) : Cell();
}

Cell unless_zero(std::uint64_t count) { return count != 0 ? number(count) : Cell(); }

const Columns frame_columns{
    {"job",    "pid",     "name",        "attempt",     "state",  "node",   "machine",
     "queued", "started", "ended",       "seconds",     "status", "reason", "exact",
     "cores",  "memory",  "peak_memory", "cpu_seconds", "log",    "command"},
    {"pid", "name", "attempt", "state", "machine", "seconds", "status", "reason", "command"}};

// The history may know a machine that the farm has forgotten.
client::Answer<std::string> machine_meant(std::string_view name, std::set<std::string> in_history) {
  if (name.empty() || in_history.contains(std::string(name))) return std::string(name);
  in_history.erase("");
  return client::ask(client::ListNodes{})
      .and_then([&](std::vector<NodeRow> known) {
        for (const std::string& machine : in_history) known.push_back({.machine = machine});
        return client::nodes_on(name, std::move(known));
      })
      .map([](const std::vector<NodeRow>& nodes) { return nodes.front().machine; });
}

template <class Row, class FrameOf = std::identity>
client::Answer<void> print(const std::vector<Row>& rows, const Options& options, FrameOf frame_of = {}) {
  std::set<std::string> machines;
  if (!options.machine.empty()) {
    for (const Row& row : rows) machines.insert(std::invoke(frame_of, row).machine);
  }
  const client::Answer<std::string> machine = machine_meant(options.machine, std::move(machines));
  if (!machine) return tl::unexpected(machine.error());
  Table table(frame_columns, options.layout);
  const bool is_usual = options.layout.fields.empty() ||
                        (options.layout.is_brief && options.layout.fields == frame_columns.brief);
  if (is_usual && options.layout.is_for_terminal() && !options.job)
    table.show_only({"job", "pid", "name", "attempt", "machine", "seconds", "peak_memory", "command"});
  if (options.layout.fields.empty() && !options.layout.is_for_terminal() && options.job)
    table.show_only({frame_columns.all.begin() + 1, frame_columns.all.end()});
  absl::flat_hash_map<std::string, std::string> local_times;
  const auto time_of = [&](const std::string& text) {
    if (options.layout.json || text.empty()) return text;
    const auto [second, is_new] = local_times.try_emplace(text.substr(0, text.find('.')));
    const std::optional<WallTime> time = is_new ? annals::time_in(text) : std::nullopt;
    if (is_new) second->second = time ? local_time(*time) : text;
    return second->second;
  };
  for (const Row& row : rows) {
    const Frame& frame = std::invoke(frame_of, row);
    if (options.state && frame.state != options.state) continue;
    if (!machine->empty() && frame.machine != *machine) continue;
    const auto once_begun = [&](Cell cell) { return frame.started.empty() ? Cell() : cell; };
    table.add({number(frame.job),
               number(frame.pid),
               unless_empty(frame.name),
               unless_zero(frame.attempt),
               name_of(frame.state),
               number(frame.node),
               unless_empty(frame.machine),
               unless_empty(time_of(frame.queued)),
               unless_empty(time_of(frame.started)),
               unless_empty(time_of(frame.ended)),
               once_begun(Fine{frame.seconds}),
               number(frame.status),
               unless_empty(frame.reason),
               Flag{frame.exact},
               unless_zero(frame.cores),
               frame.memory ? Cell(Bytes{*frame.memory}) : Cell(),
               once_begun(Bytes{frame.peak_memory}),
               once_begun(Fine{frame.cpu_seconds}),
               unless_empty(frame.log),
               frame.command});
    table.annex("log_hex", annals::hex_unless_utf8(frame.log));
  }
  table.print();
  return {};
}

bool has_failed_or_is_held(const ShotNeed& need) {
  return need.state == ShotNeed::State::failed || need.state == ShotNeed::State::held;
}

int list_latest(const Options& options) {
  auto shot = client::Client::connect().and_then(
      [&](const auto& cluster) { return read_shot_in_detail(*cluster, job_led_by(*options.job)); });
  if (!shot) return report(shot.error(), std::to_string(options.job->number));
  if (options.only_failures) std::erase_if(shot->needs, std::not_fn(has_failed_or_is_held));
  for (ShotNeed& need : shot->needs) {
    if (need.repeat != 1) need.last.name = need.name();
    need.last.state = need.state;
  }
  if (const auto printed = print(shot->needs, options, &ShotNeed::last); !printed)
    return report(printed.error());
  return shot->report_gaps();
}

int list_running(const Options& options) {
  if (options.state && options.state != State::running)
    return complain(usage_error, "name a job: without one, only running frames are listed");
  const auto cluster = client::Client::connect();
  if (!cluster) return report(cluster.error());
  const auto recent = Recent::ask_scribe(**cluster, {});
  if (!recent) return report(recent.error());
  std::vector<Frame> rows;
  for (const auto& [job, page] : recent->pages) {
    for (const Attempt& attempt : page.attempts) {
      if (Frame frame = Frame::of(page.job, "", attempt); frame.state == State::running)
        rows.push_back(std::move(frame));
    }
  }
  std::ranges::sort(rows, {}, [](const Frame& frame) { return std::tie(frame.started, frame.pid); });
  const auto printed = print(rows, options);
  return printed ? success : report(printed.error());
}

client::Answer<std::vector<JobId>> attempts_meant(client::Client& cluster, const Options& options) {
  const JobId job = job_led_by(*options.job);
  if (!options.is_named) return std::vector{job};
  return cluster.call(client::ListAttempts{job}).map([](const std::vector<JobRecord>& attempts) {
    std::vector<JobId> jobs;
    std::ranges::transform(attempts, std::back_inserter(jobs), &JobRecord::id);
    return jobs;
  });
}

// Also by `vp requeue` or `vp skip`.
bool was_evicted(const Frame& frame) {
  static const std::string reason = Status::evicted().reason();
  return frame.reason == reason;
}

// An eviction is a failure only if its need has ended with it. To tell, the attempts are read again after the
// processes, since a need that had gone by then can make no more.
client::Answer<JobsFrames> frames_but_evictions(client::Client& cluster, JobId job) {
  auto found = frames_of(cluster, job, /*with_queued=*/false);
  if (!found || std::ranges::none_of(found->frames, was_evicted)) return found;
  NeedsOfAttempt needs(found->frames.size());
  const auto listed =
      cluster.call(client::ListProcesses{Scope::of(job)}, [&](const std::vector<ProcessRow>& rows) {
        for (const ProcessRow& row : rows) needs.add_process({job}, row);
      });
  if (!listed) return tl::unexpected(listed.error());
  found = frames_of(cluster, job, /*with_queued=*/false);
  if (!found) return found;
  for (Frame frame : found->frames) needs.add(std::move(frame));
  absl::flat_hash_set<Frame::Key> final_failures;
  for (const ShotNeed& need : needs.take(/*has_job_ended=*/false)) {
    if (has_failed_or_is_held(need)) final_failures.insert(need.last.key());
  }
  std::erase_if(found->frames, [&](const Frame& frame) {
    return was_evicted(frame) && !final_failures.contains(frame.key());
  });
  return found;
}

int list_frames(const Options& options) {
  if (!options.job) return list_running(options);
  if (options.latest || options.state == State::held) return list_latest(options);  // No attempt is held.
  const bool with_queued = !options.state || options.state == State::queued;
  const auto cluster = client::Client::connect();
  const auto jobs = cluster.and_then([&](const auto& farm) { return attempts_meant(*farm, options); });
  if (!jobs) return report(jobs.error(), std::to_string(options.job->number));
  std::vector<Frame> all;
  std::vector<std::string> warnings;
  bool is_short = false;
  for (const JobId job : *jobs) {
    auto found =
        options.only_failures ? frames_but_evictions(**cluster, job) : frames_of(**cluster, job, with_queued);
    if (!found) return report(found.error(), std::to_string(job.number));
    if (all.empty()) all.swap(found->frames);
    std::ranges::move(found->frames, std::back_inserter(all));
    const bool is_whole = options.state == State::failed && found->has_every_failure;
    for (const Gap& gap : found->gaps) {
      if (gap.kind == Gap::Kind::sequel ? job == jobs->back() : !is_whole)
        warnings.push_back(fmt::format("job {}: {}", job.number, gap.text));
    }
    is_short |= !is_whole && std::ranges::any_of(found->gaps, &Gap::forbids_success);
  }
  if (const auto printed = print(all, options); !printed) return report(printed.error());
  for (const std::string& warning : warnings) warn(warning);
  return is_short ? final_no : success;
}

int list_failures(Options options) {
  options.only_failures = true;
  if (options.latest || options.is_named) return list_latest(options);
  options.state = State::failed;
  return list_frames(options);
}

std::shared_ptr<Options> add_options(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_job(app, "JOB", options->job, "The job's ID, or its name for all its attempts")
      ->each([options](const std::string& word) { options->is_named = !parse_id(word); });
  app.add_flag("--latest", options->latest,
               "One row for each need, over all the job's attempts, as 'vp status' counts them")
      ->needs("JOB");
  app.add_option("--machine", options->machine, "Only those that ran there last")->type_name("NAME");
  add_layout(app, options->layout, frame_columns);
  return options;
}

const Command frames("frames", "List every attempt of a job's 'need' commands", [](CLI::App& app) -> Action {
  const auto options = add_options(app);
  const auto choose = [options](const std::string& name) {
    options->state = annals::frame_state_named(name);
  };
  app.add_option_function<std::string>("--state", choose, "Only those in this state. 'held' implies --latest")
      ->check(CLI::IsMember(
          std::vector<std::string>(ShotNeed::state_names.begin(), ShotNeed::state_names.end())));
  app.footer(
      "With no JOB it lists those that are running in the whole farm, the oldest first.\n"
      "It reads the farm's history, and so also answers for a job that 'vp jobs' no longer lists.\n"
      "CORES and MEMORY are what the attempt held. PEAK_MEMORY and CPU_SECONDS are what its real programs "
      "used.\n"
      "Unless EXACT, it was lost with its node, and its end and its use are estimates.\n"
      "If attempts are missing from the history, it says so, and the status is 1.");
  return [options] { return list_frames(*options); };
});

const Command failures("failures", "List a job's failed 'need' commands", [](CLI::App& app) -> Action {
  const auto options = add_options(app);
  app.get_option("JOB")->required();
  app.footer(
      "By a name, or with --latest, it has one row for each need that 'vp status' counts as failed or held.\n"
      "By an ID it has one for each attempt that failed, though a retry may have succeeded. An attempt that\n"
      "was evicted, requeued or skipped has not failed, unless its need could not be run again.");
  return [options] { return list_failures(*options); };
});

}  // namespace
}  // namespace vproc::cli

// vp priority and vp limit
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/table.h"
#include "client/steer_job.h"
#include "room/need.h"

namespace vproc::cli {
namespace {

constexpr std::string_view no_limit = "none";

struct Options {
  std::optional<Pid> job;
  room::SettingsChange change;
  bool json = false;
};

int steer(const Options& options) {
  using Steered = client::Answer<client::SteerJob::Reply>;
  const Steered job = client::Client::connect().and_then([&](const auto& cluster) {
    std::optional<Steered> answer;
    client::steer_job(*cluster, job_led_by(*options.job), options.change,
                      [&](Steered given) { answer = std::move(given); });
    while (!answer) cluster->wait();
    return *answer;
  });
  if (!job) return report(job.error(), std::to_string(options.job->number));
  const room::JobSettings& settings = job->settings;
  Table table({"job", "priority", "cores_limit", "memory_limit"}, options.json);
  table.add({job->job.number, std::int64_t{settings.priority.value},
             settings.cores.value ? Cell(*settings.cores.value) : Cell(),
             settings.memory.value ? Cell(Bytes{*settings.memory.value}) : Cell()});
  table.print();
  return success;
}

const Command priority_command("priority", "Show or change a job's priority", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_job(app, "JOB", options->job)->required();
  const auto take = [options](const std::string& text) {
    options->change.priority =
        static_cast<room::Priority>(whole_number("N", text, room::lowest_priority, room::highest_priority));
  };
  app.add_option_function<std::string>("N", take, "From -100 to 100")->type_name("");
  add_json(app, options->json);
  app.footer(
      "The needs of a higher priority get room first, whatever the shares. Above 0 they also evict lower\n"
      "needs that have --evict. Only operators may go above 0, or change another user's job.\n"
      "What an operator has lowered, only an operator may raise.");
  return [options] { return steer(*options); };
});

const Command limit_command(
    "limit", "Show or change how much a job's needs may have", [](CLI::App& app) -> Action {
      const auto options = std::make_shared<Options>();
      add_job(app, "JOB", options->job)->required();
      const auto take_cores = [options](const std::string& text) {
        std::optional<std::uint32_t>& cores = options->change.cores.emplace();
        if (text != no_limit)
          cores = static_cast<std::uint32_t>(whole_number("--cores", text, 0, 1'000'000'000));
      };
      const auto take_memory = [options](const std::string& text) {
        std::optional<std::uint64_t>& memory = options->change.memory.emplace();
        if (text == no_limit) return;
        const room::Parsed<std::uint64_t> bytes = room::parse_size(text);
        if (!bytes) throw CLI::ValidationError("--memory", bytes.error());
        memory = *bytes;
      };
      app.add_option_function<std::string>("--cores", take_cores,
                                           "The most that they may hold together. 0 starts none")
          ->type_name("N|none");
      app.add_option_function<std::string>("--memory", take_memory,
                                           "Of each that has yet to begin, in place of its own -m")
          ->type_name("SIZE|none");
      add_json(app, options->json);
      app.footer(
          "Needs that are running go on as they are. The limits pass to the job's next attempt, and through\n"
          "'vp resume'. Only the job's user and operators may change them.\n"
          "What an operator has lowered, only an operator may raise.");
      return [options] { return steer(*options); };
    });

}  // namespace
}  // namespace vproc::cli

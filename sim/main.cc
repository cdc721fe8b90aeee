// vpsim: runs the simulator. See docs/internals/simulator.md.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <random>
#include <thread>

#include "base/invariant.h"
#include "sim/scenario/stage.h"
#include "sim/trial/campaign.h"

namespace vproc::sim {
namespace {

int replay(const std::function<Violation()>& run) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // A broken invariant must not take the trace with it.
  const Violation violation = run();
  fmt::print("{}\n", violation ? "FAILED: " + *violation : "every promise held");
  return violation ? 1 : 0;
}

void print_rare_branches() {
  std::map<std::string_view, std::uint64_t> counts;
  for (const RareBranch* branch : RareBranch::all()) counts[branch->name] += branch->count;
  for (const auto& [name, count] : counts) fmt::print("{:12}  {}\n", count, name);
}

int perform_scenarios(const std::string& file, const std::string& name, const Campaign& campaign,
                      std::optional<std::uint64_t> traced) {
  int performed = 0, failed = 0;
  for (const Scenario& scenario : read_scenarios(file)) {
    if (!name.empty() && name != scenario.name) continue;
    if (traced) return replay([&] { return perform(scenario, *traced, true); });
    fmt::print("{}: {}\n", scenario.name, scenario.promise);
    ++performed;
    if (run_campaign(campaign, [&](std::uint64_t seed) { return perform(scenario, seed, false); }) == 0)
      continue;
    fmt::print("replay one with: vpsim scenarios {} {} --trace SEED\n", file, scenario.name);
    ++failed;
  }
  fmt::print("{} of {} scenarios failed\n", failed, performed);
  return failed == 0 && performed != 0 ? 0 : 1;
}

void add_campaign_options(CLI::App& command, Campaign& campaign) {
  command.add_option("--runs", campaign.runs);
  command.add_option("--from", campaign.first_seed, "The first seed");
  command.add_option("--workers", campaign.workers)->check(CLI::PositiveNumber);
  command.add_option("--max-failures", campaign.max_failures, "Stop after so many");
  command.add_option("--cpu-seconds", campaign.cpu_seconds_a_run, "A run that needs more has failed");
}

int run(int argc, char** argv) {
  CLI::App app("Runs the process layer under a seeded clock and network, and checks its promises.");
  app.require_subcommand(1);
  int status = 0;
  std::uint64_t seed = 1;
  Campaign campaign{.first_seed = std::uint64_t{std::random_device()()} * 1000,
                    .runs = 10'000,
                    .workers = std::max(std::thread::hardware_concurrency(), 1U)};

  CLI::App* trace = app.add_subcommand("trace", "Replay one seed, and print all that happens");
  trace->add_option("seed", seed)->required();
  trace->callback([&] { status = replay([&] { return run_random_trial(seed, true); }); });

  CLI::App* random =
      app.add_subcommand("random", "Run random schedules, fresh ones unless told where to start");
  add_campaign_options(*random, campaign);
  std::uint64_t least_seed = 0;
  random->add_flag_callback(
      "--job-control", [&] { least_seed = job_control_seeds; }, "Dwell on groups, sessions and stops");
  random->add_flag_callback(
      "--subreapers", [&] { least_seed = subreaper_seeds; }, "Dwell on subreapers");
  random->add_flag_callback(
      "--sick-node", [&] { least_seed = sick_node_seeds; },
      "Demand progress beside a fault that never heals");
  random->add_flag_callback(
      "--churn", [&] { least_seed = churn_seeds; }, "Demand progress while nodes keep failing");
  random->callback([&] {
    if (campaign.first_seed < least_seed) campaign.first_seed += least_seed;
    fmt::print("{} runs from seed {}\n", campaign.runs, campaign.first_seed);
    const auto failures =
        run_campaign(campaign, [](std::uint64_t next) { return run_random_trial(next, false); });
    print_rare_branches();
    fmt::print("{} failed{}\n", failures, failures == 0 ? "" : "; replay one with: make sim SEED=n");
    status = failures == 0 ? 0 : 1;
  });

  std::string file, name;
  std::optional<std::uint64_t> traced;
  CLI::App* scenarios =
      app.add_subcommand("scenarios", "Perform the scenarios of a file, each under many seeds");
  scenarios->add_option("file", file)->required()->check(CLI::ExistingFile);
  scenarios->add_option("name", name, "Only this scenario");
  scenarios->add_option("--trace", traced, "Replay this seed, and print all that happens");
  add_campaign_options(*scenarios, campaign);
  scenarios->callback([&] { status = perform_scenarios(file, name, campaign, traced); });

  CLI11_PARSE(app, argc, argv);
  return status;
}

}  // namespace
}  // namespace vproc::sim

int main(int argc, char** argv) { return vproc::sim::run(argc, argv); }

#include <CLI/CLI.hpp>

#include "day.h"

int main(int count, char** arguments) {
  vproc::bench::DayOptions options;
  CLI::App app("A farm's day in the simulator");
  app.add_option("--nodes", options.nodes)->check(CLI::Range(4, int{vproc::max_node}));
  app.add_option("--frame", options.frame, "The median frame, in seconds")->check(CLI::Range(1, 3600));
  app.add_option("--frames", options.frames, "The day's length, in median frames")
      ->check(CLI::Range(31, 10'000));
  app.add_option("--memory", options.memory, "Scales the memory that frames ask for");
  app.add_option("--licences", options.licences, "For each node; half of the shots then want them");
  app.add_option("--backlog", options.backlog, "How many times the waiting work would fill the farm");
  app.add_flag("--wide-users", options.wide_users, "Four users have only frames of 32 cores");
  app.add_flag("--moves,!--no-moves", options.moves, "Move running frames to open nodes");
  app.add_flag("--steered", options.is_steered, "Two accounts share the farm, and rush jobs evict frames");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, count, arguments);
  vproc::bench::run_day(options);
}

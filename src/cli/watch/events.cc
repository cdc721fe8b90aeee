// vp events.
#include <fmt/core.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/watch/event_text.h"
#include "client/client.h"
#include "client/farm_requests.h"

namespace vproc::cli {
namespace {

struct Options {
  bool json = false, no_moves = false;
  std::optional<Pid> job;
};

void print(const Options& options, const client::WatchEvents::Item& item) {
  if (item.dropped != 0)
    warn(fmt::format("{} events were dropped, because they were not read in time", item.dropped));
  const observe::Event& event = item.event;
  if (options.no_moves && event.kind == observe::Event::Kind::moved) return;
  if (options.job && event.job != 0 && event.job != options.job->number) return;
  const auto json = json_of(event);
  fmt::print("{}\n",
             options.json ? json.dump() : json["time"].get<std::string>() + "  " + sentence_for(event));
  std::fflush(stdout);
}

int watch(const Options& options) {
  const auto client = client::Client::connect();
  if (!client) return report(client.error());
  (*client)->on_reconnect([] { warn("connected anew; events may have been missed"); });
  const auto end = (*client)->call(client::WatchEvents{}, [&](const auto& item) { print(options, item); });
  return end ? success : report(end.error());
}

const Command events("events", "Follow node changes, moves and deaths as they happen",
                     [](CLI::App& app) -> Action {
                       auto options = std::make_shared<Options>();
                       app.add_flag("--json", options->json, "Print one JSON object a line");
                       add_job(app, "--job", options->job, "Leave out the processes of other jobs");
                       app.add_flag("--no-moves", options->no_moves, "Leave out moves");
                       return [options] { return watch(*options); };
                     });

}  // namespace
}  // namespace vproc::cli

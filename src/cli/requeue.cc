// vp requeue
#include "cli/arguments.h"
#include "cli/command.h"
#include "client/client.h"
#include "client/process_requests.h"

namespace vproc::cli {
namespace {

int requeue_attempt(Pid pid) {
  const auto cluster = client::Client::connect({.outwait_stalls = true});
  if (!cluster) return report(cluster.error());
  std::optional<client::Answer<client::Done>> answer;
  (*cluster)->start(
      client::Requeue{pid}, [&](auto given) { answer = std::move(given); }, client::IfLost::fail);
  while (!answer) (*cluster)->wait();
  return *answer ? success : report(answer->error(), std::to_string(pid.number));
}

const Command requeue(
    "requeue", "End an attempt of 'need --retry', and queue it again", [](CLI::App& app) -> Action {
      const auto pid = std::make_shared<std::optional<Pid>>();
      add_id(app, "PID", *pid, "Any process of the attempt, or its 'need'")->required();
      app.footer(
          "The attempt gets the signal and the time of its --evict, or else SIGTERM and 2 s. The need keeps "
          "its\n"
          "place in the queue, and uses up no retry. An attempt that could not be run again is left to run.");
      return [pid] { return requeue_attempt(**pid); };
    });

}  // namespace
}  // namespace vproc::cli

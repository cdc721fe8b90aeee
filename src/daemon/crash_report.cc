#include "daemon/crash_report.h"

#include <fmt/format.h>

namespace vproc {
namespace {

constexpr std::size_t events_shown = 40;

std::string describe(const Recorder::Event& event, Instant now) {
  const auto age = static_cast<std::int64_t>(microseconds_in(now.time_since_epoch()) - event.microseconds);
  std::string line =
      fmt::format("{} us before this turn: {} ({})", age, event.name, std::uint32_t{event.value});
  if (event.peer != no_node) line += fmt::format(", peer {}", number_of(event.peer));
  if (event.job != 0) line += fmt::format(", job {}", event.job);
  return line;
}

}  // namespace

std::vector<std::string> crash_report(const std::string& message, Node* node) {
  std::vector<std::string> lines{message,
                                 "this is a bug in vpd. The node stops, so as to give no wrong answer, and "
                                 "its processes will be reported as killed by node failure"};
  if (node == nullptr) return lines;
  const Roster& roster = node->roster();
  lines.push_back(fmt::format("node {}, admitted in view {}, was in view {}, which had {}settled",
                              number_of(roster.here()), roster.self().since, roster.view().number,
                              node->barrier().is_settled() ? "" : "not "));
  const std::vector<Recorder::Event> events = node->post().recorder().events();
  for (std::size_t i = events.size() - std::min(events.size(), events_shown); i < events.size(); ++i)
    lines.push_back(describe(events[i], node->timers().now()));
  return lines;
}

}  // namespace vproc

#include "cli/watch/event_text.h"

#include <fmt/chrono.h>

namespace vproc::cli {
namespace {

using enum observe::Event::Kind;

std::string_view name_of(observe::Event::Kind kind) {
  switch (kind) {
    case node_up: return "node_up";
    case node_suspect: return "node_suspect";
    case node_draining: return "node_draining";
    case node_down: return "node_down";
    case moved: return "moved";
    case lost: return "lost";
    case leader_ended: return "leader_ended";
  }
  return "unknown";
}

std::string time_now() {
  const auto now = std::chrono::system_clock::now();
  const auto milliseconds = std::chrono::duration_cast<std::chrono::milliseconds>(now.time_since_epoch());
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     milliseconds.count() % 1000);
}

}  // namespace

std::string sentence_for(const observe::Event& event) {
  const auto node = number_of(event.node);
  switch (event.kind) {
    case node_up: return fmt::format("node {} is up", node);
    case node_suspect: return fmt::format("node {} is suspect: its heartbeats have stopped", node);
    case node_draining: return fmt::format("node {} is draining", node);
    case node_down: return fmt::format("node {} is down", node);
    case moved:
      return fmt::format("process {} of job {} moved from node {} to {}", event.pid, event.job,
                         number_of(event.from), node);
    case lost:
      if (event.pid == 0)
        return fmt::format("orphans of job {} were killed by the failure of node {}", event.job, node);
      return fmt::format("process {} of job {} was killed by the failure of node {}", event.pid, event.job,
                         node);
    case leader_ended:
      return fmt::format("the first process of job {} ended with status {} ({})", event.job,
                         event.status.shell_code(), event.status.reason());
  }
  return "something happened that this version of vp does not know";
}

nlohmann::ordered_json json_of(const observe::Event& event) {
  nlohmann::ordered_json json{
      {"time", time_now()}, {"event", name_of(event.kind)}, {"node", number_of(event.node)}};
  if (event.node == no_node) json["node"] = nullptr;
  if (event.job != 0) {
    json["pid"] = event.pid;
    if (event.pid == 0) json["pid"] = nullptr;
    json["job"] = event.job;
  }
  if (event.kind == moved) json["from"] = number_of(event.from);
  if (event.kind == lost || event.kind == leader_ended) {
    const Status status = event.kind == lost ? Status::node_failure() : event.status;
    json["status"] = status.shell_code();
    json["reason"] = status.reason();
  }
  json["text"] = sentence_for(event);
  return json;
}

}  // namespace vproc::cli

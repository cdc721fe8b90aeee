// vp metrics: the whole cluster in Prometheus's text format, printed once or served.
#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/watch/farm.h"
#include "cli/watch/http.h"

namespace vproc::cli {
namespace {

constexpr std::pair<std::string_view, std::string_view> node_measures[] = {
    {"arrivals_total", "Processes that have moved to the node."},
    {"balancer_moves_total", "Processes that the balancer has moved off the node."},
    {"children_lost_total", "Children of the node's processes that were killed by node failure."},
    {"pieces_sent_total", "Pieces of messages sent to other nodes."},
    {"pieces_resent_total", "Pieces that had to be sent again."},
    {"tracked_ids", "IDs that the node keeps from reuse, for a process, group, session or listed job."},
    {"table_entries",
     "Entries in all the tables of the node's core. With no job running, only listed jobs have any."},
    {"clients", "Clients connected to the node."},
};

class Exposition {
 public:
  void family(std::string_view name, std::string_view help) {
    name_ = fmt::format("vproc_{}", name);
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }
  void sample(auto value) { text += fmt::format("{} {}\n", name_, value); }
  void sample(std::string_view label, auto key, auto value) {
    text += fmt::format("{}{{{}=\"{}\"}} {}\n", name_, label, key, value);
  }

  std::string text;

 private:
  std::string name_;
};

void expose_nodes(const Farm& farm, Exposition& out) {
  out.family("nodes", "Nodes in each state.");
  for (const auto state : {NodeState::up, NodeState::suspect, NodeState::draining, NodeState::down}) {
    out.sample("state", name_of(state), farm.count(state));
  }
  out.family("nodes_unanswered", "Live nodes whose figures are missing from this scrape.");
  out.sample(farm.census.gaps.size());
  const auto each_node = [&](std::string_view name, std::string_view help, auto value) {
    out.family(name, help);
    for (const NodeRow& row : farm.nodes) out.sample("node", number_of(row.node), value(row));
  };
  each_node("node_up", "1 if the node is up or draining.", [](const NodeRow& row) {
    return int{row.state == NodeState::up || row.state == NodeState::draining};
  });
  each_node("node_processes", "Processes on the node.",
            [](const NodeRow& row) { return row.load.processes; });
  each_node("node_load", "Processes on the node that keep wanting a core.",
            [](const NodeRow& row) { return row.load.cores(); });
  for (const auto& [name, help] : node_measures) {
    out.family(fmt::format("node_{}", name), help);
    for (const auto& [node, measures] : farm.census.nodes) {
      const auto found = measures.find(std::string(name));
      if (found != measures.end()) out.sample("node", number_of(node), found->second);
    }
  }
}

std::string expose(const Farm& farm) {
  Exposition out;
  expose_nodes(farm, out);
  out.family("jobs", "Listed jobs in each state.");
  out.sample("state", "running", std::ranges::count(farm.jobs, false, &Farm::Job::ended));
  out.sample("state", "ended", std::ranges::count(farm.jobs, true, &Farm::Job::ended));
  out.family("job_processes", "Processes of each running job.");
  for (const Farm::Job& job : farm.jobs) {
    if (!job.ended) out.sample("job_id", job.id, job.share.processes);
  }
  return std::move(out.text);
}

int print_once(client::Client& client) {
  std::optional<client::Answer<Farm>> farm;
  look_at_farm(client, [&](auto answer) { farm = std::move(answer); });
  while (!farm) client.wait();
  if (!*farm) return report(farm->error());
  fmt::print("{}", expose(**farm));
  return success;
}

[[noreturn]] void serve(client::Client& client, const std::string& address, std::uint16_t port) {
  port = http::listen(client.loop(), address, port, [&](const http::Request& request, http::Respond respond) {
    if (request.path != "/metrics") return respond({404, "The metrics are at /metrics.\n"});
    look_at_farm(client, [respond](const client::Answer<Farm>& farm) {
      respond(farm ? http::Response{200, expose(*farm), "text/plain; version=0.0.4"}
                   : http::Response{503, farm.error().message});
    });
  });
  fmt::print("http://{}:{}/metrics\n", address, port);
  std::fflush(stdout);
  for (;;) client.wait();
}

const Command metrics("metrics", "Print or serve Prometheus metrics for the whole cluster",
                      [](CLI::App& app) -> Action {
                        auto port = std::make_shared<std::optional<std::uint16_t>>();
                        auto address = std::make_shared<std::string>("127.0.0.1");
                        auto* serving = app.add_option(
                            "--port", *port, "Serve them over HTTP, at /metrics. 0 takes a free port");
                        app.add_option("--address", *address,
                                       "Where to listen (127.0.0.1). Whoever can reach it can read them")
                            ->needs(serving);
                        return [=] {
                          const auto client = client::Client::connect();
                          if (!client) return report(client.error());
                          if (*port) serve(**client, *address, **port);
                          return print_once(**client);
                        };
                      });

}  // namespace
}  // namespace vproc::cli

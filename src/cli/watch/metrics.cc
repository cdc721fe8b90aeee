// vp metrics: the whole cluster in Prometheus's text format, printed once or served.
#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/table.h"
#include "cli/watch/farm.h"
#include "cli/watch/http.h"

namespace vproc::cli {
namespace {

constexpr std::pair<std::string_view, std::string_view> node_measures[] = {
    {"arrivals_total", "Processes that have moved to the node."},
    {"balancer_moves_total", "Processes that the balancer has moved off the node."},
    {"children_lost_total",
     "Children of the node's processes that were killed by node failure. The first coordinator adds one for "
     "each job that lost orphans."},
    {"pieces_sent_total", "Pieces of messages sent to other nodes."},
    {"pieces_resent_total", "Pieces that had to be sent again."},
    {"tracked_ids", "IDs that the node keeps from reuse, for a process, group, session or listed job."},
    {"table_entries",
     "Entries in all the tables of the node's core. With no job running, only listed jobs have any."},
    {"clients", "Clients connected to the node."},
};

std::string escaped(std::string_view label) {
  std::string text;
  for (const char letter : printable(label)) {
    if (letter == '"' || letter == '\\') text += '\\';
    text += letter;
  }
  return text;
}

bool is_running(const Farm::Job& job) { return !job.ended && !job.is_queued; }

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
  void sample(const NodeRow& row, auto value) {
    text += fmt::format("{}{{node=\"{}\",machine=\"{}\"}} {}\n", name_, number_of(row.node),
                        escaped(row.machine), value);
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
    for (const NodeRow& row : farm.nodes) out.sample(row, value(row));
  };
  each_node("node_up", "1 if the node is up or draining.", [](const NodeRow& row) {
    return int{row.state == NodeState::up || row.state == NodeState::draining};
  });
  each_node("node_processes", "Processes on the node.",
            [](const NodeRow& row) { return row.load.processes; });
  each_node("node_load", "Processes on the node that keep wanting a core.",
            [](const NodeRow& row) { return row.load.cores(); });
  each_node("node_cores", "Cores that the node has for needs.",
            [](const NodeRow& row) { return row.capacity.cores; });
  each_node("node_memory_bytes", "Memory that the node has for needs.",
            [](const NodeRow& row) { return row.capacity.memory; });
  if (farm.knows_use) {
    each_node("node_cores_held", "Cores that needs hold on the node.",
              [&](const NodeRow& row) { return farm.held_on(row.node).cores; });
    each_node("node_memory_held_bytes", "Memory that needs hold on the node.",
              [&](const NodeRow& row) { return farm.held_on(row.node).memory; });
    each_node("node_closed", "1 if the node is closed to some or all needs, as 'vp nodes' explains.",
              [&](const NodeRow& row) { return int{is_closed(row, farm.occupancy)}; });
  }
  for (const auto& [name, help] : node_measures) {
    out.family(fmt::format("node_{}", name), help);
    for (const NodeRow& row : farm.nodes) {
      const auto measures = farm.census.nodes.find(row.node);
      if (measures == farm.census.nodes.end()) continue;
      const auto found = measures->second.find(std::string(name));
      if (found != measures->second.end()) out.sample(row, found->second);
    }
  }
}

// Finished jobs expire, so none of these is a counter.
void expose_usage(const Farm& farm, Exposition& out) {
  const auto by_user = [&](std::string_view name, std::string_view help, auto value) {
    std::map<std::string, decltype(value(Farm::Job()))> sums;
    for (const Farm::Job& job : farm.jobs) sums[job.user] += value(job);
    out.family(fmt::format("user_{}", name), fmt::format("{}, in each user's listed jobs.", help));
    for (const auto& [user, sum] : sums) out.sample("user", escaped(user), sum);
  };
  const auto by_user_and_job = [&](std::string_view name, std::string_view help, auto value) {
    by_user(name, help, value);
    out.family(fmt::format("job_{}", name), fmt::format("{}, in each running job.", help));
    for (const Farm::Job& job : farm.jobs) {
      if (!job.ended) out.sample("job_id", job.id, value(job));
    }
  };
  using Job = const Farm::Job&;
  by_user("jobs", "Running jobs", [](Job job) { return is_running(job) ? 1 : 0; });
  by_user_and_job("processes", "Processes", [](Job job) { return job.share.processes; });
  if (!farm.knows_use) return;
  by_user_and_job("needs_queued", "Needs that wait for room", [](Job job) { return job.activity.queued; });
  by_user_and_job("needs_done", "Needs that ended with status 0", [](Job job) { return job.total.done; });
  by_user_and_job("needs_failed", "Needs that ended with another status",
                  [](Job job) { return job.total.failed; });
  by_user_and_job("cores_held", "Cores held by needs", [](Job job) { return job.activity.cores_held; });
  by_user_and_job("memory_held_bytes", "Memory held by needs",
                  [](Job job) { return job.activity.memory_held; });
  by_user_and_job("memory_bytes", "Resident memory of real programs",
                  [](Job job) { return job.activity.memory; });
  by_user_and_job("cpu_seconds", "Processor time of real programs",
                  [](Job job) { return seconds_in(job.total.cpu_us); });
}

void expose_steering(const Farm& farm, Exposition& out) {
  const auto each_job = [&](std::string_view name, std::string_view help, auto value_of) {
    out.family(name, help);
    for (const Farm::Job& job : farm.jobs) {
      if (const auto value = value_of(job.settings); value && !job.ended)
        out.sample("job_id", job.id, *value);
    }
  };
  using Settings = const room::JobSettings&;
  each_job("job_priority", "The priority of each running job.",
           [](Settings job) { return std::optional<int>(job.priority.value); });
  each_job("job_cores_limit", "The most cores that the job may hold, if it has a limit.",
           [](Settings job) { return job.cores.value; });
  each_job("job_memory_limit_bytes", "The memory of each of the job's needs, if it has been set.",
           [](Settings job) { return job.memory.value; });

  out.family("account_weight", "The weight by which each account shares the farm.");
  for (const auto& [name, share] : farm.accounts.shares) out.sample("account", escaped(name), share.weight);
  if (!farm.knows_use) return;
  auto uses = farm.occupancy.accounts;
  for (const auto& [name, share] : farm.accounts.shares) uses.try_emplace(name);
  out.family("account_cores_held", "Cores held by each account's needs.");
  for (const auto& [name, use] : uses) out.sample("account", escaped(name), use.held.cores);
  out.family("account_jobs_waiting", "Each account's jobs that have needs queued.");
  for (const auto& [name, use] : uses) out.sample("account", escaped(name), use.jobs_waiting);
}

void expose_devices(const Farm& farm, Exposition& out) {
  Counts all, held;
  for (const NodeRow& row : farm.nodes) {
    for (const auto& [kind, count] : row.capacity.devices.or_blank())
      all[kind] += row.state != NodeState::down ? count : 0;
  }
  for (const auto& [node, devices] : farm.occupancy.devices) {
    for (const auto& [kind, count] : devices) held[kind] += count;
  }
  out.family("devices", "Devices of each kind, on nodes that are not down.");
  for (const auto& [kind, count] : all) out.sample("kind", escaped(kind), count);
  if (!farm.knows_use) return;
  out.family("devices_held", "Devices of each kind that needs hold.");
  for (const auto& [kind, count] : all) out.sample("kind", escaped(kind), held[kind]);
}

void expose_demand(const Farm& farm, Exposition& out) {
  out.family("count", "How many the farm has of each counted thing, such as a licence.");
  for (const auto& [name, total] : farm.counts.totals) out.sample("name", name, total);
  if (!farm.knows_use) return;
  out.family("count_held", "How many of each counted thing needs hold.");
  for (const auto& [name, total] : farm.counts.totals)
    out.sample("name", name, room::count_in(farm.occupancy.counts, name));
  auto queued = farm.occupancy.cores_queued;
  queued.try_emplace({});
  out.family("cores_queued", "Cores that needs wait for, by the tags that they ask for.");
  for (const auto& [tags, cores] : queued) out.sample("tags", fmt::to_string(fmt::join(tags, ",")), cores);
}

std::string expose(const Farm& farm) {
  Exposition out;
  expose_nodes(farm, out);
  out.family("jobs", "Listed jobs in each state.");
  out.sample("state", "queued", std::ranges::count(farm.jobs, true, &Farm::Job::is_queued));
  out.sample("state", "running", std::ranges::count_if(farm.jobs, is_running));
  out.sample("state", "ended", std::ranges::count(farm.jobs, true, &Farm::Job::ended));
  expose_usage(farm, out);
  expose_steering(farm, out);
  expose_devices(farm, out);
  expose_demand(farm, out);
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
                        // --port lets Prometheus fetch the metrics, and --address lets it do so from another
                        // machine. Both are off unless asked for: there is no token, and the metrics show job
                        // IDs and users' names. Use them where only trusted machines can reach the port. No
                        // gain was measured, and no journal entry covers them; see docs/watching.md.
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

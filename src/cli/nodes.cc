// vp nodes
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/node_requests.h"

namespace vproc::cli {
namespace {

std::string_view role_of(const NodeRow& row) {
  if (row.coordinator) return "coordinator";
  return row.takes_work ? "worker" : "no-work";
}

int list_nodes(bool json) {
  const auto nodes = client::ask(client::ListNodes{});
  if (!nodes) return report(nodes.error());
  Table table({"node", "state", "machine", "processes", "load", "role", "why"}, json);
  for (const NodeRow& row : *nodes) {
    table.add({number_of(row.node), name_of(row.state), row.machine, row.load.processes, row.load.cores(),
               role_of(row), row.why});
  }
  table.print();
  return success;
}

const Command nodes("nodes", "List the nodes", [](CLI::App& app) -> Action {
  const auto json = std::make_shared<bool>();
  add_json(app, *json);
  app.footer(
      "A node is up, suspect (silent or with no data path, and awaiting its verdict), draining or down.\n"
      "Its load is the number of its processes that keep wanting a core.\n"
      "Its role is worker, coordinator (which works too), or no-work if it only serves clients.");
  return [json] { return list_nodes(*json); };
});

}  // namespace
}  // namespace vproc::cli

// vp nodes
#include <fmt/format.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/table.h"
#include "cli/watch/farm.h"
#include "client/client.h"
#include "client/node_requests.h"
#include "room/devices.h"

namespace vproc::cli {
namespace {

std::string_view role_of(const NodeRow& row) {
  if (row.coordinator) return "coordinator";
  if (!row.takes_work) return "no-work";
  return row.capacity.is_transient ? "transient" : "worker";
}

const Columns node_columns{
    {"node", "state", "machine", "processes", "load", "cores", "memory", "cores_held", "memory_held", "tags",
     "devices", "devices_held", "role", "moves", "why"},
    {"node", "state", "machine", "load", "cores", "cores_held", "memory", "memory_held", "tags", "role"}};

int list_nodes(const Layout& layout) {
  const bool json = layout.json;
  const auto nodes = client::ask(client::ListNodes{});
  if (!nodes) return report(nodes.error());
  const auto occupancy = client::ask(client::ListRoom{});
  Table table(node_columns, layout);
  for (const NodeRow& row : *nodes) {
    room::Amount held;
    if (occupancy && occupancy->nodes.contains(row.node)) held = occupancy->nodes.at(row.node);
    const std::string tags = fmt::to_string(fmt::join(row.capacity.tags, ","));
    const std::string devices = room::describe_devices(row.capacity.devices.or_blank());
    const bool holds_devices = occupancy && occupancy->devices.contains(row.node);
    const std::string devices_held =
        holds_devices ? room::describe_devices(occupancy->devices.at(row.node)) : "";
    const std::string memory = room::describe_size(row.capacity.memory),
                      memory_held = room::describe_size(held.memory);
    const auto size_cell = [json](std::uint64_t bytes, const std::string& text) {
      return json ? Cell(static_cast<std::int64_t>(bytes)) : Cell(text);
    };
    const auto list_cell = [json](const std::string& list) { return json ? Cell(list) : unless_empty(list); };
    const std::string why = remarks_on(row, occupancy.value_or(room::Occupancy()));
    table.add({number_of(row.node), name_of(row.state), row.machine, row.load.processes, row.load.cores(),
               std::int64_t{row.capacity.cores}, size_cell(row.capacity.memory, memory),
               occupancy ? Cell(static_cast<std::int64_t>(held.cores)) : Cell(),
               occupancy ? size_cell(held.memory, memory_held) : Cell(), list_cell(tags), list_cell(devices),
               occupancy ? list_cell(devices_held) : Cell(), role_of(row),
               std::string_view(row.capacity.copies_ahead ? "live" : "frozen"), why});
    table.remark("", why);
  }
  table.print();
  return success;
}

const Command nodes("nodes", "List the nodes", [](CLI::App& app) -> Action {
  const auto layout = std::make_shared<Layout>();
  add_layout(app, *layout, node_columns);
  app.footer(
      "A node is up, suspect (silent or with no data path, and awaiting its verdict), draining or down.\n"
      "Its load is the cores that needs hold, plus its other processes that keep wanting a core.\n"
      "Its cores and memory are what it has for 'need'. What is held of them is blank while that is not "
      "known.\n"
      "Its role is worker, coordinator (which works too), transient if it runs only needs,\n"
      "or no-work if it only serves clients.\n"
      "Its moves are live if a large program runs on while its memory is copied from there, and frozen if\n"
      "the node's kernel or its copy_ahead setting does not allow that.");
  return [layout] { return list_nodes(*layout); };
});

}  // namespace
}  // namespace vproc::cli

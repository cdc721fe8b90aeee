// vp ps
#include <fmt/format.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/process_tree.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/process_requests.h"

namespace vproc::cli {
namespace {

struct Options {
  std::optional<Pid> job, pid, group, session;
  bool tree = false, partial = false;
  Layout layout;

  Scope narrowest() const {
    if (pid) return Scope::of(*pid);
    if (group) return Scope::of(group_led_by(*group));
    if (session) return Scope::of(session_led_by(*session));
    return job ? Scope::of(job_led_by(*job)) : Scope::cluster();
  }
  bool selects(const ProcessRow& row) const {
    const auto fits = [](const std::optional<Pid>& wanted, std::uint32_t has) {
      return !wanted || wanted->number == has;
    };
    return fits(job, row.job) && fits(group, row.pgid) && fits(session, row.sid);
  }
};

const Columns process_columns{{"pid", "ppid", "pgid", "sid", "job", "node", "origin", "user", "state",
                               "cpu_seconds", "memory", "why", "command"},
                              {"pid", "ppid", "job", "node", "user", "state", "memory", "why", "command"}};

void print_rows(const std::vector<ProcessRow>& rows, const Layout& layout) {
  Table table(process_columns, layout);
  for (const ProcessRow& row : rows) {
    table.add({row.pid.number, row.ppid, row.pgid, row.sid, row.job, number_of(row.node),
               number_of(row.pid.origin()), user_name(row.uid), name_of(row.state),
               seconds_in(row.footprint.cpu_us), Bytes{row.footprint.memory},
               row.why.empty() ? Cell() : Cell(row.why), row.command});
  }
  table.print();
}

int list_processes(const Options& options) {
  const auto connected = client::Client::connect();
  if (!connected) return report(connected.error());
  client::Client& cluster = **connected;

  std::vector<ProcessRow> rows;
  cluster.on_reconnect([&] { rows.clear(); });
  const auto listed = cluster.call(client::ListProcesses{options.narrowest(), options.partial},
                                   [&](std::vector<ProcessRow> more) {
                                     for (ProcessRow& row : more) {
                                       if (options.selects(row)) rows.push_back(std::move(row));
                                     }
                                   });
  if (!listed) return report(listed.error());

  // Scripts get the same rows with or without --tree: each names its parent.
  if (options.tree && !options.layout.json) {
    fmt::print("{}", draw_tree(rows));
  } else {
    print_rows(rows, options.layout);
  }
  for (const NodeId gap : listed->gaps) {
    warn(fmt::format("node {} did not answer, so its processes are missing", number_of(gap)));
  }
  return success;
}

const Command ps("ps", "List processes", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_job(app, "-j,--job", options->job, "Only this job's");
  add_id(app, "-p,--pid", options->pid, "Only this process");
  add_id(app, "-g,--group", options->group, "Only this process group's");
  add_id(app, "-s,--session", options->session, "Only this session's");
  app.add_flag("--tree", options->tree, "Show children under their parents, and fold like ones into counts");
  // With this, a listing waits 2 s for a silent node, not for its verdict. It is off because the list may
  // then lack processes. Use it to look at a farm while nodes fail. The gain was not measured. No journal
  // entry covers the choice; see docs/commands.md, and journal/bugs/core-8.md for how gaps are named.
  app.add_flag("--partial", options->partial, "Do not wait for silent nodes; name them on stderr");
  add_layout(app, options->layout, process_columns);
  app.footer(
      "Every process is listed once, zombies too, even while it moves. No match is an empty list.\n"
      "If the list cannot be had in full, nothing is printed and the status is 75.");
  return [options] { return list_processes(*options); };
});

}  // namespace
}  // namespace vproc::cli

// vp drain, vp undrain and vp balance.
#include <fmt/core.h>
#include <unistd.h>

#include <limits>
#include <set>
#include <thread>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/follow.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/farm_requests.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "net/directory.h"

namespace vproc::cli {
namespace {

using balance::DrainWish;
using client::AdjustBalance;
using client::DrainNode;
using Clock = std::chrono::steady_clock;

constexpr double usual_timeout = 600;

// With `outwaits`, it waits for what cannot leave to end.
int drain(DrainNode request, double timeout, bool outwaits) {
  const std::string node = fmt::format("node {}", number_of(request.node));
  const auto will_wait = [&](const balance::DrainProgress& so_far) {
    return outwaits && !so_far.stuck.empty() && !so_far.needs_another_node;
  };
  const auto began = Clock::now();
  auto next_word = began + 2s;
  std::set<std::string> named;
  const auto progress = follow(request, timeout, [&](const balance::DrainProgress& so_far) {
    request.wish.is_repeated = true;
    const bool is_late = request.wish.deadline && Clock::now() - began > *request.wish.deadline + 2s;
    if (!so_far.waiting_for.empty() && Clock::now() > next_word && (is_late || isatty(STDERR_FILENO) != 0)) {
      warn(fmt::format("{} is waiting for {}", node, so_far.waiting_for));
      next_word = Clock::now() + 2s;
    }
    if (!will_wait(so_far)) return so_far.waiting_for.empty();
    for (const std::string& thing : so_far.stuck) {
      const bool is_new = named.insert(thing).second;
      if (is_new) warn(fmt::format("{} is waiting for {}", node, printable(thing)));
    }
    std::this_thread::sleep_for(200ms);  // This may last for hours.
    return false;
  });
  if (!progress) return report(progress.error(), node);
  if (progress->is_overruled) {
    return complain(final_no, fmt::format("{} has been {} by another command", node,
                                          request.wish.draining ? "opened to work" : "drained"));
  }
  for (const std::string& thing : progress->stuck) warn(fmt::format("{} keeps {}", node, printable(thing)));
  if (!progress->waiting_for.empty()) {
    return complain(try_again, fmt::format("{} is still waiting for {}", node, progress->waiting_for));
  }
  if (progress->is_complete()) return success;
  if (will_wait(*progress)) return complain(try_again, fmt::format("{} is still waiting for those", node));
  return complain(final_no, fmt::format("{} is not safe to stop. It takes no new work until 'vp undrain {}'",
                                        node, number_of(request.node)));
}

// All the nodes begin before any is waited for, so that none is sent another's processes.
int drain_together(const std::string& name, const std::vector<NodeRow>& nodes, const DrainWish& wish,
                   double timeout, bool outwaits) {
  std::vector<DrainNode> requests;
  for (const NodeRow& row : nodes) {
    if (client::is_in_view(row) || requests.empty()) requests.push_back({row.node, wish});
  }
  for (DrainNode& request : requests) {
    if (const auto begun = client::ask(request); !begun) return report(begun.error(), name);
    request.wish.is_repeated = true;
  }
  const auto began = Clock::now();
  int worst = success;
  for (const DrainNode& request : requests) {
    const int status = drain(request, timeout - (Clock::now() - began) / 1.0s, outwaits);
    if (status != success && worst != final_no) worst = status;
  }
  return worst;
}

// Not if a node with another number has taken its address.
bool may_come_back(const NodeRow& row, const std::vector<NodeRow>& nodes) {
  return std::ranges::none_of(
      nodes, [&](const NodeRow& other) { return client::is_in_view(other) && other.address == row.address; });
}

// Only a node that runs can withdraw its reason.
int check_all_open(const std::string& name, const std::vector<NodeRow>& nodes) {
  int status = success;
  for (const NodeRow& row : nodes) {
    if (!may_come_back(row, nodes) || row.drain_reason.empty()) continue;
    status = complain(try_again,
                      fmt::format("node {} of {} is out, and stays closed ({}). Undrain it once it is back",
                                  number_of(row.node), name, printable(row.drain_reason)));
  }
  return status;
}

// A node that did not leave in good order may come back at any moment, and would be open to work.
int check_absentees(const std::string& name, const std::vector<NodeRow>& nodes, const DrainWish& wish) {
  const auto absent = std::ranges::find_if(nodes, [&](const NodeRow& row) {
    return may_come_back(row, nodes) && row.drain_reason.empty() &&
           (row.why != "it left" || !wish.reason.empty());
  });
  if (absent == nodes.end()) return success;
  return complain(
      try_again, fmt::format("{} is empty, but its node {} is out ({}), and would take work if it came back. "
                             "Drain again once it has, or make sure that its daemon stays stopped",
                             name, number_of(absent->node), printable(absent->why)));
}

// A node that has started meanwhile is open to work, and may have taken what its neighbours could not send
// away.
int drain_machine(const std::string& name, const DrainWish& wish, double timeout, bool outwaits) {
  const auto began = Clock::now();
  std::set<Incarnation> emptied;
  for (bool is_first = true;; is_first = false) {
    const auto nodes = client::ask(client::ListNodes{}).and_then(std::bind_front(client::nodes_on, name));
    if (!nodes && nodes.error().error == Error::no_such_node)
      return complain(usage_error, nodes.error().message);
    if (!nodes) return report(nodes.error());
    const std::size_t known = emptied.size();
    for (const NodeRow& row : *nodes) {
      if (client::is_in_view(row)) emptied.insert({row.node, row.since});
    }
    if (!is_first && emptied.size() == known) return check_absentees(name, *nodes, wish);
    const int status = drain_together(name, *nodes, wish, timeout - (Clock::now() - began) / 1.0s, outwaits);
    if (status != success) return status;
    if (!wish.draining) return check_all_open(name, *nodes);
  }
}

Action set_up_drain(CLI::App& app, bool draining) {
  auto node = std::make_shared<std::string>();
  auto timeout = std::make_shared<std::optional<double>>();
  auto wish = std::make_shared<DrainWish>(DrainWish{draining});
  auto outwaits = std::make_shared<bool>();
  app.add_option("NODE", *node, "The node's number, or a machine's name for all its nodes")
      ->required()
      ->check([](const std::string& word) {
        return client::is_machine_name(word) || net::parse_node(word)
                   ? ""
                   : fmt::format("a node's number is from 1 to {}", max_node);
      });
  app.add_option("--timeout", *timeout, "Seconds to wait (600). The node carries on without us")
      ->check(CLI::NonNegativeNumber);
  if (draining) {
    // This empties a node without killing what cannot move. It is off, so that a drain names such a process
    // and returns; with it the wait has no limit. Use it to let a frame finish. No gain was measured, and no
    // journal entry covers it; see docs/operations.md.
    app.add_flag("--wait", *outwaits,
                 "Wait for what cannot move to end, with no limit unless --timeout is given");
    app.add_option("--reason", wish->reason,
                   "Keep the node closed through restarts, until 'vp undrain', and say why")
        ->check([](const std::string& text) {
          const bool fits = !text.empty() && text.size() <= DrainWish::longest_reason;
          return fits ? "" : fmt::format("a reason has from 1 to {} bytes", DrainWish::longest_reason);
        });
    const auto take_deadline = [wish](const std::string& text) {
      double seconds = 0;
      if (!(CLI::detail::lexical_cast(text, seconds) && seconds >= 0 &&
            seconds * 1s <= DrainWish::longest_deadline))
        throw CLI::ValidationError("--deadline", "it must be a number of seconds, and at most a year");
      wish->deadline = std::chrono::duration_cast<Duration>(seconds * 1s);
    };
    app.add_option_function<std::string>(
           "--deadline", take_deadline,
           "Seconds until the node must be empty. What cannot move is ended in time")
        ->type_name("SECONDS");
  }
  return [=] {
    const double seconds = timeout->value_or(*outwaits ? std::numeric_limits<double>::infinity()
                                                       : usual_timeout + wish->deadline.value_or(0s) / 1.0s);
    if (client::is_machine_name(*node)) return drain_machine(*node, *wish, seconds, *outwaits);
    return drain({*net::parse_node(*node), *wish}, seconds, *outwaits);
  };
}

const Command drain_command("drain", "Empty a node, so that stopping it harms no job", [](CLI::App& app) {
  app.footer(
      "Moves the node's processes and streams elsewhere, and hands over its clients and duties.\n"
      "Status 0 means that the node is safe to stop. Status 1 comes with a list of what cannot move.");
  return set_up_drain(app, true);
});

const Command undrain_command("undrain", "Let a drained node take work again",
                              [](CLI::App& app) { return set_up_drain(app, false); });

int adjust(const AdjustBalance& request, bool json) {
  const bool changes = request.enabled || request.moves_per_minute;
  const auto reply = follow(request, changes ? 20 : 0, [](const auto& so_far) { return so_far.in_force; });
  if (!reply) return report(reply.error());
  if (changes && !reply->in_force) return complain(try_again, "the change has not reached every node yet");
  const balance::Settings& settings = reply->settings;
  Table table({"balancer", "rate"}, json);
  table.add({settings.enabled ? "on" : "off", std::int64_t{settings.moves_per_minute}});
  table.print();
  return success;
}

const Command balance_command(
    "balance", "Show or set the balancer, for the whole cluster", [](CLI::App& app) -> Action {
      struct Options {
        std::string state;
        AdjustBalance request;
        bool json = false;
      };
      auto options = std::make_shared<Options>();
      app.add_option("STATE", options->state, "Turn it on or off")->check(CLI::IsMember({"on", "off"}));
      app.add_option("--rate", options->request.moves_per_minute, "The most moves it makes in a minute")
          ->check(CLI::Range(1, 1'000'000));
      add_json(app, options->json);
      app.footer(
          "The balancer moves processes from nodes well above the mean load to nodes below it.\n"
          "It leaves alone the jobs that were started with '--place here'.");
      return [options] {
        if (!options->state.empty()) options->request.enabled = options->state == "on";
        return adjust(options->request, options->json);
      };
    });

}  // namespace
}  // namespace vproc::cli

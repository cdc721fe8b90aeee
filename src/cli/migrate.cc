// vp migrate
#include <fmt/core.h>

#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <deque>
#include <sstream>

#include "cli/arguments.h"
#include "cli/command.h"
#include "client/client.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "client/process_requests.h"
#include "files/standard_devices.h"

namespace vproc::cli {
namespace {

using client::Migrate;
using Outcome = client::Answer<client::Done>;

// A stall says nothing of a move that is under way, so we wait for its end.
const client::ClientOptions patient{.outwait_stalls = true};
constexpr Duration retry_delay = 250ms;
constexpr int max_retries = 60;
constexpr std::size_t max_line = 256;

// Runs moves concurrently, and those of one process in the order given.
class Mover {
 public:
  using Listener = std::function<void(const Migrate&, const Outcome&)>;

  Mover(client::Client& cluster, Listener listener) : cluster_(cluster), listener_(std::move(listener)) {
    cluster_.on_reconnect([this] { ++reconnections_; });
  }

  std::size_t unfinished() const { return unfinished_; }
  bool has_room() const { return unfinished_ < client::max_calls_at_once; }

  void add(const Migrate& move) {
    ++unfinished_;
    auto& turns = turns_[move.pid];
    turns.push_back(move);
    if (turns.size() == 1) send(move, reconnections_, 0);
  }

 private:
  // "Retry" promises that the process is at its source. If the node that we first asked was lost we cannot
  // know that, so we ask on until there is a final answer, or else say that we cannot tell.
  void send(const Migrate& move, std::size_t reconnections_before, int retries) {
    const auto on_answer = [=, this](const Outcome& outcome) {
      const bool in_doubt =
          !outcome && outcome.error().error == Error::unavailable && reconnections_ != reconnections_before;
      if (!in_doubt) return finish(move, outcome);
      if (retries == max_retries || cluster_.is_out_of_touch())
        return finish(move, client::failure(Error::outcome_unknown, outcome.error().message));
      const auto pause = std::make_shared<boost::asio::steady_timer>(cluster_.loop(), retry_delay);
      pause->async_wait([=, this, keep = pause](auto) { send(move, reconnections_before, retries + 1); });
    };
    cluster_.start(move, on_answer, client::IfLost::repeat_after_verdict);
  }

  void finish(const Migrate& move, const Outcome& outcome) {
    --unfinished_;
    listener_(move, outcome);
    auto& turns = turns_[move.pid];
    turns.pop_front();
    if (turns.empty()) return void(turns_.erase(move.pid));
    send(turns.front(), reconnections_, 0);
  }

  client::Client& cluster_;
  Listener listener_;
  std::map<Pid, std::deque<Migrate>> turns_;  // The first of each is under way.
  std::size_t unfinished_ = 0, reconnections_ = 0;
};

// The nodes of each machine that has been named, which take turns.
class Machines {
 public:
  client::Answer<NodeId> node_on(const std::string& name) {
    if (!nodes_) nodes_ = client::ask(client::ListNodes{});
    if (!*nodes_) return tl::unexpected(std::exchange(nodes_, std::nullopt)->error());
    const auto there = client::nodes_on(name, **nodes_);
    if (!there) return tl::unexpected(there.error());
    const auto is_open = [](const NodeRow& row) { return row.state == NodeState::up && row.takes_work; };
    const auto open = static_cast<std::size_t>(std::ranges::count_if(*there, is_open));
    const std::size_t turn = turns_[name]++;
    return there->at(turn % std::max<std::size_t>(open, 1)).node;
  }

 private:
  std::optional<client::Answer<client::ListNodes::Reply>> nodes_;
  std::map<std::string, std::size_t> turns_;
};

// A number that no node can have is still a well-formed request, which the cluster refuses.
client::Answer<Migrate> parse_move(const std::string& line, bool force, Machines& machines) {
  std::string pid, node, extra;
  std::istringstream(line) >> pid >> node >> extra;
  const auto process = parse_id(pid), destination = parse_id(node);
  if (process && extra.empty() && client::is_machine_name(node))
    return machines.node_on(node).map([&](NodeId to) { return Migrate{*process, to, force}; });
  if (!process || !destination || destination->number > UINT16_MAX || !extra.empty())
    return client::failure(Error::invalid);
  return Migrate{*process, static_cast<NodeId>(destination->number), force};
}

int report_name(const client::Failure& failure) {
  return failure.error == Error::no_such_node ? complain(usage_error, failure.message) : report(failure);
}

bool is_unknown(const Outcome& outcome) {
  return !outcome && outcome.error().error == Error::outcome_unknown;
}

int report_move(const Migrate& move, const Outcome& outcome) {
  if (!is_unknown(outcome)) return report(outcome.error(), std::to_string(move.pid.number));
  return complain(cannot_tell, fmt::format("{0}: {1}. It may have moved: see 'vp ps --pid {0}'",
                                           move.pid.number, outcome.error().message));
}

std::string_view word_for(const Outcome& outcome) {
  if (outcome) return "ok";
  if (outcome.error().error == Error::no_such_process) return "gone";
  if (is_unknown(outcome)) return "unknown";
  return is_retryable(outcome.error().error) ? "retry" : "refused";
}

int move_one(client::Client& cluster, const Migrate& move) {
  int status = success;
  Mover mover(cluster, [&](const Migrate&, const Outcome& outcome) {
    if (!outcome) status = report_move(move, outcome);
  });
  for (mover.add(move); mover.unfinished() > 0;) cluster.wait();
  return status;
}

// Takes a line from `text`, reading more as needed. EAGAIN if none has come yet; empty at the end.
OrErrno<std::string> next_line(StandardDevices& input, std::string& text) {
  while (text.find('\n') == std::string::npos && text.size() <= max_line) {
    const auto more = input.read(Channel::input, 4096, Until::any);
    if (!more) return more;
    if (more->empty()) return std::exchange(text, {});
    text += *more;
  }
  const std::string line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
  text.erase(0, line.size());
  return line;
}

int move_many(client::Client& cluster, bool force) {
  int status = success;
  Mover mover(cluster, [&](const Migrate& move, const Outcome& outcome) {
    const std::string_view word = word_for(outcome);
    fmt::print("{} {} {}\n", move.pid.number, number_of(move.to), word);
    if (word == "refused") report_move(move, outcome);
    if (is_unknown(outcome)) status = report_move(move, outcome);
  });
  bool readable = true, ended = false;
  StandardDevices input(cluster.loop(), [&] { readable = true; });
  std::string text;
  Machines machines;
  for (std::size_t line_number = 0;; cluster.wait()) {
    while (readable && !ended && mover.has_room()) {
      const auto line = next_line(input, text);
      if (!line && line.error() == EAGAIN) {
        readable = false;
      } else if (!line || line->empty()) {
        ended = true;
        if (!line) status = complain(final_no, fmt::format("cannot read: {}", std::strerror(line.error())));
      } else if (++line_number; const auto move = parse_move(*line, force, machines)) {
        mover.add(*move);
      } else if (move.error().error != Error::invalid) {
        status = report_name(move.error());
      } else if (line->find_first_not_of(" \t\r\n") != std::string::npos) {
        status = complain(usage_error, fmt::format("line {} is not 'PID NODE'", line_number));
      }
    }
    std::fflush(stdout);
    if (ended && mover.unfinished() == 0) return status;
  }
}

int migrate(const std::vector<std::string>& words, bool force) {
  const bool from_input = words == std::vector<std::string>{"-"};
  Machines machines;
  const auto move = parse_move(words.size() == 2 ? words[0] + ' ' + words[1] : "", force, machines);
  if (!move && move.error().error != Error::invalid) return report_name(move.error());
  if (!from_input && !move) return complain(usage_error, "give 'PID NODE', or '-'. See 'vp migrate --help'.");
  const auto cluster = client::Client::connect(patient);
  if (!cluster) return report(cluster.error());
  return move ? move_one(**cluster, *move) : move_many(**cluster, force);
}

const Command command("migrate", "Move a running process to another node", [](CLI::App& app) -> Action {
  const auto words = std::make_shared<std::vector<std::string>>();
  app.add_option("MOVE", *words,
                 "PID NODE, or - to read such lines from stdin. A machine's name will do for NODE")
      ->required();
  // This moves a process that its ties would hold. It is off because the process loses its local files and
  // sockets. Use it to empty a machine when they no longer matter. No gain was measured. journal/ties.md has
  // what goes wrong without ties, and docs/machines.md this option.
  const auto* force = app.add_flag("--force")->description(
      "Even off a machine that it is tied to. What ties it stays behind");
  app.footer(
      "With -, moves run concurrently, and 'PID NODE ok|gone|refused|retry' is printed as each ends.\n"
      "Moves of one process take turns. One that is refused, or may be retried, left the process in place.\n"
      "If the whole cluster is lost during a move, the word is 'unknown' and the status 69.");
  return [words, force] { return migrate(*words, force->count() != 0); };
});

}  // namespace
}  // namespace vproc::cli

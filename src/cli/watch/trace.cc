// vp trace: the nodes' flight recorders, as a file in the JSON trace format that Perfetto opens.
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <nlohmann/json.hpp>

#include "cli/arguments.h"
#include "cli/command.h"
#include "client/client.h"
#include "client/farm_requests.h"

namespace vproc::cli {
namespace {

using Json = nlohmann::json;
using Kind = Recorder::Kind;
using observe::Recording;

constexpr int clock_readings = 5;
constexpr const char* usual_output = "vp-trace.json";

struct Options {
  std::optional<Pid> job;
  double seconds = 2;
  std::string output;
};

// What must be added to a time on that node's clock to give one on the asking node's. It is wrong by at most
// half of the round trip.
std::int64_t clock_lag(const Recording& reading) {
  return static_cast<std::int64_t>((reading.asked_at + reading.answered_at) / 2 - reading.read_at);
}

Recording quickest_reading(client::Client& client, const Recording& first) {
  Recording best{.read_at = first.read_at, .asked_at = first.asked_at, .answered_at = first.answered_at};
  for (int i = 0; i < clock_readings; ++i) {
    // A reading that fails leaves the earlier ones to go by.
    (void)client.call(client::ReadRecorders{{.node = first.node}}, [&](const Recording& next) {
      if (next.answered_at - next.asked_at < best.answered_at - best.asked_at) best = next;
    });
  }
  return best;
}

// A machine is a process of the trace, and each of its nodes is a thread. An arrow joins the two ends of a
// batch.
class Trace {
 public:
  explicit Trace(std::FILE* file) : file_(file) {
    fmt::print(file_, R"({{"displayTimeUnit":"ms","traceEvents":[)");
  }

  void add_machine(const std::string& name, std::int64_t lag, std::uint64_t error) {
    const std::size_t number = machines_.size() + 1;
    machines_[name] = {number, lag};
    write({{"ph", "M"},
           {"name", "process_name"},
           {"pid", number},
           {"args", {{"name", fmt::format("{} (clock within {} us)", name, error)}}}});
  }
  bool has_machine(const std::string& name) const { return machines_.contains(name); }

  void add(const Recording& recording) {
    const auto [machine, lag] = machines_.at(recording.machine);
    const Json place{{"pid", machine}, {"tid", number_of(recording.node)}};
    write_at(place, {{"ph", "M"}, {"name", "thread_name"}, {"args", {{"name", "node"}}}});
    for (const Recording::Event& event : recording.events) {
      if (event.name >= recording.names.size()) continue;
      const std::int64_t time = static_cast<std::int64_t>(recording.read_at) - event.age + lag;
      write_at(place, describe(event, recording.names[event.name], time));
      if (event.kind == Kind::batch_left)
        batches_[{recording.node, event.peer, event.value}].left.push_back({place, time});
      if (event.kind == Kind::batch_came)
        batches_[{event.peer, recording.node, event.value}].came.push_back({place, time});
    }
  }

  // Links keep order, and a recorder forgets its oldest events first, so batches of one size pair off from
  // the newest.
  void finish() {
    std::uint64_t arrow = 0;
    for (auto& [key, ends] : batches_) {
      for (; !ends.left.empty() && !ends.came.empty(); ends.left.pop_back(), ends.came.pop_back()) {
        ++arrow;
        write_at(ends.left.back().place, arrow_end("s", arrow, ends.left.back().time));
        write_at(ends.came.back().place, arrow_end("f", arrow, ends.came.back().time));
      }
    }
    fmt::print(file_, "]}}\n");
  }

 private:
  struct End {
    Json place;
    std::int64_t time;
  };
  struct Ends {
    std::vector<End> left, came;
  };

  static Json arrow_end(const char* phase, std::uint64_t id, std::int64_t time) {
    return {{"ph", phase}, {"cat", "batch"}, {"name", "batch"}, {"id", id}, {"ts", time}, {"bp", "e"}};
  }

  static Json describe(const Recording::Event& event, const std::string& name, std::int64_t time) {
    if (event.kind == Kind::span)
      return {{"ph", "X"}, {"name", name}, {"ts", time - event.value}, {"dur", event.value}};
    const bool is_batch = event.kind == Kind::batch_left || event.kind == Kind::batch_came;
    Json facts{{is_batch ? "bytes" : event.kind == Kind::moment ? "value" : "count", event.value}};
    if (event.peer != no_node) facts["peer"] = number_of(event.peer);
    if (event.job != 0) facts["job"] = event.job;
    return {{"ph", "X"},
            {"name", event.kind == Kind::request ? "client: " + name : name},
            {"ts", time},
            {"dur", 0},
            {"args", facts}};
  }

  void write_at(const Json& place, Json event) {
    event.update(place);
    write(event);
  }

  void write(const Json& event) {
    fmt::print(file_, "{}\n{}", separator_, event.dump(-1, ' ', false, Json::error_handler_t::replace));
    separator_ = ",";
  }

  std::FILE* file_;
  const char* separator_ = "";
  std::map<std::string, std::pair<std::size_t, std::int64_t>> machines_;  // Its number, and its clock's lag.
  std::map<std::tuple<NodeId, NodeId, std::uint32_t>, Ends> batches_;     // By sender, receiver and size.
};

// Anybody can foresee the usual name, and leave a link there. So it is replaced, and never written through.
std::FILE* open_output(const Options& options) {
  if (!options.output.empty()) return std::fopen(options.output.c_str(), "w");
  if (::unlink(usual_output) != 0 && errno != ENOENT) return nullptr;
  return std::fopen(usual_output, "wx");
}

int trace(const Options& options) {
  const auto client = client::Client::connect();
  if (!client) return report(client.error());
  const auto last = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.seconds));
  std::map<NodeId, Recording> recordings;
  const auto gaps =
      (*client)->call(client::ReadRecorders{{.job = options.job.value_or(Pid()).number, .last = last}},
                      [&](Recording recording) {
                        if (!recording.events.empty()) recordings[recording.node] = std::move(recording);
                      });
  if (!gaps) return report(gaps.error());

  const std::string name = options.output.empty() ? usual_output : options.output;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(open_output(options), std::fclose);
  if (!file) {
    warn(fmt::format("cannot write {}: {}; name another file with --output", name, std::strerror(errno)));
    return 1;
  }
  Trace trace(file.get());
  for (const auto& [node, recording] : recordings) {
    if (!trace.has_machine(recording.machine)) {
      const Recording clock = quickest_reading(**client, recording);
      trace.add_machine(recording.machine, clock_lag(clock), (clock.answered_at - clock.asked_at) / 2);
    }
    trace.add(recording);
  }
  trace.finish();
  for (const NodeId node : *gaps)
    warn(fmt::format("node {} did not answer, and is left out", number_of(node)));
  fmt::print("{}: {} nodes. Open it in Perfetto.\n", name, recordings.size());
  return success;
}

const Command command("trace", "Save what the nodes have just been doing, for Perfetto",
                      [](CLI::App& app) -> Action {
                        auto options = std::make_shared<Options>();
                        add_job(app, "JOB", options->job,
                                "Only the coordinators, and the nodes that sent something for this job");
                        app.add_option("--last", options->seconds,
                                       "Seconds to look back, as far as the recorders reach (2)")
                            ->check(CLI::Range(0.001, 86400.0));
                        app.add_option("-o,--output", options->output, "The file to write (vp-trace.json)");
                        return [options] { return trace(*options); };
                      });

}  // namespace
}  // namespace vproc::cli

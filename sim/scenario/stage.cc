#include "sim/scenario/stage.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "sim/cluster/faults.h"
#include "sim/probe/rest.h"
#include "sim/scenario/cast.h"

namespace vproc::sim {
namespace {

constexpr Duration churn_interval = 2250ms, churn_absence = 6s;

struct Setting {
  ClusterOptions cluster{.nodes = 4, .balancing = false};
  Quirks quirks;
};

Setting read_setting(const Scenario& scenario, std::uint64_t seed, bool trace) {
  Setting setting;
  Random random(seed);
  setting.cluster.seed = random.next();
  setting.cluster.trace = trace;
  setting.cluster.weather.straggle_percent = random.one_of({0, 20});
  setting.cluster.weather.straggle = 5ms;
  setting.quirks.hesitate_percent = random.one_of({0, 30});
  for (const std::string& line : scenario.lines) {
    for (Words words(line); words.skip("given");) {
      if (words.skip("nodes")) setting.cluster.nodes = words.number();
      if (words.skip("together")) setting.cluster.nodes_per_machine = words.number();
      if (words.skip("pids")) setting.cluster.node.kernel.serials = words.number();
      if (words.skip("fanout")) {
        setting.cluster.node.kernel.fanout = words.number();
        setting.cluster.node.kernel.most_machines = 0;  // So that even a few machines have relays.
      }
      if (words.skip("queue")) setting.cluster.node.kernel.signal_queue = words.number();
      if (words.skip("limit")) setting.quirks.max_processes = words.number();
      if (words.skip("refusals")) setting.quirks.refuse_percent = words.number();
      if (words.skip("handlers")) setting.quirks.slow_handler_percent = words.number();
      if (words.skip("obituaries")) setting.cluster.obituary_percent = words.number();
      if (words.skip("unlisted")) setting.quirks.with_ledger = false;
      if (!words.empty())
        words.reject(
            "nodes, together, pids, fanout, queue, limit, refusals, handlers, obituaries or unlisted, in "
            "that order");
    }
  }
  return setting;
}

class Stage {
 public:
  Stage(const Setting& setting, bool sabotaged)
      : sabotaged_(sabotaged), testbed_(setting.cluster, cast_, setting.quirks) {
    cast_.take_charge(testbed_, clients_);
    cluster_.observe([this](const Sent& sent) { watch(sent); });
  }

  Violation perform(const Scenario& scenario) {
    if (!cluster_.await_ready()) return "Liveness: the cluster did not start";
    if (sabotaged_) {
      cast_.expect_nothing();
      world_.allow_faults();
    }
    const std::size_t ambush = cluster_.random().below(scenario.lines.size());
    for (std::size_t i = 0; i < scenario.lines.size(); ++i) {
      if (sabotaged_ && i == ambush)
        faults_.aim("", 1 + static_cast<int>(cluster_.random().any_scale(60ns, 4).count()));
      expand(scenario.lines[i], [this](const std::string& line) {
        if (!world_.violation()) follow(Words(line));
      });
    }
    if (sabotaged_) testbed_.run_for(cluster_.random().one_of<Duration>({10ms, 6s}));
    PROMISE(world_, sabotaged_ || trigger_.empty(), "no {} was sent, so its fault never struck", trigger_);
    trigger_.clear();
    is_churning_ = false;
    faults_.stop();
    settle();
    cast_.check_all_done();
    cast_.dismiss();
    rest_.end_jobs(SIGKILL);
    rest_.check_nothing_left();
    return world_.violation();
  }

 private:
  void follow(Words words) {
    const std::string first(words.next());
    if (first == "given") return;
    if (first == "client:") return call_from_outside(words);
    if (first.ends_with(':')) return cast_.cue(first.substr(0, first.size() - 1), words.rest());
    if (first == "rest") {
      if (sabotaged_) return testbed_.run_for(cluster_.random().any_scale(8s, 10));
      return settle();
    }
    if (first == "run") return testbed_.run_for(words.number() * 1ms);
    if (first == "struck") {
      cluster_.run_until([this] { return trigger_.empty(); }, 1s);
      return;
    }
    if (first == "count") return sent_.clear();
    if (first == "report") return report(words.rest());
    if (first == "expect") {
      if (!sabotaged_) expect(words);
      return;
    }
    if (first == "job") {
      const std::string name(words.next());
      return cast_.start_job(name, words.skip("on") ? cast_.take_node(words) : no_node);
    }
    world_.allow_faults();
    strike(first, words);
  }

  void call_from_outside(Words& words) {
    const Duration window = words.skip("within") ? words.number() * 1ms : 1ms;
    cluster_.after(cluster_.random().between(0ms, window),
                   [this, line = std::string(words.rest())] { cast_.cue_client(line); });
    busy_until_ = std::max(busy_until_, cluster_.now() + window);
  }

  void strike(const std::string& fault, Words& words) {
    if (fault == "heal") return heal();
    if (fault == "churn") return churn(words);
    if (fault == "stall") return cluster_.stall_store(words.number() * 1ms);
    if (fault == "after") {
      trigger_ = words.next();
      triggered_ = words.rest();
      return;
    }
    const NodeId node = cast_.take_node(words);
    if (fault == "crash") return cluster_.crash(node);
    if (fault == "restart") return cluster_.restart(node);
    if (fault == "replace") return replace(node);
    if (fault == "pause") return cluster_.pause(node);
    if (fault == "resume") return cluster_.resume(node);
    if (fault == "isolate") return cluster_.isolate(node);
    if (fault == "drain" || fault == "undrain") return testbed_.set_draining(node, fault == "drain");
    if (fault == "mute" || fault == "deafen") return cut_data(node, fault == "mute");
    if (fault == "lag") return lag(node, words.number() * 1ms);
    const NodeId other = cast_.take_node(words);
    if (fault == "cut") return cluster_.network().cut(node, other);
    if (fault == "slow") return cluster_.network().slow(node, other, words.number() * 1ms);
    words.reject("a known command");
  }

  // The node's machine is lost and forgotten, and a new one takes its number at once.
  void replace(NodeId lost) {
    cluster_.crash(lost);
    const auto is_forgotten = std::make_shared<bool>(false);
    const std::string machine = fmt::format("host{}", cluster_.network().host_of(lost));
    for (const Duration end = cluster_.now() + 30s; !*is_forgotten && cluster_.now() < end;
         testbed_.run_for(100ms)) {
      const NodeId asked = cluster_.any_node();
      cluster_.on(asked, [=, this](Node& node) {
        const RecordEdit edit{.node = lost, .forgets = true, .made_in = node.roster().view().number};
        *is_forgotten |= cluster_.membership(asked).edit_record(edit, machine).value_or(0) != 0;
      });
    }
    PROMISE(world_, sabotaged_ || *is_forgotten, "node {} was not forgotten", number_of(lost));
    cluster_.restart(lost);
  }

  // No way leads round these two, and heartbeats still pass.
  void lag(NodeId node, Duration delay) {
    for (const NodeId other : cluster_.nodes()) cluster_.network().slow_data(node, other, delay);
  }

  void cut_data(NodeId node, bool is_outward) {
    for (const NodeId other : cluster_.nodes())
      cluster_.network().cut_data(is_outward ? node : other, is_outward ? other : node);
  }

  void heal() {
    is_churning_ = false;
    cluster_.network().heal();
  }

  // Each node falls silent before the verdict on the last. None stays up or away for long enough that a
  // tracker of its PIDs could rebuild.
  void churn(Words& words) {
    std::vector<NodeId> victims;
    while (!words.empty()) victims.push_back(cast_.take_node(words));
    is_churning_ = true;
    fail_in_turn(victims);
  }

  void fail_in_turn(std::vector<NodeId> victims) {
    if (!is_churning_ || victims.empty()) return;
    cluster_.crash(victims.front());
    cluster_.after(churn_absence, [this, victim = victims.front()] {
      if (cluster_.has_crashed(victim)) cluster_.restart(victim);
    });
    std::ranges::rotate(victims, victims.begin() + 1);
    cluster_.after(churn_interval, [this, victims] { fail_in_turn(victims); });
  }

  void watch(const Sent& sent) {
    if (sent.from.node != sent.to) ++sent_[sent.name];
    if (sent.name != trigger_) return;
    trigger_.clear();
    follow(Words(triggered_));
  }

  void expect(Words& words) {
    const std::string line(words.rest());
    if (words.skip("messages")) {
      const int most = words.number();
      const int sent = words.empty() ? messages() : messages_named(words.next());
      PROMISE(world_, sent <= most, "expected at most so many {}, but there were {}", line, sent);
      return words.finish();
    }
    if (words.skip("answers")) {
      PROMISE(world_, !clients_.unanswered(), "expected answers, but {} has none", *clients_.unanswered());
      return words.finish();
    }
    const std::string name(words.next());
    const Process* process = cast_.find(name);
    PROMISE(world_, process != nullptr && holds(name, *process, words), "expected: {}", line);
    if (!world_.violation()) words.finish();
  }

  bool holds(const std::string& name, const Process& process, Words& words) {
    if (words.skip("alive")) return world_.surely_lives(process) && !process.is_stopped();
    if (words.skip("dead")) return process.finished != never;
    if (words.skip("stopped")) return process.is_stopped();
    if (words.skip("on")) return world_.surely_lives(process) && process.home.node == cast_.take_node(words);
    if (!words.skip("caught")) words.reject("alive, dead, stopped, on or caught");
    const int signal = words.signal();
    return cast_.times_caught(name, signal) == words.number();
  }

  int messages() const {
    return std::accumulate(sent_.begin(), sent_.end(), 0,
                           [](int sum, const auto& kind) { return sum + kind.second; });
  }

  int messages_named(std::string_view name) const {
    const auto kind = sent_.find(name);
    return kind != sent_.end() ? kind->second : 0;
  }

  void report(std::string_view label) {
    if (sabotaged_) return;
    std::string kinds;
    for (const auto& [name, count] : sent_)
      kinds += fmt::format("{}{} {}", kinds.empty() ? "" : ", ", name, count);
    fmt::print("| {} | {} | {} |\n", label, messages(), kinds);
  }

  void settle() {
    testbed_.run_for(std::max(busy_until_ - cluster_.now(), Duration::zero()));
    rest_.settle();
  }

  bool sabotaged_;
  bool is_churning_ = false;
  Cast cast_;
  Testbed testbed_;
  Cluster& cluster_ = testbed_.cluster();
  World& world_ = testbed_.world();
  Clients clients_{testbed_};
  Faults faults_{cluster_};
  Rest rest_{testbed_, clients_};
  std::map<std::string_view, int> sent_;  // Between nodes, since the last `count`.
  Duration busy_until_{};                 // Clients' calls are yet to start until then.
  std::string trigger_, triggered_;
};

}  // namespace

Violation perform(const Scenario& scenario, std::uint64_t seed, bool trace) try {
  return Stage(read_setting(scenario, seed, trace), seed % 2 == 0).perform(scenario);
} catch (const ScriptError& error) {
  return error.what();
}

}  // namespace vproc::sim
